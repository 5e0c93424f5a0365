"""Legal moves as data.

The hot loops assign states directly, since a function call for each move would double their
cost. The simulator swaps in containers that check every assignment against these tables and
count it, and the diagrams in the docs are drawn from them.
"""

from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class Table:
    name: str
    states: dict[int, str]
    moves: dict[tuple[int, int], str]  # (from, to): why
