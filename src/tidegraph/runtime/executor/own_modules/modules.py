"""Give each graph its analyst's own modules, and hide them from every other graph.

An executor runs one graph at a time. On a change of graph, whatever was imported from the old
graph's folders and zip file is taken out of ``sys.modules`` and put aside for its return, and
while it runs, installed modules of the same names are put aside instead. This prevents accidents,
such as two analysts who each have a ``utils.py``. It is not a sandbox.
"""

import contextlib
import itertools
import os
import pkgutil
import site
import sys
import sysconfig
import weakref
import zipimport
from collections.abc import Callable, Iterable, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Final

import msgspec

from tidegraph.runtime.confinement import NOWHERE
from tidegraph.runtime.executor import libraries
from tidegraph.runtime.executor.files import recording
from tidegraph.runtime.executor.own_modules import module_generators, near_modules, shipped
from tidegraph.usercode.environment import Environment
from tidegraph.usercode.sources import EarlierSource, Version, earlier_source, version_of

_KEPT: Final = 8
_LIBRARY_ROOTS: Final = (
    sysconfig.get_path("stdlib"),
    site.getusersitepackages(),
    *site.getsitepackages(),
)


class Modules:
    """The private part of the import system, for one environment and one state of its files."""

    def __init__(
        self,
        environment: Environment,
        folders: list[str],
        archive: bytes | bytearray | memoryview | None,
        essential: set[str],
        installed: set[str],
    ) -> None:
        """``essential`` names what the executor itself runs on, which nothing can replace."""
        self.cwd = environment.cwd
        self._edition = environment.edition
        self._read: set[str] = set()  # files, before any edit
        self._order = environment.order
        self._paths = self._folders = folders
        self._essential = essential
        self._installed = installed
        self._met: set[str] = set()  # other folders whose modules are private
        self._aliases: list[str] = []  # of its paths, which its modules added to the search path
        self._missed: set[str] = set()  # top-level names that were not found
        self._aside: dict[str, ModuleType] = {}
        self._versions: dict[str, Version] = {}  # of what was imported, or would have come first
        self._origins: dict[str, str] = {}  # the file of each top-level name that was imported
        self._listings: dict[str, tuple[Version, set[str]]] = {}  # by path, with its names
        self._before: set[str] = set()
        self._displaced: dict[str, ModuleType] = {}
        if archive is not None:
            path, remove = shipped.store(archive, environment.beside)
            weakref.finalize(self, _forget_archive, path, remove).atexit = False
            self._paths = [path, *folders]
            self._listings[path] = (), _names_in(path) - essential
        taken = essential.union(*(names for _, names in self._listings.values()))
        self._homes = {name: home for name, home in environment.homes if name not in taken}
        self._met.update(self._homes.values())

    def enter(self) -> None:
        if not (self._paths or self._homes):
            return
        self._extend_path()
        sys.path[:0], self._aliases = self._aliases, []
        if rivals := self.rivals() | (sys.modules.keys() & self._aside.keys()):
            names = [name for name in list(sys.modules) if name.partition(".")[0] in rivals]
            self._displaced = {name: sys.modules.pop(name) for name in names}
        self._before = set(libraries.uninherited())
        sys.modules.update(self._aside)
        sys.meta_path.insert(0, self)

    def leave(self) -> None:
        if not (self._paths or self._homes):
            return
        new = set(libraries.uninherited()) - self._before
        private = [name for name in new if self._is_private(name.partition(".")[0])]
        self._aside = {name: sys.modules.pop(name) for name in private}
        sys.modules.update(self._displaced)
        self._displaced = {}
        others = [path for path in sys.path if path not in self._paths and self._owns(path)]
        self._aliases = list(filter(self._is_alias, others))
        sys.path[:] = [path for path in sys.path if path not in (*self._paths, *self._aliases)]
        sys.meta_path[:] = [finder for finder in sys.meta_path if finder is not self]

    def rivals(self) -> set[str]:
        """While its paths are searched: the imported modules that stand in the way of its own."""
        taken = (sys.modules.keys() & names for _, names in self._listings.values())
        found = {n for names in taken for n in names if not self._is_private(n) and self._beats(n)}
        return found | {n for n in sys.modules.keys() & self._homes if not self._is_private(n)}

    def is_edited(self) -> bool:
        return any(version_of(file) != version for file, version in self._versions.items())

    def is_outdated(self) -> bool:
        """Whether the analyst has edited a file since it was imported, or put another ahead."""
        if self.is_edited():
            return True
        changed = [x for x in self._folders if version_of(x) != self._listings[x][0]]
        if not changed:
            return False
        return any(self._missed & _names_in(folder) for folder in changed) or any(
            getattr(PathFinder.find_spec(name, self._paths), "origin", None) != origin
            for name, origin in self._origins.items()
        )

    def folders_met(self) -> list[str]:
        return [*self._met, *self._folders]

    def refresh(self) -> None:
        """Before a new graph: see which modules the folders now hold."""
        for folder in self._folders:
            sys.path_importer_cache.pop(folder, None)
            version = version_of(folder)
            if folder not in self._listings or self._listings[folder][0] != version:
                _forget_listings(folder)
                self._listings[folder] = version, _names_in(folder) - self._essential

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """Find only what is private, as the other finders would unless it has a home or an edit."""
        if path is None and name in self._homes:
            edited = self._as_it_was(self._note(name, [self._homes[name]]), target)
            spec = edited or PathFinder.find_spec(name, [self._homes[name]])
        elif (path is None or self._is_private(name.partition(".")[0])) and (
            noted := self._note(name, path)
        ):
            later = list(itertools.dropwhile(lambda x: x is not self, sys.meta_path))[1:]
            found = (x.find_spec(name, path, target) for x in later if hasattr(x, "find_spec"))
            spec = self._as_it_was(noted, target) or next(filter(None, found), None)
        else:
            return None
        if spec is not None:
            module_generators.watch(spec)
            if (root := shipped.root_on_path()) and _folder_of(spec) == root:
                near_modules.trace()
            if root and not recording.is_on and (spec.origin or "").startswith(f"{root}/"):
                spec.origin = near_modules.place_untraced(str(spec.origin))
        return spec

    def _as_it_was(self, spec: ModuleSpec | None, reloaded: ModuleType | None) -> ModuleSpec | None:
        """A task that imports a module again gets what is there now, which it may have written."""
        if not (self._edition and spec and spec.origin and type(spec.loader) is SourceFileLoader):
            return None
        if shipped.holds(spec.origin):
            return None
        source = earlier_source(self._edition, spec.origin)
        if source is None:
            self._read.add(spec.origin)
        if source is None or reloaded is not None or spec.origin in self._read:
            return None
        spec.loader = EarlierSource(spec.name, spec.origin, source)
        return spec

    def _note(self, name: str, path: Sequence[str] | None) -> ModuleSpec | None:
        """Gives the module, if it is private."""
        spec = PathFinder.find_spec(name, path)
        if path is None and spec is None:
            self._missed.add(name)
        elif path is not None or (spec and self._holds(spec)):
            folders = [x for x in sys.path if self._owns(x)] if path is None else path
            self._note_places(name.rpartition(".")[2], folders, spec.origin if spec else None)
            if spec is not None and spec.origin:
                self._versions.setdefault(spec.origin, version_of(spec.origin))
                if path is None and _folder_of(spec) in self._paths:
                    self._origins.setdefault(name, spec.origin)
                if spec.cached and spec.origin.endswith(".py"):
                    _drop_if_older(spec.cached, spec.origin)
            return spec
        return None

    def _note_places(self, name: str, folders: Iterable[str], origin: str | None) -> None:
        """A file that is put in any of these would be imported instead."""
        for folder in folders:
            for place in (f"{name}/__init__.py", f"{name}.py"):
                file = os.path.join(folder, place)
                self._versions.setdefault(file, version_of(file))
                if file == origin:
                    return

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
        return any(self._owns(os.path.dirname(place)) for place in places)

    def _owns(self, folder: str) -> bool:
        """Whether it is one of the paths, however it is spelt, or one that a module has added."""
        if folder in self._paths or folder in self._met:
            return True
        if not isinstance(folder, str) or not folder or folder in self._installed:
            return False
        real = os.path.realpath(folder)
        if not (self._is_alias(folder) or self._was_added(real)):
            return False
        if os.path.isabs(folder):
            self._met.add(folder)
        return True

    def _is_alias(self, folder: str) -> bool:
        return os.path.realpath(folder) in map(os.path.realpath, self._paths)

    def _was_added(self, real: str) -> bool:
        if any(f"{real}/".startswith(f"{os.path.realpath(root)}/") for root in _LIBRARY_ROOTS):
            return False
        searched = (os.path.realpath(path) for path in sys.path if path not in self._installed)
        return real in searched and real not in map(os.path.realpath, self._installed)


