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
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Final

import msgspec

from tidegraph.graph.recipes.environment import Environment
from tidegraph.runtime.confinement import NOWHERE
from tidegraph.runtime.executor import libraries
from tidegraph.values.segments import write_at

_KEPT: Final = 8


class Modules:
    """The private part of the import system, for one environment and one state of its files."""

    def __init__(
        self,
        environment: Environment,
        folders: list[str],
        archive: bytes | bytearray | memoryview | None,
        essential: set[str],
    ) -> None:
        """``essential`` names what the executor itself runs on, which nothing can replace."""
        self.cwd = environment.cwd
        self._order = environment.order
        self._paths = self._folders = folders
        self._essential = essential
        self._aside: dict[str, ModuleType] = {}
        self._versions: dict[str, int] = {}  # when each file had last changed, as it was imported
        self._origins: dict[str, str] = {}  # the file of each top-level name that was imported
        self._listings: dict[str, tuple[int, set[str]]] = {}  # by path: its version, and its names
        self._before: set[str] = set()
        self._displaced: dict[str, ModuleType] = {}
        if archive is not None:
            fd = os.memfd_create("tidegraph-modules")
            path = f"/proc/{os.getpid()}/fd/{fd}"
            weakref.finalize(self, _forget_archive, fd, path)
            write_at(fd, archive, 0)
            self._paths = [path, *folders]
            self._listings[path] = 0, _names_in(path) - essential

    def enter(self) -> None:
        if not self._paths:
            return
        self._extend_path()
        if rivals := self.rivals() | (sys.modules.keys() & self._aside.keys()):
            names = [name for name in list(sys.modules) if name.partition(".")[0] in rivals]
            self._displaced = {name: sys.modules.pop(name) for name in names}
        self._before = set(sys.modules)
        sys.modules.update(self._aside)
        sys.meta_path.insert(0, self)

    def leave(self) -> None:
        if not self._paths:
            return
        new = sys.modules.keys() - self._before
        private = [name for name in new if self._is_private(name.partition(".")[0])]
        self._aside = {name: sys.modules.pop(name) for name in private}
        sys.modules.update(self._displaced)
        self._displaced = {}
        sys.path[:] = [path for path in sys.path if path not in self._paths]
        sys.meta_path[:] = [finder for finder in sys.meta_path if finder is not self]

    def rivals(self) -> set[str]:
        """While its paths are searched: the imported modules that stand in the way of its own."""
        taken = (sys.modules.keys() & names for _, names in self._listings.values())
        return {n for names in taken for n in names if not self._is_private(n) and self._beats(n)}

    def is_outdated(self) -> bool:
        """Whether the analyst has edited a file since it was imported, or put another ahead."""
        if any(_changed_at(file) != version for file, version in self._versions.items()):
            return True
        if all(_changed_at(folder) == self._listings[folder][0] for folder in self._folders):
            return False
        return any(
            getattr(PathFinder.find_spec(name, self._paths), "origin", None) != origin
            for name, origin in self._origins.items()
        )

    def refresh(self) -> None:
        """Before a new graph: see which modules the folders now hold."""
        for folder in self._folders:
            sys.path_importer_cache.pop(folder, None)
            version = _changed_at(folder)
            if folder not in self._listings or self._listings[folder][0] != version:
                self._listings[folder] = version, _names_in(folder) - self._essential

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> None:
        """Find nothing, but note a file's version before it is read. Afterwards may be too late."""
        if path is None or self._is_private(name.partition(".")[0]):
            spec = PathFinder.find_spec(name, path)
            if spec is not None and spec.origin and (path is not None or self._holds(spec)):
                version = _changed_at(spec.origin)
                self._versions.setdefault(spec.origin, version)
                if path is None:
                    self._origins.setdefault(name, spec.origin)
                if spec.cached and spec.origin.endswith(".py"):
                    _drop_if_older(spec.cached, version)

    def _extend_path(self) -> None:
        """Put each path behind whatever is ahead of it for the client, and the archive first."""
        position = 0
        for path in [*(path for path in self._paths if path not in self._order), *self._order]:
            if path in sys.path:
                position = max(position, sys.path.index(path) + 1)
            elif path in self._paths:
                sys.path.insert(position, path)
                position += 1

    def _beats(self, name: str) -> bool:
        """Whether importing this name afresh would find a private module, and a different one."""
        found, loaded = PathFinder.find_spec(name), getattr(sys.modules[name], "__spec__", None)
        if found is None or not self._holds(found):
            return False
        with contextlib.suppress(OSError):
            if found.origin and loaded is not None and loaded.origin:
                return not os.path.samefile(found.origin, loaded.origin)
        return True

    def _is_private(self, top_level: str) -> bool:
        spec = getattr(sys.modules.get(top_level), "__spec__", None)
        return spec is not None and self._holds(spec)

    def _holds(self, spec: ModuleSpec) -> bool:
        places = spec.submodule_search_locations or [spec.origin or ""]
        return any(os.path.dirname(place) in self._paths for place in places)


