"""Give tasks the analyst's own modules as the script has them.

The script's import is the real one. An executor repeats it only to get the module's code, and what
each process must have its own of, such as locks. So it runs in the folder and with the command line
that the script's had, it changes no file that exists, and afterwards the values are the script's.

An edit reaches tasks without a reload. So an edited module, and any that imports it, keeps what the
new code gives it, but for the script's changes, and for ids and orders that the edit leaves alone.
"""

import ast
import contextlib
import contextvars
import copy
import dataclasses
import functools
import os
import sys
import weakref
import zipimport
import zlib
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import FunctionType, ModuleType
from typing import Any, Final

from tidegraph.graph.recipes import imports, surroundings, texts
from tidegraph.graph.recipes.environment import ModuleState
from tidegraph.graph.recipes.imports import Packed
from tidegraph.graph.recipes.module_memos import Memos
from tidegraph.graph.recipes.module_sources import Source, Trace
from tidegraph.graph.recipes.module_values import (
    CODE,
    describe,
    is_whole,
    merged,
    name_of,
    unwrapped,
)
from tidegraph.runtime.executor import getters, import_resumes, module_orders, shipped, spared_files
from tidegraph.runtime.executor.module_matching import Matcher, is_refused, unfilled_in
from tidegraph.values import decode


@dataclasses.dataclass
class _Turn:
    """The imports that one of the script's led to, while they are repeated."""

    number: int
    undo: contextlib.ExitStack
    shown: set[str]  # the modules that look as they did then


_turn: Final = contextvars.ContextVar[_Turn | None]("turn", default=None)
_trace: Final = functools.lru_cache(maxsize=1)(Trace)


@dataclasses.dataclass
class _Copy:
    """An executor's copy of a module."""

    number: int  # of the script's import
    checksum: int
    source: Source
    unfilled: dict[str, Any]
    packed: bytes = b""  # the state that it was last given
    names: frozenset[str] = frozenset()  # and the globals that it took from that
    again: frozenset[str] = frozenset()  # those of them to match again
    edited: dict[str, Any] = dataclasses.field(default_factory=dict)  # as new code left them


