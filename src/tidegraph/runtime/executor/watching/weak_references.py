"""A weak reference that lasts while its object's finalisers run.

The collector clears those to a cycle's objects before it finalises them. A ``close`` that we had
put on a file could then not reach it, and what it had buffered would be lost.
"""

import ctypes
import weakref
from typing import Any, Final

_live: Final[set["Reference"]] = set()  # or each would be in the cycle too, and not be called back


class Reference:
    def __init__(self, held: object) -> None:
        self._address, self._weak = id(held), weakref.ref(held, self._cleared)
        _live.add(self)

    def __call__(self) -> Any:
        return self._weak()

    def _cleared(self, _: object) -> None:
        """Python calls this before it frees the object, whose first word counts its references."""
        if ctypes.c_ssize_t.from_address(self._address).value:
            held = ctypes.cast(self._address, ctypes.py_object).value
            self._weak = weakref.ref(held, self._cleared)
        else:
            _live.discard(self)