class ModuleSwitcher:
    """Knows the recent environments, so that a run of graphs imports its modules only once."""

    def __init__(self) -> None:
        self._installed = {os.path.abspath(path) for path in sys.path}
        self._essential = {*sys.modules, *sys.builtin_module_names} - libraries.preloaded
        self._home = os.open(".", os.O_PATH)
        self._recent: dict[Environment, Modules] = {}
        self._active: Modules | None = None
        self.unseen = ""  # the running graph's working folder, if this worker has no such folder

    def open(
        self, environment: Environment, archive: Callable[[], bytes | bytearray | memoryview]
    ) -> Modules:
        # These are no matter to imports.
        environment = msgspec.structs.replace(environment, settings=b"", fences=None)
        modules = self._recent.pop(environment, None)
        if modules is None or modules.is_outdated():  # graphs under way keep the old ones
            paths = [os.path.normpath(path) for path in environment.paths]
            paths = [path for path in paths if path not in self._installed]
            shipped = archive() if environment.modules else None
            modules = Modules(environment, paths, shipped, self._essential)
        modules.refresh()
        if modules is self._active and not modules.rivals():
            self._move_to(modules.cwd)  # leaving and entering again would change nothing else
        else:
            self.switch(None)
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
                self._move_to(modules.cwd)

    def _move_to(self, cwd: str) -> None:
        """If this worker cannot see it, relative paths must fail, and not mean other files."""
        self.unseen = ""
        if not cwd:
            with contextlib.suppress(OSError):
                os.fchdir(self._home)
            return
        try:
            os.chdir(cwd)
        except OSError:
            self.unseen = cwd
            os.chdir(NOWHERE)


def _names_in(path: str) -> set[str]:
    """Every name that might be imported from a folder or a zip file, and perhaps others."""
    try:
        entries = os.listdir(path)
    except NotADirectoryError:
        return {found.name for found in pkgutil.iter_modules([path])}
    except OSError:
        return set()
    return {name for entry in entries if (name := entry.partition(".")[0]).isidentifier()}


def _changed_at(file: str) -> int:
    try:
        return os.stat(file).st_mtime_ns
    except OSError:
        return 0


def _drop_if_older(bytecode: str, source_version: int) -> None:
    """Python compares only sizes and whole seconds, and so can miss a quick edit."""
    if 0 < _changed_at(bytecode) <= source_version:
        with contextlib.suppress(OSError):
            os.unlink(bytecode)


def _forget_archive(fd: int, path: str) -> None:
    """The next archive may get the same descriptor, and so the same path."""
    for cached in list(sys.path_importer_cache):
        if cached == path or cached.startswith(path + "/"):
            del sys.path_importer_cache[cached]
    getattr(zipimport, "_zip_directory_cache", {}).pop(path, None)
    linecache.clearcache()
    os.close(fd)
