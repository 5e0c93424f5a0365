"""Hear of each seeding of the generator behind ``numpy.random``: see ``values.shared_seeds``.

It is given bits of a subclass, in the same state. A wrapper around ``numpy.random.seed`` would be
another function than the one that numba knows.
"""

import itertools
import sys
from typing import Any, Final

from tidegraph.library_hooks import Hooks

_MOST_NOTED: Final = 1024  # an older state that is put back counts as a seed
_ONLY_ITS_GENERATOR: Final = 2  # references, with the argument of ``getrefcount``

_seedings: Final = itertools.count(-1, -1)


def _listening(kind: Any) -> Any:
    """Its ``seeding`` is a number for each, 0 for one by chance, and None for one unheard."""
    noted: dict[int, int | None] = {}  # the seedings of the states that have been read

    def seed(self: Any, given: Any) -> None:
        kind._legacy_seeding(self, given)
        self.seeding = 0 if given is None else next(_seedings)

    def get_state(self: Any) -> Any:
        noted[_name_of(state := kind.state.__get__(self))] = self.seeding
        for name in list(itertools.islice(noted, len(noted) > _MOST_NOTED)):
            noted.pop(name, None)
        return state

    def set_state(self: Any, state: Any) -> None:
        kind.state.__set__(self, state)
        self.seeding = noted.get(_name_of(kind.state.__get__(self)), next(_seedings))

    def unpickle(self: Any, state: Any) -> None:
        seeding = self.seeding
        kind.__setstate__(self, state)
        self.seeding = seeding

    def reduce(self: Any) -> Any:
        return *kind(0).__reduce__()[:2], self.__getstate__()

    own = {"_legacy_seeding": seed, "state": property(get_state, set_state), "seeding": None}
    own |= {"__setstate__": unpickle, "__reduce__": reduce, "__module__": kind.__module__}
    return type(kind.__name__, (kind,), own | {"_plain": kind, "_is_watching": True})


def _name_of(state: Any) -> int:
    return hash(state["state"]["key"].tobytes())


def _listen(unchanged: type) -> type:
    """Not if anything else holds the bits, which would then part from the generator."""
    numpys: Any = sys.modules["numpy.random"]
    is_alone = sys.getrefcount(numpys.get_bit_generator()) == _ONLY_ITS_GENERATOR
    if is_alone and type(plain := numpys.get_bit_generator()) is numpys.MT19937:
        bits, state = _listening(type(plain))(0), numpys.get_state(legacy=False)
        bits.__setstate__(plain.__getstate__())
        numpys.set_bit_generator(bits)
        numpys.set_state(state)  # with any spare normal number
        bits.seeding = None if plain.seed_seq is None else 0
    return unchanged


hooks: Final = Hooks({"numpy.random": {"RandomState": _listen}}, everywhere=False)
