"""Digest the objects of an image whose changes only a pickle shows: see ``image_parts``."""

import io
import pickle
import sys
from collections.abc import Container
from typing import Any, Final

from xxhash import xxh3_128

from tidegraph.values.codec import ATOMS
from tidegraph.values.imaging.images import Outliner

_IMMUTABLE: Final = frozenset(  # or else never changed, and so not pickled to tell
    {"datetime", "pathlib", "typing", "_thread.lock", "_thread.RLock", "re.Pattern"}
    | {"types.GenericAlias", "types.UnionType", "builtins.range", "builtins.method"}
    | {"collections._tuplegetter", "_collections._tuplegetter", "builtins.mappingproxy"}
)
_OF_GEOMETRIES: Final = "_data", "_sindex", "_cache"  # of GeoPandas' array: those, and its caches


def _is_geometry(kind: type) -> bool:
    return str(kind.__module__).startswith("shapely.geometry.")


def _is_immutable(kind: type) -> bool:
    module = str(kind.__module__)
    is_listed = module.partition(".")[0] in _IMMUTABLE or f"{module}.{kind.__name__}" in _IMMUTABLE
    return is_listed or _is_geometry(kind)


class Outline:
    def __init__(
        self, own: frozenset[str], objects: list[Any], watched: set[int], met: Container[int]
    ) -> None:
        """``watched`` are checked in another way, and ``met`` stay alive. Both are ids."""
        self.own, self.watched, self.met = own, watched, met
        self.arrays: dict[bytes, Any] = {}  # copies of those of fixed things, by their pointers
        self._objects = [x for x in objects if not _is_immutable(type(x))]
        self._digest = self._digest_now()

    def is_current(self) -> bool:
        """Not if that cannot be told."""
        return self._digest is not None and self._digest_now() == self._digest

    def _digest_now(self) -> bytes | None:
        if not self._objects:
            return b""
        digest, file, buffers = xxh3_128(), io.BytesIO(), list[pickle.PickleBuffer]()
        try:
            _Quick(self, file, buffers.append).dump(self._objects)
        except Exception:
            return None
        for piece in (file.getbuffer(), *(x.raw() for x in buffers)):
            digest.update(piece)
        return digest.digest()


class _Quick(Outliner):
    """Gives by its identity whatever cannot change, or is watched."""

    def __init__(self, outline: Outline, *arguments: Any) -> None:
        super().__init__(outline.own, *arguments)
        self._outline = outline

    def reducer_override(self, obj: Any) -> Any:
        kind, is_met = type(obj), id(obj) in self._outline.met
        if id(obj) in self._outline.watched or (is_met and _is_geometry(kind)):
            return int, (id(obj),)
        if is_met and kind is getattr(sys.modules.get("numpy"), "ndarray", None):
            if pointers := self._pointers(obj):
                return int, (obj.shape, obj.flags.writeable, pointers)
        elif kind.__name__ == "GeometryArray" and kind.__module__ == "geopandas.array":
            named = vars(obj)
            if pointers := self._pointers(named["_data"]):
                return int, (pointers, [x for x in named.items() if x[0] not in _OF_GEOMETRIES])
        return super().reducer_override(obj)

    def _pointers(self, array: Any) -> bytes:
        """Of an array of nothing but texts, numbers and geometries. A copy keeps those alive."""
        if array.dtype.kind != "O":
            return b""
        pointers: bytes = array.tobytes()
        if pointers not in self._outline.arrays:
            if not all(map(_is_fixed, set(map(type, array.flat)))):
                return b""
            self._outline.arrays[pointers] = array.copy()
        return pointers


def _is_fixed(kind: type) -> bool:
    return kind in ATOMS or _is_geometry(kind)
