"""A call that says what it did with its copies of random generators. See ``random_states``."""

from collections.abc import Callable
from typing import Any, NamedTuple

from tidegraph.values import randomness


class Returned(NamedTuple):
    results: Any
    read: list[int]  # the places of those whose state it may depend on
    states: dict[int, bytes]  # of those that it moved, by their places
    was_stopped: bool = False  # at a draw that came before its turn


class Borrower:
    """Its generators are listed while ``call`` is pickled, so they must come after it."""

    __name__ = "joblib"

    def __init__(self, call: Callable[[], Any]) -> None:
        self.call = call
        self.generators: list[Any] = []
        self.are_early: list[bool] = []

    def __call__(self) -> Returned:
        before = list(map(randomness.save, self.generators))
        try:
            results = self.call()
            randomness.settle()
        except Exception:
            if not self._was_stopped():
                raise
            randomness.forget()
            results = None
        read = [index for index, each in enumerate(self.generators) if each._is_read]
        if self._was_stopped():  # though the call may have caught that
            return Returned(None, read, {}, was_stopped=True)
        states = {
            index: state
            for index, each in enumerate(self.generators)
            if (state := randomness.save(each)) != before[index]
            or not randomness.name_of_untouched(each)  # it may have been seeded to where it was
        }
        return Returned(results, read, states)

    def _was_stopped(self) -> bool:
        pairs = zip(self.generators, self.are_early, strict=True)
        return any(is_early and generator._was_refused for generator, is_early in pairs)
