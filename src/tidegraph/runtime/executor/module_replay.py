"""Give tasks the analyst's own modules as the script has them.

The script's import is the real one. An executor repeats it only to get the module's code, and what
each process must have its own of, such as locks. So it runs in the folder and with the command line
that the script's had, it changes no file that exists, and afterwards the values are the script's.

The exception is a module whose source is not what the script imported, and any that imports it:
an edit reaches tasks without a reload, and new code must not be given the old code's values.
"""

import ast
import contextlib
import contextvars
import copy
import dataclasses
import os
import pickle
import sys
import weakref
import zipimport
import zlib
from collections.abc import Iterator, Sequence
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import Any, Final

from tidegraph.graph.recipes import imports, surroundings
from tidegraph.graph.recipes.environment import ModuleState
from tidegraph.runtime.executor import spared_files
from tidegraph.runtime.executor.module_matching import Matcher, unfilled_in
from tidegraph.runtime.executor.module_memos import Memos

_is_importing: Final = contextvars.ContextVar("is_importing", default=False)


@dataclasses.dataclass
class _Copy:
    """An executor's copy of a module."""

    number: int  # of the script's import
    source: int
    imports: set[str]  # each part of every name that its top level imports
    unfilled: dict[str, Any]
    packed: bytes = b""  # the state that it was last given
    names: frozenset[str] = frozenset()  # and the globals in that


class Replay:
    def __init__(self) -> None:
        self._in_force: object = None
        self._states: dict[str, ModuleState] = {}
        self._copies = weakref.WeakKeyDictionary[ModuleType, _Copy]()
        self._matcher = Matcher(Memos())
        self._matchers = weakref.WeakKeyDictionary[object, Matcher]()  # one for each set of modules
        imports.withdraw()

    def switch(self, states: tuple[ModuleState, ...], modules: object) -> None:
        """Call this after switching ``modules``, whose finder must come behind this one."""
        if sys.meta_path[0] is not self:
            sys.meta_path[:] = [self, *(x for x in sys.meta_path if x is not self)]
        if (states, modules) == self._in_force:
            return
        self._in_force, self._states = None, {state.name: state for state in states}
        self._matcher = self._matchers.setdefault(modules, Matcher(self._matcher.memos))
        for module, known, state in self._present():
            if state.number > known.number and state.source == known.source:  # it was reloaded
                vars(module)["__spec__"].loader.exec_module(module)
        if any(known.packed != state.packed for _, known, state in self._present()):
            self._matcher.forget()
            for _, known, _ in self._present():  # whose caches may rest on the other's values
                known.packed = b""
        self._match()
        self._in_force = states, modules

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """A task's own reload is not the script's import."""
        if name not in self._states or target is not None:
            return None
        later = sys.meta_path[sys.meta_path.index(self) + 1 :]
        with spared_files.suspended():
            found = (x.find_spec(name, path, target) for x in later if hasattr(x, "find_spec"))
            spec = next(filter(None, found), None)
        if spec and isinstance(loader := spec.loader, SourceFileLoader | zipimport.zipimporter):
            spec.loader = copy.copy(loader)  # a zip file has one for all of its modules
            vars(spec.loader)["exec_module"] = lambda module: self._execute(loader, module)
        return spec

    def _execute(self, loader: Any, module: ModuleType) -> None:
        spec = vars(module)["__spec__"]
        _, number, _, packed = state = self._states[spec.name]
        cwd, around, described = _unpacked(packed)
        source = loader.get_data(getattr(loader, "copy", spec.origin))
        token = _is_importing.set(True)
        try:
            with (
                _within(cwd) as is_there,
                surroundings.applied(**around),
                spared_files.sparing(is_there),
            ):
                loader.exec_module(module)
            self._matcher.memos.read(tree := ast.parse(source))
            self._copies[module] = _Copy(
                number, zlib.crc32(source), set(_imported_by(tree)), unfilled_in(module)
            )
            if self._copies[module].source == state.source and not self._edited():
                self._matcher.match_plain(module, described)  # for the modules that import it
        finally:
            _is_importing.reset(token)
            if not _is_importing.get():  # by when a circle of imports is whole
                self._match()

    def _present(self) -> list[tuple[ModuleType, _Copy, ModuleState]]:
        return [
            (module, known, self._states[name])
            for module, known in list(self._copies.items())
            if (name := module.__name__) in self._states and sys.modules.get(name) is module
        ]

    def _edited(self) -> bool:
        return any(known.source != state.source for _, known, state in self._present())

    def _match(self) -> None:
        edited: set[str] = set()
        for module, known, (name, _, source, packed) in self._present():  # each after its imports
            if source != known.source or edited & known.imports:
                edited.add(name.rpartition(".")[2])
            elif known.packed != packed:
                described = _unpacked(packed)[-1]
                for deleted in known.names - described.keys():
                    vars(module).pop(deleted, None)
                known.packed, known.names = packed, frozenset(described)
                self._matcher.match_globals(module, described, known.unfilled)


def _unpacked(packed: bytes) -> Any:
    return pickle.loads(zlib.decompress(packed))


def _imported_by(node: ast.AST) -> Iterator[str]:
    for child in ast.iter_child_nodes(node):
        if isinstance(child, ast.alias):
            yield from f"{getattr(node, 'module', '')}.{child.name}".split(".")
        elif not isinstance(child, ast.FunctionDef | ast.expr):
            yield from _imported_by(child)


@contextlib.contextmanager
def _within(folder: str) -> Iterator[bool]:
    """If this worker has it. A move that the import makes is already part of the graph's folder."""
    before = os.open(".", os.O_PATH)
    try:
        with contextlib.suppress(OSError):
            os.chdir(folder)
        yield os.path.isdir(folder)
    finally:
        os.fchdir(before)
        os.close(before)
