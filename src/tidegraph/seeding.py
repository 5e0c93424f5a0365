"""Notice when a ``random.Random`` is seeded, of which Python keeps no record.

The one behind ``random.random`` is watched from Tidegraph's import on: see ``values.shared_seeds``.
"""

import random
import sys
from typing import Any, Final


def _note(self: Any, name: str, value: Any) -> None:
    """Both set an attribute, even through a method that was bound before its class changed."""
    if (caller := sys._getframe(1)).f_code.co_name in ("seed", "setstate"):
        vars(self).update(_is_seeded=True, _is_by_chance=caller.f_locals.get("a", 0) is None)
    object.__setattr__(self, name, value)


Watched: Final[Any] = type(
    "Random",
    (random.Random,),
    {
        "__module__": "random",
        "__setattr__": _note,
        "__reduce__": lambda self: (random.Random, (), self.getstate()),
    },
)

SHARED: Final = vars(random)["_inst"]
SHARED.__class__ = Watched
BEFORE: Final = random.getstate()[1]
"""Its words as they were then."""
