"""The program behind a ``LocalCluster``: its supervisor, with a dashboard on the scheduler."""

from typing import Any

from tidegraph.runtime import supervisor


def main() -> None:
    supervisor.main(_serve_dashboard)


def _serve_dashboard(driver: Any, address: str) -> Any:
    from tidegraph.dashboard import serving  # only now, or every worker would be forked with it

    return serving(driver, address)
