"""Turn a generator of rows into a command that prints them as a table, last."""

import functools
import itertools
import json
import operator
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import suppress
from importlib import metadata
from pathlib import Path
from typing import Any

import click

Row = dict[str, Any]
_RELATIONS = {"<=": operator.le, ">=": operator.ge}


def figure(what: str, value: float, relation: str = "", bound: float = 0.0) -> Row:
    """A measurement beside its target, if it has one."""
    if not relation:
        return {"what": what, "figure": value, "target": "", "verdict": ""}
    verdict = "met" if _RELATIONS[relation](value, bound) else "MISSED"
    return {"what": what, "figure": value, "target": f"{relation} {bound:g}", "verdict": verdict}


def percentile(samples: list[float], percent: int) -> float:
    """The nearest-rank percentile: always one of the samples."""
    return sorted(samples)[-(-len(samples) * percent // 100) - 1]


def _cell(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
    if isinstance(value, list):
        return " ".join(map(_cell, value))
    return f"{value:,}" if isinstance(value, int) else str(value)


def table(rows: list[Row]) -> str:
    lines = [list(rows[0]), *([_cell(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def _setting() -> Row:
    """What is being measured, and whether the machine was quiet beforehand."""
    import tidegraph

    describe = ["git", "-C", Path(tidegraph.__file__).parent, "describe", "--always", "--dirty"]
    setting: Row = {"cores": len(os.sched_getaffinity(0)), "load": os.getloadavg()[0]}
    with suppress(OSError, subprocess.CalledProcessError):
        commit = subprocess.check_output(describe, text=True, stderr=subprocess.DEVNULL)
        setting["commit"] = commit.strip()
    for package in ("dask", "xarray", "ray", "frisky"):
        with suppress(metadata.PackageNotFoundError):
            setting[package] = metadata.version(package)
    return setting


def benchmark(rows_of: Callable[..., Iterator[Row]]) -> click.Command:
    """Make a command. Rows go to stderr as they come; tables and JSON survive a failure."""

    @functools.wraps(rows_of)
    def run(json_file: Path | None, **options: Any) -> None:
        rows: list[Row] = []
        setting = _setting()
        try:
            for row in rows_of(**options):
                rows.append(row)
                click.echo("  ".join(map(_cell, row.values())), err=True)
        finally:
            for _, alike in itertools.groupby(rows, key=list):
                click.echo(f"\n{table(list(alike))}")
            if json_file:
                record = {"options": options, "setting": setting, "rows": rows}
                json_file.write_text(json.dumps(record, indent=1, default=str) + "\n")

    json_option = click.option(
        "--json", "json_file", type=Path, metavar="FILE", help="Also write the rows here."
    )
    name = rows_of.__name__.replace("_", "-")
    return click.command(name, context_settings={"show_default": True})(json_option(run))
