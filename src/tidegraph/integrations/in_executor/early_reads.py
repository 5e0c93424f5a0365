"""Fail a task that reads what an earlier graph of its client has yet to write.

The client makes a graph wait if it can see such a read (``writers.reads``). This is for paths
that a task works out. It cannot wait too, since the write may need its slot.
"""

import contextlib
import fnmatch
import functools
import glob
import os
import posixpath
import re
import sys
import time
import traceback
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Final

from tidegraph.filesystem import anchors
from tidegraph.filesystem.chunk_keys import has_chunk
from tidegraph.library_hooks import Hook, Hooks
from tidegraph.protocol.targets import Box
from tidegraph.usercode.environment import Unfinished

_GRACE_SECONDS: Final = 1.0  # for a client to take away the fence of a graph that has just ended
_WORD: Final = re.compile(r"""[^\s'"<>|;&=()]+""")
OPENERS: Final = {  # besides those of ``file_uses``
    "pyarrow.parquet": ("read_table", "read_metadata", "read_schema", "ParquetFile.__init__"),
    "pyarrow.dataset": ("dataset",),
    "pyarrow.csv": ("read_csv", "open_csv"),
    "rasterio": ("open",),
    "sqlite3": ("connect",),
}


class EarlyRead(RuntimeError):
    """It is no ``OSError``, which readers take for a missing chunk."""

    def __str__(self) -> str:
        return f"an earlier graph is still writing {self.args[0]}: wait for that job first"


class Targets:
    """Those of the unfinished writes. An executor's recorder has them too, for what it sees."""

    def __init__(self) -> None:
        self.unfinished: tuple[Unfinished, ...] = ()
        self.refused: str | None = None  # in this run, which may have caught the error
        self._by_target: dict[str, list[tuple[Unfinished, Box]]] = {}
        self._by_folder = defaultdict[str, list[str]](list)

    def switch(self, unfinished: tuple[Unfinished, ...]) -> None:
        self.refused = None
        if unfinished == self.unfinished:
            return
        self.unfinished, self._by_target, self._by_folder = unfinished, {}, defaultdict(list)
        for write in unfinished:
            regions = {os.fsdecode(target): [*box] for target, box in write.regions}
            for target in os.fsdecode(zlib.decompress(write.targets)).split("\0"):
                self._by_target.setdefault(target, []).append((write, regions.get(target, [])))
                if target not in regions:  # or else this graph's own stores may open that folder
                    self._by_folder[posixpath.dirname(target)].append(target)

    def check(self, address: str) -> None:
        """It is a file, a part of an array, or a folder that is read as one data set."""
        from tidegraph.writes import addresses, durability  # which import numpy

        if posixpath.basename(address) not in durability.METADATA:  # that is there already
            inner = self._by_folder.get(address, ())
            self._refuse([address, *addresses.above(address), *inner], address)

    def _refuse(self, candidates: Iterable[str], part: str | None = None) -> None:
        deadline = time.monotonic() + _GRACE_SECONDS
        for target in candidates:
            for write, box in self._by_target.get(target, ()):
                is_met = not (box and part) or has_chunk(box, part[len(target) + 1 :])
                while is_met and _may_go_on(write, target):
                    if time.monotonic() > deadline or self.refused:
                        self.refused = target
                        raise EarlyRead(target)
                    time.sleep(0.02)


