"""Legal moves as data.

Every change of state goes through its table, in production too. A function call for each move
would double the cost of the hot loops, so a move is a lookup instead::

    run.state = TO_READY[run.state]  # raises KeyError from a state that has no such move

The simulator also counts the moves, and the diagrams in the docs are drawn from the tables.
"""

from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class Table:
    name: str
    states: dict[int, str]
    moves: dict[tuple[int, int], str]  # (from, to): why

    def into(self, state: int) -> dict[int, int]:
        """Maps each state that may move to this one, to it."""
        return {old: new for old, new in self.moves if new == state}
