"""``python -m benchmarks --help`` lists the benchmarks."""

import os
from pathlib import Path

import click

from benchmarks import compare, data, faults, night, scale, scheduler_alone, sharing

COMMANDS = [
    compare.compare,
    compare.round_trip,
    scale.efficiency,
    scale.busy,
    scale.growth,
    scale.stalls,
    scheduler_alone.messages,
    scheduler_alone.uploads,
    scheduler_alone.detection,
    faults.faults,
    faults.late_loss,
    faults.last_worker,
    sharing.latency,
    sharing.fairness,
    night.night,
    data.data,
    data.streaming,
]


@click.group(commands=COMMANDS)
def main() -> None:
    """Checked benchmarks. A wrong answer is an error; a missed target is only reported."""
    # Every engine's workers import the tasks from this checkout.
    paths = [str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH", "")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    for library in ("OMP", "OPENBLAS", "MKL"):
        os.environ[f"{library}_NUM_THREADS"] = "1"


if __name__ == "__main__":
    main()
