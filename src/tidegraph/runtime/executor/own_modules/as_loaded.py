"""Tell which of a module's globals tasks have changed, for a function that a task returns.

It looks only so far into each, and digests those that a lambda or an inner function may use.
"""

import itertools
import logging
import operator
import sys
from collections.abc import Iterable
from typing import Any, Final

from xxhash import xxh3_64_intdigest

from tidegraph.values import digests, roll_calls
from tidegraph.values.imaging.image_attributes import state_of

_MOST_ITEMS: Final = 1000
_MOST_BYTES: Final = 1 << 20  # of an array

_Look = tuple[list[Any], list[int]]  # the objects, and the sizes or digests of some


class AsLoaded:
    def __init__(
        self, named: dict[str, Any], inner_names: Iterable[str], only: bool = False
    ) -> None:
        """It may be for ``only`` those names."""
        self._named = named
        names = {*inner_names} & named.keys()
        self._looks = {x: _look(named[x]) for x in (names if only else list(named))}
        self._digests = {x: _digest(named[x]) for x in names}

    def changed(self, names: Iterable[str]) -> dict[str, Any]:
        return {x: self._named[x] for x in names if x in self._named and not self._is_same(x)}

    def has_changed(self) -> bool:
        return bool(self.changed(self._looks))

    def _is_same(self, name: str) -> bool:
        (before, sizes), value = self._looks.get(name, ([], [])), self._named[name]
        if digest := self._digests.get(name):
            return before[0] is value and digest == _digest(value)
        now, others = _look(value)
        return len(before) == len(now) and sizes == others and all(map(operator.is_, before, now))


def _digest(value: Any) -> bytes | None:
    return digests.Digest(value, outward=True, reads_files=False).value


def _look(value: Any) -> _Look:
    ndarray = getattr(sys.modules.get("numpy"), "ndarray", None)
    found, sizes = [value], []
    for item in found:  # which grows
        kind, inner = type(item), list[Any]()
        if issubclass(kind, dict):
            sizes.append(dict.__len__(item))
            inner.append(itertools.chain.from_iterable(dict.items(item)))
        elif kind in (list, tuple, set):
            sizes.append(len(item))
            inner.append(item)
        elif kind is ndarray and item.nbytes <= _MOST_BYTES:
            sizes.append(xxh3_64_intdigest(item.tobytes()))
        is_skipped = roll_calls.is_definition(kind) or issubclass(kind, logging.Logger)
        if kind.__dictoffset__ and not is_skipped:
            inner.append([state_of(item)[0]])
        found += itertools.islice(itertools.chain(*inner), _MOST_ITEMS - len(found))
    return found, sizes
