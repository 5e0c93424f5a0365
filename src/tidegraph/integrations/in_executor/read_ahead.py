"""Read the next chunks of a slow Zarr store while tasks compute, as a kernel does for a file.

A worker is given neighbouring loads, so the chunks of one load are usually those of the last,
moved along by a fixed step. Only the graph's own loads are served, and only in tasks that have no
inputs. Such a load could have run at any time since its graph began, so an early read is one that
it might have made itself. That is not so of a load that a user's code makes, or that runs such
code or is given its result, since it may have just changed the store or waited for it to change.

Nothing outside the array is asked for: NFS and proxies would remember that it was absent.
"""

import asyncio
import contextlib
import itertools
import operator
import pickle
import re
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Final

from tidegraph.graph.recipes.interpreter import Interpreter
from tidegraph.integrations.fsspec import storage_errors
from tidegraph.library_hooks import Hooks

SLOW_SECONDS: Final = 0.01
_MOST_LOADS: Final = 8  # ahead, for each array
_WASTED_SHARE: Final = 1 / 16  # of the loads, at most, besides that many
_MOST_BYTES: Final = 32 << 20  # likewise, as stored
_MOST_ARRAYS: Final = 8
_CHUNK_KEY: Final = re.compile(r"(.*?)((?:\d+[./])*\d+)")

_GO_BETWEENS: Final = (__name__, Hooks.__module__, "dask.array.core")

_Cell = tuple[int, ...]


@dataclass
class _Array:
    read: Callable[[_Cell], Future[Any]]
    store: bytes = b""  # the state of the one that it reads
    is_slow: bool = False
    cells: list[_Cell] = field(default_factory=list)  # of the load in progress
    size: int = 0  # and its bytes
    last: list[_Cell] = field(default_factory=list)
    step: _Cell = ()
    depth: int = 0  # doubles while the step stays the same
    credit: float = _MOST_LOADS  # how many loads it may yet read in vain
    coming: dict[_Cell, Future[Any]] = field(default_factory=dict)

    def look_ahead(self, grid: list[range]) -> None:
        """A load has ended. What was read ahead is kept only if it is still expected."""
        cells, size, last = sorted(self.cells), self.size, self.last
        self.cells, self.size, self.last = [], 0, cells
        steps = {tuple(map(operator.sub, *pair)) for pair in zip(cells, last, strict=False)}
        step = steps.pop() if len(steps) == 1 and len(cells) == len(last) else ()
        if step != self.step:  # as it often is when several slots share the neighbours
            self.credit -= len(self.coming) / len(last or cells)
        self.credit = min(self.credit + _WASTED_SHARE, _MOST_LOADS)
        self.depth = min(2 * self.depth or 1, max(int(self.credit), 0)) * (step == self.step)
        self.step = step
        loads = (
            min(self.depth, _MOST_BYTES // (size + 1))
            if self.is_slow and self.store and any(step)
            else 0
        )
        coming = {}
        for ahead, cell in itertools.product(range(1, loads + 1), cells):
            later = tuple(at + ahead * by for at, by in zip(cell, step, strict=True))
            if len(later) == len(grid) and all(map(operator.contains, grid, later)):
                coming[later] = self.coming.get(later) or self.read(later)
        self.coming = coming


def _graphs_own(array: Any) -> Any:
    """The Zarr array, if a recipe is calling this load and only xarray stands between the two."""
    frame: Any = sys._getframe()
    while frame and frame.f_globals.get("__name__") in _GO_BETWEENS:
        frame = frame.f_back
    while type(array).__module__.startswith("xarray."):
        array = getattr(array, "_array" if hasattr(array, "_array") else "array", None)
    is_called = bool(frame) and frame.f_globals.get("__name__") == Interpreter.__module__
    return array if is_called and type(array).__module__.startswith("zarr.") else None


def _grid(array: Any) -> list[range]:
    """Its chunks, or its shards, along each axis. Empty if they are of uneven sizes."""
    from tidegraph.integrations.writers.zarr.zarr_cells import cell_shape_of  # which imports numpy

    widths = cell_shape_of(array) or ()
    return [range(-(-size // width)) for size, width in zip(array.shape, widths, strict=False)]


class ReadAhead:
    def __init__(self, has_inputs: Callable[[], bool], is_literal: Callable[[], bool]) -> None:
        """They are asked about the running task, and about the arguments of its running call."""
        self._is_literal = is_literal
        self._has_inputs = has_inputs
        self._arrays: dict[tuple[type, str, str, int], _Array] = {}
        self._is_loading = False

    def install(self) -> None:
        stores = {"StorePath.get": self._get, "StorePath.set": self._change}
        stores["StorePath.delete"] = self._change
        hooks = {"dask.array.core": {"getter": self._load}, "zarr.storage._common": stores}
        Hooks(hooks, everywhere=False).activate(True)

    def forget(self) -> None:
        self._arrays = {}

    def _change(self, original: Any, *args: Any, **named: Any) -> Any:
        if not self._has_inputs():  # it may go on to load what it wrote
            self.forget()
        return original(*args, **named)

    def _load(self, original: Any, *args: Any, **named: Any) -> Any:
        source = _graphs_own(args[0]) if args and not self._has_inputs() else None
        self._is_loading = source is not None and self._is_literal()
        try:
            return original(*args, **named)
        finally:
            self._is_loading = False
            for array in list(self._arrays.values()):
                if array.cells and source is not None:
                    array.look_ahead(_grid(source))

    def _get(self, original: Any, path: Any, prototype: Any = None, byte_range: Any = None) -> Any:
        key = _CHUNK_KEY.fullmatch(path.path) if self._is_loading and byte_range is None else None
        if key is None or not path.store.read_only:
            return original(path, prototype, byte_range)
        return self._get_chunk(original, path, prototype, key[1], key[2])

    async def _get_chunk(
        self, original: Any, path: Any, prototype: Any, prefix: str, index: str
    ) -> Any:
        separator, loop = "." if "." in index else "/", asyncio.get_running_loop()

        def key_of(cell: _Cell) -> str:
            return prefix + separator.join(map(str, cell))

        def read(cell: _Cell) -> Future[Any]:
            later = original(type(path)(path.store, key_of(cell)), prototype)
            with storage_errors.impatiently():  # nobody may ever want it
                return asyncio.run_coroutine_threadsafe(later, loop)

        cell = tuple(map(int, re.split("[./]", index)))
        if key_of(cell) != path.path:
            return await original(path, prototype)
        name = (type(path.store), str(path.store), prefix, len(cell))
        if name not in self._arrays and len(self._arrays) == _MOST_ARRAYS:
            del self._arrays[next(iter(self._arrays))]
        array = self._arrays.setdefault(name, _Array(read))
        chunk = None
        if array.is_slow:
            with contextlib.suppress(Exception):  # the task must meet its own errors
                # Each task has its own copy of a store, and two with one name may yet differ.
                if (store := pickle.dumps(path.store.__getstate__())) != array.store:
                    array.read, array.store, array.coming = read, store, {}
                if coming := array.coming.pop(cell, None):
                    chunk = await asyncio.wrap_future(coming)
        if chunk is None:
            began = time.monotonic()
            chunk = await original(path, prototype)
            array.is_slow = time.monotonic() - began > SLOW_SECONDS
        array.cells.append(cell)
        array.size += len(chunk or ())
        return chunk
