"""Bring up to date the classes of objects that are kept on the cluster.

A notebook's class travels by value, with the globals that its methods name. Serially, an object
that was made earlier sees what they have since become. So a graph that reads kept data is given
each class that has changed since such data was made, and likewise each global of the script that a
function names (``values.scripts``), and what stands for an earlier run's (``values.earlier_runs``).
"""

import contextlib
import functools
import threading
import weakref
from typing import Any, Final

from xxhash import xxh3_128

from tidegraph.client import notices
from tidegraph.client.job import PersistedOutputs
from tidegraph.graph.recipes import frozen
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.values import authors, classes, definitions, earlier_runs, scripts
from tidegraph.values.codec import CommonPickler, Parts, decode, encode

_MOST_BYTES: Final = 2 << 20  # of them all, since they travel in the preamble
_HOPELESS: Final = 8 * _MOST_BYTES  # as a digest counts them, which repeats what is shared

_lock: Final = threading.RLock()
_digests: Final["weakref.WeakKeyDictionary[Any, bytes]"] = weakref.WeakKeyDictionary()
_too_large: Final[dict[scripts.Global, bytes]] = {}  # the stamp that it then had


Kinds = frozenset[Any]
"""Weak references to classes and globals, and the ``_Hold`` of each global."""


class _Hold:
    """While this lives, so may a kept function that names its global. Others are not looked at."""


def _hold(name: scripts.Global) -> object:
    if (hold := name.holders()) is None:
        name.holders = weakref.ref(hold := _Hold())
    return hold


def holds() -> Kinds:
    """Of every global that kept data may name, for other data that is made from some."""
    return frozenset(filter(None, (x.holders() for x in list(scripts.Global.known.values()))))


def note_kept(sent: set[Any]) -> Kinds:
    """After pickling these for whatever may stay on the cluster."""
    with _lock:
        for kind in sent:
            if _digests.get(kind) != b"":
                is_global = isinstance(kind, scripts.Global)
                digest = b"=" + kind.stamp if is_global else digest_of(copy_of(kind, set()))
                if _digests.setdefault(kind, digest) != digest:
                    _digests[kind] = b""
        held = [_hold(kind) for kind in sent if isinstance(kind, scripts.Global)]
    return frozenset([*map(weakref.ref, sent), *held])


def note_persisted(outputs: PersistedOutputs) -> None:
    """A task cannot read a handle, so a global that is bound to these must be sent with copies."""
    if any(x.has_graph and x.holders() for x in list(scripts.Global.known.values())):
        with contextlib.suppress(Exception):  # nothing may ever need them
            outputs.begin_to_copy(_MOST_BYTES)


def changed(among: Kinds | None = None) -> tuple[bytes, ...]:
    found, room = [], _MOST_BYTES
    with _lock:
        known = [x for x in list(_digests.items()) if among is None or weakref.ref(x[0]) in among]
        for kind, digest in known:
            if isinstance(kind, scripts.Global):
                continue
            named: set[type] = set()
            if digest_of(encoded := copy_of(kind, named)) == digest:
                continue
            classes.note_sent(named)
            _digests[kind] = b""  # data may be kept of either version from now on
            if 0 < len(encoded) <= room:
                found.append(bytes(encoded))
                room -= len(encoded)
            else:
                notices.warn_ignored(
                    f"class {kind.__qualname__} has changed, but cannot be sent again, so its "
                    "objects that are kept on the cluster may run as they did. Make them again"
                )
        if among is None:  # no future holds a dataset's objects
            found += (standing_in := _namesakes_within(room))
            room -= sum(map(len, standing_in))
        names = [x for x, digest in known if isinstance(x, scripts.Global) and _is_new(x, digest)]
        values = _values_within(names, room)
        room -= sum(map(len, values.values()))
        for name in names:
            make = functools.partial(decode, values[name]) if name in values else None
            lean = b"" if make else _part_of(name, room)
            part = functools.partial(decode, lean) if lean else None
            found.append(bytes(encode(scripts.Changed(name.name, name.stamp, make, part))))
            room -= len(lean)
    return tuple(found)


def _namesakes_within(room: int) -> list[bytes]:
    """Each follows its bare name, so that data which holds one that does not arrive is refused."""
    found = [
        bytes(encode(earlier_runs.Namesake([earlier_runs.UNNAMED], "")))
    ] * earlier_runs.has_unnamed
    for path, ids in classes.standing_in().items():
        found.append(bytes(encode(earlier_runs.Namesake(ids, path))))
        named: set[type] = set()
        encoded = copy_of(earlier_runs.Namesake(ids, earlier_runs.in_script(path)), named)
        if 0 < len(encoded) <= room:
            classes.note_sent(named)
            found.append(bytes(encoded))
            room -= len(encoded)
    return found


def _values_within(names: list[scripts.Global], room: int) -> dict[scripts.Global, bytes]:
    """Copies of persisted chunks get only what is left, since a shape can be read without them."""
    values = {}
    for name, encoded in sorted(zip(names, map(_value_of, names), strict=True), key=_size):
        if 0 < len(encoded) <= room:
            values[name] = encoded
            room -= len(encoded)
    for name in [name for name in values if name.has_graph]:
        named: set[type] = set()
        whole = copy_of(authors.script_globals().get(name.name), named, _WithChunks)
        if 0 < len(whole) <= room + len(values[name]):
            classes.note_sent(named)
            room -= len(whole) - len(values[name])
            values[name] = bytes(whole)
    return values


def _is_new(name: scripts.Global, digest: bytes) -> bool:
    if name.holders() is None:
        return False
    if b"=" + name.look() != digest:
        _digests[name] = b""
    return bool(name.stamp) and not _digests[name]


def _value_of(name: scripts.Global) -> bytes:
    """Nothing if it is too large. That is remembered, since every reader would find it again."""
    if name.size > _HOPELESS or _too_large.get(name) == name.stamp:
        return b""
    named: set[type] = set()
    encoded = copy_of(authors.script_globals().get(name.name), named)
    if len(encoded) > _MOST_BYTES:
        _too_large[name] = name.stamp
        return b""
    classes.note_sent(named)
    return bytes(encoded)


def _part_of(name: scripts.Global, room: int) -> bytes:
    """Of a cached function, whose entries come and go whenever it is called."""
    if type(value := authors.script_globals().get(name.name)) is not definitions.CACHED:
        return b""
    named: set[type] = set()
    if len(encoded := copy_of(definitions.WithoutValues(value), named)) > room:
        return b""
    classes.note_sent(named)
    return bytes(encoded)


def _size(pair: tuple[scripts.Global, bytes]) -> int:
    return len(pair[1])


class _WithChunks(CommonPickler):
    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is Persisted:
            key: Any = obj.key
            copies = key.owner.copies() if isinstance(key.owner, PersistedOutputs) else {}
            if key.task in copies:
                return frozen.same, (copies[key.task],)
        return super().reducer_override(obj)


def copy_of(
    kind: Any, named: set[type], pickler: type[CommonPickler] = CommonPickler
) -> bytes | Parts:
    """For any task to read. Nothing if it cannot be pickled."""
    try:
        with classes.noting(named):
            return encode(kind, None, pickler)
    except Exception:
        return b""


def digest_of(encoded: bytes | Parts) -> bytes:
    state = xxh3_128()
    for part in encoded.parts if isinstance(encoded, Parts) else [encoded]:
        state.update(part)
    return state.digest()