class Replay:
    def __init__(self, pull: Callable[[], Any], drawn: dict[str, str]) -> None:
        """``pull`` gives the running graph's ``VALUES_BLOB``. This fills ``drawn``, by place."""
        self._pull, self._drawn = pull, drawn
        self._in_force: object = None
        self._states: dict[str, ModuleState] = {}
        self._unpacked: dict[str, tuple[bytes, Packed]] = {}
        self._copies = weakref.WeakKeyDictionary[ModuleType, _Copy]()
        self._matcher = Matcher(Memos())
        self._matchers = weakref.WeakKeyDictionary[object, Matcher]()  # one for each set of modules
        imports.withdraw()

    def switch(self, states: tuple[ModuleState, ...], modules: object, graph: int) -> None:
        """Call this after switching ``modules``, whose finder must come behind this one."""
        if sys.meta_path[0] is not self:
            sys.meta_path[:] = [self, *(x for x in sys.meta_path if x is not self)]
        if (graph, states, modules) == self._in_force:
            return
        self._in_force, self._states = None, {state.name: state for state in states}
        self._matcher = self._matchers.setdefault(modules, Matcher(self._matcher.memos))
        self._matcher.forget_graph()
        if any(known.packed != state.packed for _, known, state in self._present()):
            self._matcher.forget()
            for _, known, _ in self._present():  # whose caches may rest on the other's values
                known.packed = b""
        with self._in_turn(-1):
            for module, known, state in sorted(self._present(), key=self._turn_of):
                if state.number > known.number and state.source == known.checksum:  # reloaded
                    vars(module)["__spec__"].loader.exec_module(module)
                elif (packed := self._packed(state.name)).apart:
                    known.again = known.names & (packed.with_classes | _refused_in(module))
        self._in_force = graph, states, modules

    def counterpart(self, identity: int) -> Any:
        return self._matcher.counterpart(identity)

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """A task's own reload is not the script's import."""
        if name in texts.failed_imports and sys._getframe(2).f_code.co_name != "find_spec":
            raise texts.failed_imports.pop(name)
        if name not in self._states or target is not None:
            return None
        with spared_files.suspended():
            spec = imports.found_after(self, name, path, target)
        if spec and isinstance(loader := spec.loader, SourceFileLoader | zipimport.zipimporter):
            spec.loader = copy.copy(loader)  # a zip file has one for all of its modules
            vars(spec.loader)["exec_module"] = lambda module: self._execute(loader, module)
        return spec

    def _execute(self, loader: Any, module: ModuleType) -> None:
        spec = vars(module)["__spec__"]
        state, packed = self._states[spec.name], self._packed(spec.name)
        text = loader.get_data(getattr(loader, "copy", spec.origin))
        source = Source(spec.name, text, packed.changeable)
        shipped.send_home(module, packed.file, is_same=zlib.crc32(text) == state.source)
        places = {
            name: [source.statements[name][at] for at in ats]
            for name, (ats, _) in packed.ordered.items()
            if source.checksums.get(name) == packed.checksums.get(name)
        }

        def scripts(name: str) -> Any:
            return self._made(state, name, packed.ordered[name][1])

        states = {name: self._packed(name) for name in self._states}
        is_same = zlib.crc32(text) == state.source and not self._edited()
        with self._in_turn(packed.turn):
            with (
                _within(packed.cwd) as is_there,
                surroundings.applied(**packed.surroundings),
                spared_files.sparing(is_there),
                module_orders.following(loader, module, source, states, places, scripts),
            ):
                is_plain = is_same and "get_code" not in vars(loader)
                import_resumes.execute(loader, module, source.tree if is_plain else None)
            self._matcher.memos.read(source.tree)
            self._copies[module] = _Copy(
                state.number, zlib.crc32(text), source, unfilled_in(module)
            )

    @contextlib.contextmanager
    def _in_turn(self, number: int) -> Iterator[None]:
        """Matching waits for the outermost import, by when a circle of imports is whole."""
        outer = _turn.get()
        try:
            with contextlib.ExitStack() as undo:
                if outer is None or outer.number != number:
                    undo.callback(_turn.reset, _turn.set(turn := _Turn(number, undo, set())))
                    self._show(turn)
                yield
        finally:
            if outer is None:
                self._match()
            else:
                self._show(outer)

    def _show(self, turn: _Turn) -> None:
        """Let an import see what the script had assigned in other modules before its own."""
        for module, known, state in self._present() if turn.number > 0 else ():
            if state.name in turn.shown:
                continue
            turn.shown.add(state.name)
            packed, named = self._packed(state.name), vars(module)
            for name, earlier in packed.earlier.items():
                if turn.number not in earlier or name in self._matcher.memos.flagged:
                    continue
                if not imports.is_same(earlier[turn.number], packed.described[name]):
                    if name in named and name in self._wanted(known, packed):
                        self._rewind(named, state, name, turn)
                elif known.packed != state.packed and name in self._wanted(known, packed):
                    self._match_globals(module, known, state, [name])

    def _rewind(self, named: dict[str, Any], state: ModuleState, name: str, turn: _Turn) -> None:
        """In place if the script changed it so, since the import may keep hold of it."""
        packed, own = self._packed(state.name), named[name]
        then, now = packed.earlier[name][turn.number], packed.described[name]
        if not (type(then) is type(now) is tuple and then[2:] and then[-1] == now[-1]):
            turn.undo.callback(named.__setitem__, name, own)
            named[name] = self._made(state, name, then)
        elif is_whole(before := describe(own, self._states).described):
            turn.undo.callback(self._made, state, name, before, own)
            self._made(state, name, then, own)

    def _present(self) -> list[tuple[ModuleType, _Copy, ModuleState]]:
        return [
            (module, known, self._states[name])
            for module, known in list(self._copies.items())
            if (name := module.__name__) in self._states and sys.modules.get(name) is module
        ]

    def _packed(self, name: str) -> Packed:
        packed = self._states[name].packed
        if name not in self._unpacked or self._unpacked[name][0] != packed:
            self._unpacked[name] = packed, Packed.loaded(packed)
        return self._unpacked[name][1]

    def _turn_of(self, present: tuple[ModuleType, _Copy, ModuleState]) -> int:
        return self._packed(present[2].name).turn

    def _match(self) -> None:
        for module, known, state in self._present():  # each after its imports
            # A module that was imported since may fill in, on demand, what was refused.
            memos = filter(self._matcher.memos.__contains__, _refused_in(module))
            names, known.again = [*known.again.union(memos)], frozenset()
            if is_new := known.packed != state.packed:
                names = self._wanted(known, packed := self._packed(state.name))
                for deleted in known.names - packed.described.keys():
                    vars(module).pop(deleted, None)
                known.packed, known.names = state.packed, frozenset(names)
                self._drawn |= {f"{state.name}.{name}": x for name, x in packed.drawn.items()}
            if names:
                self._match_globals(module, known, state, [x for x in names if x in known.names])
            if is_new and known.checksum == state.source:
                _define_as_chosen(module, known.source, packed)

    def _match_globals(
        self, module: ModuleType, known: _Copy, state: ModuleState, names: list[str]
    ) -> None:
        packed, fetch = self._packed(state.name), functools.partial(self._fetch, state)
        self._matcher.edited = self._edited()
        for set_up in self._matcher.memos.set_ups.get(known.source.tree, ()):
            if set_up.name in packed.changed:
                getters.await_set_up(vars(module), set_up)
        if self._follows_edit(known):
            packed = packed._replace(described=packed.described.copy())
            for name in packed.imported.keys() & vars(module).keys() & set(names):
                own = known.edited.setdefault(name, describe(vars(module)[name], self._states))
                caches = self._matcher.memos if self._rests_on_edit(known, name) else None
                packed.described[name] = merged(
                    packed.imported[name], packed.described[name], own.described, caches, own.parts
                )
        self._matcher.match_globals(module, packed, names, known.unfilled, fetch)

    def _made(self, state: ModuleState, name: str, wanted: Any, *within: Any) -> Any:
        fetch = functools.partial(self._fetch, state)
        return self._matcher.made(wanted, self._packed(state.name), name, fetch, *within)

    def _fetch(self, state: ModuleState, where: slice) -> Any:
        with spared_files.suspended():
            return decode(bytearray(memoryview(self._pull())[state.offset :][where]))

    def _edited(self) -> set[str]:
        return {state.name for _, known, state in self._present() if known.checksum != state.source}

    def _follows_edit(self, known: _Copy) -> bool:
        """Whether it has been edited, or imports a module that has, however indirectly."""
        found = list(self._edited())
        for name in found:  # which grows
            importers = (x.source for _, x, _ in self._present() if x.source.module not in found)
            found += [x.module for x in importers if name.rpartition(".")[2] in x.imports]
        return known.source.module in found

    def _wanted(self, known: _Copy, packed: Packed) -> list[str]:
        """The globals that are to be the script's."""
        if not self._follows_edit(known):
            return list(packed.described)
        by_chance = {
            x for x in (*packed.drawn, *packed.ordered) if not self._rests_on_edit(known, x)
        }
        changed = {x for x in packed.changed if not self._is_stale(known, packed, x)}
        return list(filter((known.names | by_chance | changed).__contains__, packed.described))

    def _is_stale(self, known: _Copy, packed: Packed, name: str) -> bool:
        """A cache that edited code has filled, perhaps in a function's closure."""
        fillers = list(known.source.fillers(name)) if name in self._matcher.memos else []
        match packed.described[name]:
            case (kind, str(label), *_) if kind == CODE and ":" in label:
                is_own = label.startswith(f"{known.source.module}.{name}:") or "<locals>" in label
                fillers += [name] * (is_own and not known.source.is_computed(name))
        return any(self._rests_on_edit(known, x) for x in fillers)

    def _rests_on_edit(self, known: _Copy, name: str) -> bool:
        """One that no statement names, as after ``globals().update``, may rest on any."""
        if not (edited := self._edited()):
            return False
        behind = _trace(tuple(x.source for _, x, _ in self._present())).behind((known.source, name))
        if len(behind) == 1 and name not in known.source.statements:
            return known.source.module in edited and name in vars(sys.modules[known.source.module])
        return any(
            source.checksums.get(x) != self._packed(source.module).checksums.get(x)
            for source, x in behind
            if source.module in edited
        )


def _refused_in(module: ModuleType) -> set[str]:
    return {name for name, x in vars(module).copy().items() if is_refused(x)}


def _define_as_chosen(module: ModuleType, source: Source, packed: Packed) -> None:
    """If the script's import took another branch of an ``if``, and so has another function."""
    for node in source.alternatives():
        wanted, own = packed.described.get(node.name), unwrapped(vars(module).get(node.name))
        line = min([node.lineno, *(x.lineno for x in node.decorator_list)])
        name = f"{module.__name__}.{node.name}:{line}:"
        is_chosen = type(wanted) is tuple and wanted[0] == CODE and wanted[1].startswith(name)
        if is_chosen and not (type(own) is FunctionType and name_of(own).startswith(name)):
            futures = [x for x in source.tree.body if getattr(x, "module", "") == "__future__"]
            code = compile(ast.Module([*futures, node], []), str(module.__file__), "exec")
            exec(code, vars(module))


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