class EarlyReads(Targets):
    def __init__(self) -> None:
        super().__init__()
        _globs.activate(True)

    def switch(self, unfinished: tuple[Unfinished, ...]) -> None:
        if unfinished != self.unfinished:
            self._hooks.activate(bool(unfinished))  # first, since its imports are reads too
        super().switch(unfinished)

    def install(self) -> None:
        """Without waiting for a graph to need its hooks."""
        self._hooks.activate(True)

    def _refuse_absent(self, candidates: Iterable[str]) -> None:
        self._refuse(x for x in candidates if x in self._by_target and not os.path.lexists(x))

    @functools.cached_property
    def _hooks(self) -> Hooks:
        """They are installed only once some graph needs them."""
        from tidegraph.integrations.writers.zarr import zarr_identity
        from tidegraph.writes import addresses

        def paths(*arguments: Any) -> list[str]:
            flat = (x for own in arguments for x in (own if type(own) in (list, tuple) else [own]))
            return [os.fsdecode(x) for x in flat if isinstance(x, str | bytes | os.PathLike)]

        def opens(*args: Any) -> None:
            for path in paths(*args[:1]) or paths(*args[1:2]):
                self.check(addresses.of(path))

        def opens_remote(file_system: Any, path: Any, mode: Any = "rb", *_: Any) -> None:
            if not (isinstance(mode, str) and mode[:1] in ("w", "x", "a")):
                self.check(addresses.of(str(path), file_system))

        def gets(store: Any, key: str, *_: Any) -> None:
            self.check(f"{addresses.of(zarr_identity.store_address(store))}/{key}")

        def runs(*args: Any) -> None:
            words = [x for text in paths(*args[:2]) for x in (text, *_WORD.findall(text))]
            self._refuse(map(addresses.of, words))
            for pattern in map(addresses.of, filter(glob.has_magic, words)):  # a shell's
                folder = posixpath.dirname(pattern)
                self._refuse_absent(fnmatch.filter(self._by_folder.get(folder, ()), pattern))

        def tests(*args: Any) -> None:
            self._refuse_absent(map(addresses.of, paths(*args[:1])))

        def lists(folder: Any = ".") -> None:
            for path in paths(folder):
                if (targets := self._by_folder.get(addresses.of(path))) and (wanted := sought()):
                    self._refuse_absent(fnmatch.filter(targets, f"*/{wanted}"))

        def connects(url: Any, *_: Any) -> None:
            self.check(addresses.of_database(str(url)))

        looks: dict[str, dict[str, Callable[..., None]]] = {
            **{module: dict.fromkeys(names, opens) for module, names in OPENERS.items()},
            "os": {"listdir": lists, "scandir": lists, "system": runs},
            "glob": {"_StringGlobber.scandir": lists},  # by which Python 3.13's pathlib searches
            "genericpath": {"exists": tests, "isfile": tests},
            "pathlib": {"Path.exists": tests, "Path.is_file": tests},
            "subprocess": {"Popen.__init__": runs},
            "fsspec.spec": {"AbstractFileSystem.open": opens_remote},
            "zarr.storage": {"FsspecStore.get": gets, "ObjectStore.get": gets},
            "sqlalchemy": {"create_engine": connects},
        }
        return Hooks({x: {name: _after(looks[x][name]) for name in looks[x]} for x in looks})


def _after(look: Callable[..., None]) -> Hook:
    def hook(original: Any, *args: Any, **named: Any) -> Any:
        with contextlib.suppress(OSError, TypeError, ValueError):  # the library will say why
            look(*args, *named.values())
        return original(*args, **named)

    return hook


def _may_go_on(write: Unfinished, target: str) -> bool:
    names = list(map(os.fsdecode, write.fences))
    pairs = zip(names[::2], names[1::2], strict=True)
    over = (x for x in pairs if f"{target}/".startswith(os.path.realpath(x[0]).rstrip("/") + "/"))
    if not names:
        return not write.fence
    return any(anchors.holds(fence, folder) for folder, fence in over)


def sought() -> str | None:
    """The pattern of the names that a listing is made for. An import wants none of ours."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_search = module in ("glob", "pathlib") or frame.f_code is _searching.__code__
        if is_search and type(pattern := frame.f_locals.get("pattern")) is str:
            return posixpath.basename(pattern)
        if module == "importlib":
            return None
    return "*"


def _glob(original: Any, path: Any, pattern: Any, **named: Any) -> Iterator[Any]:
    return _searching(original(path, pattern, **named), str(pattern))


def _searching(found: Iterator[Any], pattern: str) -> Iterator[Any]:
    """Since Python 3.13, no frame of pathlib's own has the pattern while it searches."""
    yield from found


_globs: Final = Hooks({"pathlib": {"Path.glob": _glob}})
