"""Find the tables and charts in the documents that no longer match the results.

A page asks for a table with ``<!-- table: NAME ARGUMENT... -->``, and ``<!-- end -->`` on a later
line. NAME is a function in ``tables``.
"""

import hashlib
import re
from pathlib import Path

from benchmarks.publish import results, tables

ROOT = Path(__file__).parents[2]
CHARTS = {
    "throughput": "throughput.csv",
    "data": "data.csv",
    "scaling": "machines.json",
    "recovery": "machines.json",
}
"""The results behind each ``docs/NAME.png``, which the function NAME in ``charts`` draws."""

_BLOCK = re.compile(r"^(<!-- table: (\w+)(.*?) -->\n).*?^<!-- end -->", re.DOTALL | re.MULTILINE)


def stale_pages() -> dict[Path, str]:
    """The pages that are out of date, with what each should say."""
    pages = {page: page.read_text() for page in [ROOT / "README.md", *ROOT.glob("docs/*.md")]}
    return {page: new for page, old in pages.items() if (new := _BLOCK.sub(_filled, old)) != old}


def stale_charts() -> list[str]:
    return [
        name
        for name in CHARTS
        if not chart_path(name).exists()
        or digest(name).encode() not in chart_path(name).read_bytes()
    ]


def chart_path(name: str) -> Path:
    return ROOT / "docs" / f"{name}.png"


def digest(chart: str) -> str:
    """Of the chart's results. The image carries it, since pixels differ between installations."""
    return hashlib.sha256((results.FOLDER / CHARTS[chart]).read_bytes()).hexdigest()


def _filled(block: re.Match[str]) -> str:
    rows = list(getattr(tables, block[2])(*block[3].split()))
    columns = list(rows[0])
    lines = [columns, ["---"] * len(columns), *([row[name] for name in columns] for row in rows)]
    table = "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)
    return f"{block[1]}\n{table}\n<!-- end -->"
