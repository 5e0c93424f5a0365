"""How an interpreter lets some of a task's calls be made later, and together.

Such a call gives a *promise* in place of its value. The interpreter passes promises between steps,
but none reaches a function or leaves the task. Executors use this for ``in_executor.tiles``.
"""

from collections.abc import Callable
from typing import Any

Trail = list[tuple[bytes, int]]
"""Fused steps, outermost first. Each is a block of names and a place in it."""


class Deferrer:
    """This one defers nothing."""

    def __init__(self, trail: Trail) -> None:
        """``trail`` is the interpreter's. If a deferred call raises, it must name that call."""
        self.trail = trail
        self.is_used = False  # whether the running task has been given a promise

    def defer(self, function: Any, arguments: list[Any], names: tuple[str, ...] = ()) -> object:
        """A promise. Or None, once ``arguments`` has none. The last of them go by ``names``."""
        return None

    def listed(self, items: list[Any]) -> Any:
        """The list, or a promise of it if it has any."""
        return items

    def value(self, item: Any) -> Any:
        """What a promise stands for. Anything else stands for itself."""
        return item

    def forget(self) -> None:
        """The task has ended."""


make: Callable[[Trail], Deferrer] = Deferrer
