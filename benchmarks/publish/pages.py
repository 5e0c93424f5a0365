"""Find the tables in the documents that no longer match the results.

A page asks for a table with ``<!-- table: NAME -->``, and ``<!-- end -->`` on a later line. NAME is
a function in ``tables``.
"""

import re
from pathlib import Path

from benchmarks.publish import tables

_ROOT = Path(__file__).parents[2]
_BLOCK = re.compile(r"^(<!-- table: (\w+) -->\n).*?^<!-- end -->", re.DOTALL | re.MULTILINE)


def stale_pages() -> dict[Path, str]:
    """The pages that are out of date, with what each should say."""
    paths = [*_ROOT.glob("docs/*.md"), _ROOT / "journal" / "one-graph-at-a-time.md"]
    pages = {page: page.read_text() for page in paths}
    return {page: new for page, old in pages.items() if (new := _BLOCK.sub(_filled, old)) != old}


def _filled(block: re.Match[str]) -> str:
    rows = list(getattr(tables, block[2])())
    columns = list(rows[0])
    lines = [columns, ["---"] * len(columns), *([row[name] for name in columns] for row in rows)]
    table = "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)
    return f"{block[1]}\n{table}\n<!-- end -->"