class ModuleSwitcher:
    """Knows the recent environments, so that a run of graphs imports its modules only once."""

    def __init__(self, before_switch: Callable[[], object] = bool) -> None:
        self._before_switch = before_switch
        self._installed = {os.path.abspath(path) for path in sys.path}
        self._essential = libraries.not_preloaded().union(sys.builtin_module_names)
        self._home = os.open(".", os.O_PATH)
        self._recent: dict[Environment, Modules] = {}
        self._active: Modules | None = None
        self.unseen = ""  # the running graph's working folder, if this worker has no such folder

    def has_edited(self) -> bool:
        """Whether a new process should take over, since some modules cannot be imported twice.

        Graphs that are under way would get their versions there only from an edition.
        """
        return any(
            modules.is_edited() and os.access(environment.edition, os.W_OK)
            for environment, modules in self._recent.items()
        )

    def open(
        self, environment: Environment, archive: Callable[[], bytes | bytearray | memoryview]
    ) -> Modules:
        # The rest of these is no matter to imports.
        environment = msgspec.structs.replace(
            environment,
            settings=b"",
            fences=None,
            classes=(),
            libraries="",
            heirs=(),
            packages="",
            globals=b"",
            own=None,
            cleared=(),
            states=(),
            variables=(),
            image=None,
            disks=(),
            shipped_from=(),
            submissions=b"",
        )
        modules = self._recent.pop(environment, None)
        if modules is None or modules.is_outdated():  # graphs under way keep the old ones
            for folder in modules.folders_met() if modules else ():
                _forget_listings(folder)
            paths = [os.path.normpath(path) for path in environment.paths]
            paths = [path for path in paths if path not in self._installed]
            zipped = archive() if environment.modules else None
            modules = Modules(environment, paths, zipped, self._essential, self._installed)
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
            self._before_switch()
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


def _folder_of(spec: ModuleSpec) -> str:
    return os.path.dirname(next(iter(spec.submodule_search_locations or [spec.origin or ""])))


def _drop_if_older(bytecode: str, source: str) -> None:
    """Python compares only sizes and whole seconds, and so can miss a quick edit."""
    with contextlib.suppress(OSError):
        status = os.stat(source)
        if os.stat(bytecode).st_mtime_ns <= max(status.st_mtime_ns, status.st_ctime_ns):
            os.unlink(bytecode)


def _forget_listings(path: str) -> None:
    """Make Python look afresh into a folder or a zip file, but not into libraries below it."""
    below = f"{path}/"
    spared = tuple(root for root in _LIBRARY_ROOTS if root.startswith(below))
    for cached in list(sys.path_importer_cache):
        if cached == path or (str(cached).startswith(below) and not str(cached).startswith(spared)):
            del sys.path_importer_cache[cached]
    zips = getattr(zipimport, "_zip_directory_cache", {})
    for archive in [archive for archive in zips if f"{path}/".startswith(archive + "/")]:
        del zips[archive]


def _forget_archive(path: str, remove: Callable[[], None]) -> None:
    _forget_listings(path)
    remove()
