"""Notice when a ``random.Random`` is seeded, of which Python keeps no record.

The one behind ``random.random`` is watched from Tidegraph's import on: see ``values.shared_seeds``.
"""

import _random
import contextlib
import random
from collections.abc import Callable
from typing import Any, Final

Listener = Callable[[bool], contextlib.AbstractContextManager[Any]]
"""Surrounds a seeding, and is told whether that is by a seed and not by a state."""


class _Noticing(_random.Random):
    """Comes between ``random.Random`` and its base, so that a method bound earlier leads here."""

    __slots__ = ()
    listener: Listener = contextlib.nullcontext

    def seed(self, seed: Any = None, /) -> None:
        if (was_by_chance := vars(self).get("_is_by_chance")) is not False:
            vars(self)["_unseeded"] = {_random.Random.getstate(self): was_by_chance}
        with self.listener(True):
            super().seed(seed)
        vars(self).update(_is_seeded=True, _is_by_chance=seed is None)

    def setstate(self, state: Any, /) -> None:
        with self.listener(False):
            super().setstate(state)
        is_by_chance = vars(self).get("_unseeded", {}).get(state, False)  # if it is put back
        vars(self).update(_is_seeded=True, _is_by_chance=is_by_chance)


Watched: Final[Any] = type(
    "Random",
    (random.Random, _Noticing),
    {"__module__": "random", "__reduce__": lambda self: (random.Random, (), self.getstate())},
)

SHARED: Final = vars(random)["_inst"]
SHARED.__class__ = Watched
BEFORE: Final = random.getstate()[1]
"""Its words as they were then."""
