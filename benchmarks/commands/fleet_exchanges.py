"""What measuring exchanges on many machines needs, besides ``fleet-arrays``."""

# mypy: allow-untyped-calls

import json
from pathlib import Path

import click
import numpy as np

_SAMPLE_SECONDS = 0.25


@click.command("fleet-usage")
@click.argument("record", type=Path)
@click.argument("samples", type=Path, nargs=-1, required=True)
def fleet_usage(record: Path, samples: tuple[Path, ...]) -> None:
    """Print RECORD's runs, each with the traffic and the peak memory in the machines' SAMPLES."""
    machines = [np.loadtxt(path, ndmin=2).T for path in samples]
    for row in map(json.loads, record.read_text().splitlines()):
        if row["seconds"]:
            moments = np.arange(row["began"], row["ended"] + _SAMPLE_SECONDS, _SAMPLE_SECONDS)
            sent = np.array([np.interp(moments, at, total) for at, total, _ in machines])
            held = np.array([np.interp(moments, at, used) for at, _, used in machines])
            row["sent_bytes"] = round((sent[:, -1] - sent[:, 0]).sum())
            row["peak_bytes"] = round(held.sum(0).max())
            row["peak_bytes_of_one_machine"] = round(held.max())
        click.echo(json.dumps(row))
