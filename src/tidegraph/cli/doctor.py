"""``tidegraph doctor``: what this environment's libraries leave guarded, slowed or refused."""

import os
from typing import Any

import click

from tidegraph.cli.messages import printable
from tidegraph.cli.settings import Command
from tidegraph.version import PYTHON, VERSION


@click.command(cls=Command)
def doctor() -> None:
    """Try every safeguard with the installed libraries, on a small cluster of its own.

    The status is 1 if anything is refused.
    """
    from tidegraph.client.client import Client
    from tidegraph.integrations.safeguards import findings

    os.environ.setdefault("ICECHUNK_NO_LOGS", "1")  # it would warn of the drill's local repository
    click.echo(f"Tidegraph {VERSION}, on {PYTHON}")
    with Client(n_workers=1, progress=False) as client:
        in_task = client.submit(_in_task)
        found = findings.in_client() + in_task.result()
    width = max(len(finding.subject) for finding in found)
    for state, subject, detail in sorted(found, key=lambda finding: finding.state):
        line = detail if state == "refused" else f"{subject:{width}}  {detail}"
        click.echo(f"{state:7}  {printable(line)}")
    if refused := sum(finding.state == "refused" for finding in found):
        raise click.ClickException(f"operations that are refused here: {refused}")


def _in_task() -> list[Any]:
    from tidegraph.integrations.in_executor.early_reads import EarlyReads
    from tidegraph.integrations.safeguards import findings

    EarlyReads().install()
    return findings.in_task()
