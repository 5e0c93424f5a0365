"""Put off a task's calls on large arrays, until other code is to run or the task ends.

So nothing can change their arguments, or NumPy's settings, meanwhile. A value whose promise has
been dropped by then is never made whole. NumPy is imported only once a task has imported it.
"""

import functools
import sys
import weakref
from typing import TYPE_CHECKING, Any, Final, NoReturn

from tidegraph.graph.recipes.deferring import Deferrer, Trail

if TYPE_CHECKING:
    from tidegraph.integrations.in_executor.tiles.tiling import Calls

LEAST_BYTES: Final = 2_000_000


class _Promise:
    """Of a ``Call``'s value, or of a list that has promises."""

    __slots__ = ("__weakref__", "of")

    def __init__(self, of: Any) -> None:
        self.of = of

    def __reduce__(self) -> NoReturn:
        raise TypeError("a promise stays in its task")


class Promises(Deferrer):
    def __init__(self, trail: Trail) -> None:
        super().__init__(trail)
        self._calls: Calls | None = None  # that have yet to be made

    def defer(self, function: Any, arguments: list[Any], names: tuple[str, ...] = ()) -> object:
        if self.is_used:
            return self._defer(function, arguments, names)
        if array := getattr(sys.modules.get("numpy"), "ndarray", None):
            for item in arguments:
                if type(item) is list or (type(item) is array and item.nbytes >= LEAST_BYTES):
                    return self._defer(function, arguments, names)
        return None

    def listed(self, items: list[Any]) -> Any:
        return _Promise(items) if self.is_used and _Promise in map(type, items) else items

    def value(self, item: Any) -> Any:
        if type(item) is not _Promise:
            return item
        if type(item.of) is list:
            item.of[:] = map(self.value, item.of)
            return item.of
        if not item.of.is_made:
            self._make()
        return item.of.value

    def forget(self) -> None:
        self._calls, self.is_used = None, False

    def _defer(self, function: Any, arguments: list[Any], names: tuple[str, ...]) -> object:
        rules, tiling = _modules()
        is_harmless = False
        if (steps := rules.steps_of(function)) and (
            self.is_used or rules.bytes_in(arguments) >= LEAST_BYTES
        ):
            split = len(arguments) - len(names)
            named = dict(zip(names, arguments[split:], strict=True))
            while True:
                operands = list(map(_operand, arguments[:split]))
                calls = rules.plan(steps, operands, named, LEAST_BYTES)
                if not calls:
                    is_harmless = calls is not None
                elif (waiting := self._calls or tiling.Calls()).add(calls, self.trail):
                    self._calls, self.is_used = waiting, True
                    calls[-1].is_wanted = weakref.ref(promise := _Promise(calls[-1]))
                    return promise
                if is_harmless or not self._calls:
                    break
                self._make()  # it may yet be the first of others
        if self.is_used:
            if not is_harmless:
                self._make()
            arguments[:] = map(self.value, arguments)
        return None

    def _make(self) -> None:
        calls, self._calls = self._calls, None
        if calls:
            calls.make(self.trail)


def _operand(item: Any) -> Any:
    if type(item) is not _Promise:
        return item
    if type(item.of) is list:
        return list(map(_operand, item.of))
    return item.of.value if item.of.is_made else item.of


@functools.cache
def _modules() -> tuple[Any, Any]:
    from tidegraph.integrations.in_executor.tiles import rules, tiling

    return rules, tiling
