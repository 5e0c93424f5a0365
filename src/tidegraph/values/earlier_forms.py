"""The ways in which earlier releases encoded an equal result, and so gave it another fingerprint.

Whoever changes how a result is encoded keeps the old way behind ``is_undone``, or data that was
stored before could never be made again. See ``executor.old_fingerprints``.
"""

from collections.abc import Callable, Hashable
from contextvars import ContextVar
from typing import Final

_MOST_TRIES: Final = 256

_trial: Final[ContextVar[tuple[frozenset[Hashable], list[Hashable]] | None]] = ContextVar(
    "trial", default=None
)


def is_undone(change: Hashable) -> bool:
    """Ask only where it would make a difference. Outside of ``any_matches`` it never is."""
    if (trial := _trial.get()) is None:
        return False
    undone, met = trial
    met.append(change)
    return change in undone


def any_matches(matches: Callable[[], bool]) -> bool:
    """Try it with each combination of the changes that it meets undone, the fewest first."""
    combinations = [frozenset[Hashable]()]
    for undone in combinations:  # which grows
        met: list[Hashable] = []
        token = _trial.set((undone, met))
        try:
            if matches():
                return True
        finally:
            _trial.reset(token)
        more = dict.fromkeys(undone | {change} for change in met)
        combinations += [x for x in more if x not in combinations]
        del combinations[_MOST_TRIES:]
    return False
