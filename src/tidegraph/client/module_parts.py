"""Encode the parts of a module's global that neither its description nor an import would give.

Each graph carries them, so what an executor can do without is left out.
"""

import contextlib
import fcntl
import io
import logging
import mmap
import os
import re
import sys
import types
from collections.abc import Callable
from typing import Any, Final

from tidegraph.client import kept_classes
from tidegraph.graph.recipes import library_hooks, module_values
from tidegraph.graph.recipes.imports import Imported
from tidegraph.graph.recipes.likenesses import likeness_of
from tidegraph.graph.recipes.module_values import (
    COPY,
    LOCAL,
    Global,
    Part,
    has_digest,
    is_altered,
    is_database,
    is_scripts,
)
from tidegraph.values.digests import Digest

MOST_BYTES: Final = 32 << 20  # of one module's
_FEW_BYTES: Final = 1 << 16  # which are as quick to encode as to glance at

_LOG: Final = re.compile(r"(?<![a-z])log(s|f|file)?(?![a-z])")

# One of these is as good as another of its class.
_ALIKE: Final = frozenset(
    {"_thread", "threading", "queue", "_queue", "concurrent", "multiprocessing", "asyncio"}
    | {"logging", "tempfile", "tidegraph", "tqdm", "matplotlib"}
)


class Parts:
    """Of one global."""

    def __init__(
        self,
        name: str,
        found: Global,
        imported: Imported | None,
        is_memo: Callable[[str], bool],
        *,
        is_unsteady: bool,
        lends: bool,
        is_shrunk: bool,
    ) -> None:
        """It ``is_unsteady`` if another import may not repeat it. See ``Packed.lenders``."""
        self.found, self._name = found, name
        self.encoded: dict[int, bytes] = {}  # by identity
        self.needed: set[int] = set()  # an executor's own would not do for these
        self.classes: set[type] = set()  # that travel by value
        self._unwatched: dict[int, bytes] = {}  # the digests of those that only a copy shows
        self._glances: dict[int, bytes | None] = {}  # at the larger of those
        before = imported.living_parts() if imported else {}
        opened = imported.opened if imported else {}
        self.new = found.parts.keys() - before.keys()
        room = MOST_BYTES
        for identity, part in found.parts.items():
            kind = (module_values.shrunk(part.described) if is_shrunk else part.described)[0]
            is_code = kind == LOCAL and _is_code(part.value)
            is_changed = before.get(identity) != part.described
            if lends and type(part.value) in (set, frozenset):
                pass  # for its order
            elif (
                is_database(part.value)
                and identity in before
                and (identity in opened or not has_digest(part.described))
            ):
                continue  # its changes are in its file, or it has been closed
            elif kind == COPY or not (is_changed or (is_unsteady and kind != LOCAL)):
                if not (is_code and is_scripts(part.value)):
                    continue
            elif _is_alike(part.value, imported) or (
                not is_code and _is_cache(name, part, is_memo)
            ):
                continue
            if kind == LOCAL and (
                identity in self.new or is_altered(before[identity], part.described)
            ):
                self.needed.add(identity)
            elif kind == LOCAL and part.described[1].endswith(" open") and _is_chunked(part.value):
                continue  # it may only have been persisted, which no task could read
            encoded = self._encode(part.value) if room > 0 else b""
            room -= len(encoded)
            if len(encoded) and room >= 0:
                self.encoded[identity] = bytes(encoded)
            elif is_scripts(part.value):
                self.encoded[identity] = b""  # so that it alone is refused, and not its register
            if is_code or (kind == LOCAL and identity in self.encoded):
                self._unwatched[identity] = kept_classes.digest_of(encoded)
        self.size = sum(map(len, self.encoded.values()))
        for identity in self._unwatched:
            if len(self.encoded.get(identity, b"")) > _FEW_BYTES:
                self._glances[identity] = self._glance(identity)

    def has_changed(self) -> bool:
        for identity, digest in self._unwatched.items():
            if before := self._glances.get(identity):
                self._glances[identity] = self._glance(identity)
                if self._glances[identity] == before:
                    continue
            if kept_classes.digest_of(self._encode(self.found.parts[identity].value)) != digest:
                self._glances.pop(identity, None)
                return True
        return False

    def _glance(self, identity: int) -> bytes | None:
        """It changes if the encoding does, but copies no array."""
        digest = Digest(self.found.parts[identity].value, raw=True)
        code = kept_classes.copy_of([*digest.functions, *self.classes], set())
        return digest.value + kept_classes.digest_of(code) if digest.value and len(code) else None

    def _encode(self, value: Any) -> Any:
        named: set[type] = set()
        if is_database(value) and id(value) not in self.new:
            with contextlib.suppress(Exception):  # it is closed, or another thread's
                value = value.serialize()
        encoded = kept_classes.copy_of(
            _as_log(self._name, value) or _as_mapped(value) or _as_copy(value) or value, named
        )
        self.classes.update(x for x in named if isinstance(x, type))
        return encoded


