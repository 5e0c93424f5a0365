"""Redraw the state diagrams in ``architecture.md`` from the cores' transition tables.

Run as ``python docs/diagrams.py``. With ``--check`` it changes nothing, and fails if it would.
"""

import re
import sys
from pathlib import Path

from tidegraph.core.scheduler.model.tasks import TASK_TABLE
from tidegraph.core.transitions import Table
from tidegraph.core.worker.state import RUN_TABLE, VALUE_TABLE

PAGE = Path(__file__).with_name("architecture.md")


def diagram(table: Table) -> str:
    moves = [
        f"    {table.states[source]} --> {table.states[target]}: {why}"
        for (source, target), why in table.moves.items()
    ]
    return "\n".join(["```mermaid", "stateDiagram-v2", *moves, "```"])


def redrawn(page: str) -> str:
    for table in (TASK_TABLE, RUN_TABLE, VALUE_TABLE):
        opening, closing = f"<!-- diagram: {table.name} -->", "<!-- end -->"
        block = f"{opening}\n{diagram(table)}\n{closing}"
        page, found = re.subn(f"{opening}.*?{closing}", block, page, flags=re.DOTALL)
        assert found == 1, f"the page has no place for the {table.name} diagram"
    return page


if __name__ == "__main__":
    old = PAGE.read_text()
    if "--check" not in sys.argv:
        PAGE.write_text(redrawn(old))
    elif redrawn(old) != old:
        sys.exit("The state diagrams are out of date: run python docs/diagrams.py")
