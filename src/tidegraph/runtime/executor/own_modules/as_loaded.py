"""Tell which of a module's globals tasks have changed, for a function that a task returns.

It looks only so far into each, and digests those that a lambda or an inner function may use.
"""

import itertools
import logging
import operator
from collections.abc import Iterable
from typing import Any, Final

from tidegraph.values import digests, roll_calls
from tidegraph.values.imaging.image_attributes import state_of

_MOST_ITEMS: Final = 1000

_Look = tuple[list[Any], list[int]]  # the objects, and the sizes of some


class AsLoaded:
    def __init__(self, named: dict[str, Any], inner_names: Iterable[str]) -> None:
        self._named = named
        self._looks = {name: _look(x) for name, x in named.copy().items()}
        self._digests = {name: _digest(named.get(name)) for name in inner_names}

    def changed(self, names: Iterable[str]) -> dict[str, Any]:
        return {x: self._named[x] for x in names if x in self._named and not self._is_same(x)}

    def _is_same(self, name: str) -> bool:
        (before, sizes), (now, others) = self._looks.get(name, ([], [])), _look(self._named[name])
        if len(before) != len(now) or sizes != others or not all(map(operator.is_, before, now)):
            return False
        return name not in self._digests or self._digests[name] == _digest(self._named[name])


def _digest(value: Any) -> bytes | None:
    return digests.Digest(value, outward=True, reads_files=False).value


def _look(value: Any) -> _Look:
    found, sizes = [value], []
    for item in found:  # which grows
        kind, inner = type(item), list[Any]()
        if issubclass(kind, dict):
            sizes.append(dict.__len__(item))
            inner.append(itertools.chain.from_iterable(dict.items(item)))
        elif kind in (list, tuple, set):
            sizes.append(len(item))
            inner.append(item)
        is_skipped = roll_calls.is_definition(kind) or issubclass(kind, logging.Logger)
        if kind.__dictoffset__ and not is_skipped:
            inner.append([state_of(item)[0]])
        found += itertools.islice(itertools.chain(*inner), _MOST_ITEMS - len(found))
    return found, sizes