def _is_alike(value: Any, imported: Imported | None) -> bool:
    with contextlib.suppress(ValueError):  # as from an array among a template's globals
        if imported and imported.likenesses and likeness_of(value) in imported.likenesses:
            return True
    is_log = issubclass(type(value), logging.FileHandler | logging.LoggerAdapter)
    return module_values.package_of(value) in _ALIKE and not is_log


def _is_chunked(labelled: Any) -> bool:
    return labelled.__dask_graph__() is not None


def _is_code(value: Any) -> bool:
    kind = type(module_values.unwrapped(value))
    return issubclass(kind, type | types.FunctionType | types.MethodType) or is_scripts(value)


def _as_copy(function: Any) -> Any:
    """Of a wrapper that has taken the place and the name of a module's function."""
    if type(function) is not types.FunctionType or "__wrapped__" not in vars(function):
        return None
    return library_hooks.copy_of(function)


def _is_cache(name: str, part: Part, is_memo: Callable[[str], bool]) -> bool:
    """A public global that is filled on demand may have been filled by the script instead."""
    is_data = part.described[0] != LOCAL or module_values.package_of(part.value) == "xarray"
    if is_data and not (part.attribute or name.startswith("_") or "cache" in name.lower()):
        return False
    return part.attribute == "__defaults__" or is_memo(part.attribute or name)


class _Call:
    def __init__(self, *call: Any) -> None:
        self._call = call

    def __reduce__(self) -> Any:
        return self._call[0], self._call[1:]


def _as_mapped(array: Any) -> _Call | None:
    """All of a file that NumPy has mapped, unless changes to it are this process's own."""
    if type(array).__name__ != "memmap" or type(array.base) is not mmap.mmap or array.mode == "c":
        return None
    layout = array.offset, array.shape, "C" if array.flags.c_contiguous else "F"
    return _Call(type(array), array.filename, array.dtype, array.mode.replace("w", "r"), *layout)


def _as_log(name: str, file: Any) -> _Call | None:
    """Tasks add to it, so the script's own lines must go to its end too, and come first."""
    for standard in ("stdout", "stderr"):
        if file is getattr(sys, standard):
            return _Call(getattr, sys, standard)
    if issubclass(type(file), logging.FileHandler):
        return _Call(logging.FileHandler, file.baseFilename, "a", file.encoding, True)
    if type(file) is io.TextIOWrapper:
        with contextlib.suppress(OSError, ValueError, AttributeError):
            if file.closed:
                return _Call(module_values.open_log, file.name, file.encoding, True)
            path = os.readlink(f"/proc/self/fd/{file.fileno()}")
            is_named = _LOG.search(f"{name} {os.path.basename(path)}".lower())
            if file.mode == "a" or (file.mode == "w" and is_named):
                file.flush()
                fcntl.fcntl(file, fcntl.F_SETFL, fcntl.fcntl(file, fcntl.F_GETFL) | os.O_APPEND)
                return _Call(module_values.open_log, path, file.encoding, False)
    return None
