"""``python -m benchmarks --help`` lists the benchmarks."""

import importlib
import os
from pathlib import Path

import click

_MODULES = {
    "lab_night": ["lab-night", "lab-machine", "lab-table"],
    "compare": ["compare", "round-trip"],
    "scale": ["efficiency", "busy", "growth", "stalls"],
    "scheduler_alone": ["messages", "uploads", "detection"],
    "scripted_night": ["scripted-night"],
    "faults": ["faults", "late-loss", "last-worker"],
    "recovery": ["waves", "steady-deaths"],
    "replaced_pool": ["replaced-pool"],
    "placement": ["scheduler-cost", "reduction-bytes"],
    "storm": ["storm"],
    "bad_links": ["bad-links"],
    "late_replies": ["late-replies"],
    "sharing": ["latency", "fairness"],
    "switching": ["switching"],
    "night": ["night"],
    "restart": ["restart"],
    "watching": ["watching"],
    "job_pages": ["job-pages", "job-costs", "job-progress"],
    "data": ["data", "streaming"],
    "fleet": ["fleet", "fleet-crowd", "fleet-storm"],
    "fleet_arrays": ["fleet-arrays", "fleet-wide"],
    "fleet_night": ["fleet-night"],
    "fleet_sharing": ["fleet-sharing"],
    "fleet_shared_night": ["fleet-shared-night"],
    "fleet_machine": ["fleet-machine", "fleet-dask"],
    "fleet_exchanges": ["fleet-usage"],
    "arrays": ["arrays", "large-graph"],
    "real_night": ["real-night"],
    "storage_night": ["storage-night"],
    "spreading": ["spread"],
    "futures": ["futures"],
    "own_files": ["own-files"],
}
_HOMES = {command: module for module, commands in _MODULES.items() for command in commands}


class _Benchmarks(click.Group):
    """Imports only the chosen benchmark: some use internals that an older commit lacks."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_HOMES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _HOMES:
            return None
        module = importlib.import_module(f"benchmarks.commands.{_HOMES[cmd_name]}")
        command: click.Command = getattr(module, cmd_name.replace("-", "_"))
        return command


@click.group(cls=_Benchmarks)
def main() -> None:
    """Checked benchmarks. A wrong answer is an error; a missed target is only reported."""
    # Every engine's workers import the tasks from this checkout.
    paths = [str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH", "")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    for library in ("OMP", "OPENBLAS", "MKL", "NUMBA"):
        os.environ[f"{library}_NUM_THREADS"] = "1"


if __name__ == "__main__":
    main()
