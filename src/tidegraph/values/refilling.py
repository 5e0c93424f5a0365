"""Refuse a copy that its own class has changed while it was being made.

A default pickle gives a constructor, ``append`` or ``__setitem__`` what they have already produced.
Where ``subclasses`` cannot do without them, the receiver asks the finished copy for its pickle
again. That must be what the copy was made from.
"""

import contextlib
from typing import Any, Final, NoReturn

from tidegraph.values import digests

_ATOMS: Final = frozenset({int, float, bool, complex, str, bytes, type(None)})


def reduce_checked(reduced: tuple[Any, ...], *, writes: bool) -> Any:
    """Like ``reduced``. If the class ``writes`` its own items, it may change them in place."""
    make, arguments, state, items, pairs = _parts(reduced)
    contents = items + [x for pair in pairs for x in pair] if writes else []
    plain = [(x, own) for x in contents if (own := _plain_attributes(x))]
    return make, arguments, (arguments, items, pairs, state, plain), None, None, _refill


def refuse(kind: type) -> NoReturn:
    raise TypeError(
        f"a copy of a {kind.__qualname__} differs from its original, since its class converts what "
        "it is given and would do so twice. Give that class a __reduce__"
    )


def set_attributes(obj: Any, state: Any) -> None:
    attributes, slots = state if type(state) is tuple else (state, {})
    if attributes:
        vars(obj).update(attributes)
    for name, value in slots.items():
        object.__setattr__(obj, name, value)


def _parts(reduced: tuple[Any, ...]) -> tuple[Any, Any, Any, list[Any], list[Any]]:
    make, arguments, state, items, pairs = (*reduced, None, None, None)[:5]
    return make, arguments, state, list(items or ()), list(pairs or ())


def _plain_attributes(item: Any) -> dict[str, Any]:
    found: dict[str, Any] = {}
    if type(item) not in _ATOMS and not isinstance(item, type):
        with contextlib.suppress(Exception):
            state: Any = object.__getstate__(item)
            for part in state if type(state) is tuple else (state,):
                found.update(part or ())
    return {name: value for name, value in found.items() if type(value) in _ATOMS}


def _refill(obj: Any, definition: tuple[Any, ...]) -> None:
    arguments, items, pairs, state, plain = definition

    def is_whole() -> bool:
        _, given, _, *contents = _parts(obj.__reduce_ex__(5))
        return are_alike([given, *contents], [arguments, items, pairs])

    before = [_plain_attributes(item) for item, _ in plain]
    is_filled = False  # as it is if its ``__new__`` has given the original
    with contextlib.suppress(Exception):  # its methods may need its attributes
        is_filled = bool(items or pairs) and len(obj) > 0 and is_whole()
    if not is_filled:
        if items:
            obj.extend(items)
        for key, value in pairs:
            obj[key] = value
    set_attributes(obj, state)
    if isinstance(obj, BaseException):
        obj.args = arguments
    elif not is_whole():
        refuse(type(obj))
    for (item, original), earlier in zip(plain, before, strict=True):
        now = _plain_attributes(item)
        for name in original.keys() & earlier.keys() & now.keys():
            if not any(are_alike(now[name], x[name]) for x in (earlier, original)):
                refuse(type(obj))


def are_alike(first: Any, second: Any) -> bool:
    with contextlib.suppress(Exception):
        if first is second or (first == second) is True:
            return True
    if (kind := type(first)) is not type(second):
        return False
    if issubclass(kind, dict):
        return are_alike(list(dict.items(first)), list(dict.items(second)))
    if issubclass(kind, list | tuple):
        return len(first) == len(second) and all(map(are_alike, first, second))
    return digests.Digest(first).value == digests.Digest(second).value
