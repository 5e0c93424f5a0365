"""``tidegraph simulate``: the production cores under seeded faults, in virtual time."""

import logging
import time
from typing import Final

import click

from tidegraph.cli.settings import Command, setting

logger = logging.getLogger(__name__)

_PROGRESS_SECONDS: Final = 30.0


@click.command(cls=Command)
@setting(
    "--seed",
    type=int,
    default=0,
    help="The first run's; later ones count on. With a negative one, the scheduler restarts.",
)
@setting(
    "--transitions",
    type=click.IntRange(0),
    default=1_000_000,
    help="Stop after the run that reaches this many. 0 makes one run.",
)
@setting("--jobs", type=click.IntRange(1), default=1, help="Processes. They change no result.")
@click.option("--whole-trace", is_flag=True, help="Tell a failed run's story from its start.")
def simulate(seed: int, transitions: int, jobs: int, whole_trace: bool) -> None:
    """Check the promises on simulated clusters, and stop at the first seed that breaks one."""
    from tidegraph import sim

    due = time.monotonic() + _PROGRESS_SECONDS

    def progress(so_far: sim.Results) -> None:
        nonlocal due
        if time.monotonic() >= due:
            due = time.monotonic() + _PROGRESS_SECONDS
            logger.info("%s of %s transitions", f"{so_far.transitions:,}", f"{transitions:,}")

    results = sim.simulate(seed, transitions, jobs, progress)
    click.echo(sim.describe(results, None) if whole_trace else sim.describe(results))
    if results.failures:
        raise click.ClickException(f"seed {results.failures[0].seed} failed")
