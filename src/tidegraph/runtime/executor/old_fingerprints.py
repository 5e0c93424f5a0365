"""Recognise a value by a fingerprint that an earlier release stored for it.

That release handed containers to their readers as they were, so its fingerprint of a result may be
of a pickle in which equal strings are one object. A result is reported under the stored fingerprint
if that is the digest of such a twin, which no other value can be.
"""

import sys
from collections.abc import Callable
from typing import Any, Final

from tidegraph.values import encode, fingerprint
from tidegraph.values.origins import OriginOf

_CONTAINERS: Final = (dict, list, tuple)
_MERGED: Final = (str.isidentifier, bool)  # as any code shares its constants, or as one function


def as_stored(result: Any, mark: int, stored: Callable[[], int], origin_of: OriginOf) -> int:
    """``mark`` is the result's own. The scheduler sets the lowest bit of the ``stored`` one."""
    if type(result) not in _CONTAINERS or (wanted := stored()) in (0, 1, mark | 1):
        return mark
    for is_merged in _MERGED:
        try:
            twin = _twin(result, is_merged, {})
        except RecursionError:
            break
        if fingerprint(twin, encode(twin, origin_of)) | 1 == wanted:
            return wanted
    return mark


def _twin(part: Any, is_merged: Callable[[str], bool], twins: dict[int, Any]) -> Any:
    kind = type(part)
    if kind is str:
        return sys.intern(part) if is_merged(part) else part
    if kind not in _CONTAINERS:
        return part
    if id(part) not in twins:
        items = [_twin(item, is_merged, twins) for item in part]
        if kind is dict:
            values = [_twin(item, is_merged, twins) for item in part.values()]
            items = list(zip(items, values, strict=True))
        twins[id(part)] = kind(items)
    return twins[id(part)]
