"""Give each graph its analyst's own modules, and hide them from every other graph.

An executor runs one graph at a time. On a change of graph, whatever was imported from the old
graph's folders and zip file is taken out of ``sys.modules`` and put aside for its return, and
while it runs, installed modules of the same names are put aside instead. This prevents accidents,
such as two analysts who each have a ``utils.py``. It is not a sandbox.
"""

import contextlib
import linecache
import os
import pkgutil
import sys
import weakref
import zipimport
from collections.abc import Callable
from types import ModuleType
from typing import Final

from tidegraph.graph.environment import Environment
from tidegraph.values.segments import write_at

_KEPT: Final = 8


class Modules:
    """The private part of the import system, for one environment."""

    def __init__(
        self,
        paths: list[str],
        cwd: str,
        archive: bytes | bytearray | memoryview | None,
        essential: set[str],
    ) -> None:
        """``essential`` names what the executor itself runs on, which no archive can replace."""
        self.cwd = cwd
        self._paths = paths
        self._aside: dict[str, ModuleType] = {}
        self._versions: dict[str, int] = {}  # the time at which each file was last changed
        self._before: set[str] = set()
        self._shipped: set[str] = set()
        self._displaced: dict[str, ModuleType] = {}
        if archive is not None:
            fd = os.memfd_create("tidegraph-modules")
            path = f"/proc/{os.getpid()}/fd/{fd}"
            weakref.finalize(self, _forget_archive, fd, path)
            write_at(fd, archive, 0)
            self._paths = [path, *paths]
            self._shipped = {found.name for found in pkgutil.iter_modules([path])} - essential

    def enter(self) -> None:
        if self._paths:
            if rivals := sys.modules.keys() & (self._shipped | self._aside.keys()):
                names = [name for name in list(sys.modules) if name.partition(".")[0] in rivals]
                self._displaced = {name: sys.modules.pop(name) for name in names}
            self._before = set(sys.modules)
            sys.path[:0] = self._paths
            sys.modules.update(self._aside)

    def leave(self) -> None:
        if not self._paths:
            return
        sys.path[:] = [path for path in sys.path if path not in self._paths]
        new = (sys.modules.keys() - self._before) | (self._aside.keys() & sys.modules.keys())
        private = [name for name in new if self._owns(name.partition(".")[0])]
        self._aside = {name: sys.modules.pop(name) for name in private}
        sys.modules.update(self._displaced)
        self._displaced = {}
        for module in self._aside.values():
            if (file := getattr(module, "__file__", None)) and file not in self._versions:
                self._versions[file] = _changed_at(file)

    def refresh(self) -> None:
        """Before a new graph, while not entered: import afresh if the analyst has edited a file."""
        if any(_changed_at(file) != version for file, version in self._versions.items()):
            self._aside.clear()
            self._versions.clear()
        for path in self._paths:
            if not path.startswith("/proc/"):
                sys.path_importer_cache.pop(path, None)

    def _owns(self, top_level: str) -> bool:
        spec = getattr(sys.modules.get(top_level), "__spec__", None)
        if spec is None:
            return False
        places = spec.submodule_search_locations or [spec.origin or ""]
        return any(os.path.dirname(place) in self._paths for place in places)


class Switchboard:
    """Knows the recent environments, so that a run of graphs imports its modules only once."""

    def __init__(self) -> None:
        self._installed = {os.path.abspath(path) for path in sys.path}
        self._essential = set(sys.modules)
        self._home = os.open(".", os.O_PATH)
        self._recent: dict[Environment, Modules] = {}
        self._active: Modules | None = None

    def open(
        self, environment: Environment, archive: Callable[[], bytes | bytearray | memoryview]
    ) -> Modules:
        self.switch(None)
        modules = self._recent.pop(environment, None)
        if modules is None:
            paths = [os.path.normpath(path) for path in environment.paths]
            paths = [path for path in paths if path not in self._installed]
            shipped = archive() if environment.modules else None
            modules = Modules(paths, environment.cwd, shipped, self._essential)
        modules.refresh()
        self._recent[environment] = modules
        if len(self._recent) > _KEPT:
            del self._recent[next(iter(self._recent))]
        return modules

    def switch(self, modules: Modules | None) -> None:
        if modules is not self._active:
            if self._active is not None:
                self._active.leave()
            self._active = modules
            if modules is not None:
                modules.enter()
                try:
                    os.chdir(modules.cwd)
                except OSError:  # it has none, or this worker cannot see it
                    with contextlib.suppress(OSError):
                        os.fchdir(self._home)


def _changed_at(file: str) -> int:
    try:
        return os.stat(file).st_mtime_ns
    except OSError:
        return 0


def _forget_archive(fd: int, path: str) -> None:
    """The next archive may get the same descriptor, and so the same path."""
    for cached in list(sys.path_importer_cache):
        if cached == path or cached.startswith(path + "/"):
            del sys.path_importer_cache[cached]
    getattr(zipimport, "_zip_directory_cache", {}).pop(path, None)
    linecache.clearcache()
    os.close(fd)
