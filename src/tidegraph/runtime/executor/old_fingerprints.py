"""Recognise a value by a fingerprint that an earlier release stored for it.

A result is reported under the stored fingerprint if that is the digest of one of its
``earlier_forms``, which no other value can have. 0.2.0 also handed containers to their readers as
they were, so its fingerprint may be of a twin in which equal strings are one object.
"""

import sys
from collections.abc import Callable, Sequence
from typing import Any, Final

from tidegraph.values import arrays, encode, fingerprint, library_paths
from tidegraph.values.codec import ATOMS
from tidegraph.values.earlier_forms import any_matches, is_undone
from tidegraph.values.origins import OriginOf

_CONTAINERS: Final = (dict, list, tuple)


def as_stored(
    result: Any, mark: int, stored: Callable[[], int], origin_of: OriginOf, searched: Sequence[str]
) -> int:
    """``mark`` is the result's own. The scheduler sets the lowest bit of the ``stored`` one.

    Those folders are the search path of the graph's client.
    """
    is_flat = type(result) in ATOMS or arrays.is_plain(result) or arrays.flatten_number(result)
    if is_flat or (wanted := stored()) in (0, 1, mark | 1):
        return mark
    library_paths.former_folders = searched

    def matches() -> bool:
        try:
            twin = result
            if type(result) in _CONTAINERS and is_undone("0.2.0 let code share its constants"):
                twin = _twin(result, bool if is_undone("or any string") else str.isidentifier, {})
            return fingerprint(twin, encode(twin, origin_of)) | 1 == wanted
        except Exception:  # so that release cannot have encoded it in this way
            return False

    return wanted if any_matches(matches) else mark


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
