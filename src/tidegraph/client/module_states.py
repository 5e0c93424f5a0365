"""Capture the analyst's own modules as the script has them: see ``executor.module_replay``."""

import contextlib
import datetime
import functools
import itertools
import sys
import threading
import uuid
import zlib
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any, Final

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from tidegraph.client import module_parts
from tidegraph.client.module_parts import Parts
from tidegraph.graph.recipes import imports
from tidegraph.graph.recipes.environment import Environment, ModuleState
from tidegraph.graph.recipes.imports import Import, Packed, is_same
from tidegraph.graph.recipes.module_memos import Memos, scratch_files
from tidegraph.graph.recipes.module_sources import Chance, Named, Source, Trace
from tidegraph.graph.recipes.module_values import (
    LARGE,
    Global,
    identities,
    is_data,
    is_whole,
    package_of,
    shrunk,
)
from tidegraph.values.heirs import Imported, in_script

_MOST_BYTES: Final = 2 << 20  # of one module's copies
_IDS: Final = datetime.date, str, int, PurePath, uuid.UUID
_NEVER_BY_CHANCE: Final = ModuleType, FunctionType, type, float, bool, type(None)


class _Sources:
    """What the sources of all the modules tell. Each question is put off until it is asked."""

    def __init__(self, known: dict[str, Import], earlier: "_Sources | None") -> None:
        self.known = known
        self.of: dict[str, Source] = {
            name: earlier.of[name] if earlier and earlier.known.get(name) is x else _source(name, x)
            for name, x in known.items()
        }
        self.trace = Trace(self.of.values())

    @functools.cached_property
    def lenders(self) -> set[Named]:
        """The globals that another, which is no definition or other name, may rest on."""
        return {
            named
            for source in self.of.values()
            for name, imported in (self.known[source.module].imported or {}).items()
            if source.is_computed(name) and type(imported.described) is tuple
            for named in self.trace.behind((source, name), for_order=True)
            if named[1] != name
        }

    @functools.cached_property
    def memos(self) -> Memos:
        memos = Memos()
        for source in self.of.values():
            memos.read(source.tree)
        return memos

    @functools.cached_property
    def scratch(self) -> set[str]:
        return {name for source in self.of.values() for name in scratch_files(source)}


def _source(name: str, known: Import) -> Source:
    changeable = {name for name, x in (known.imported or {}).items() if x.is_changeable}
    with contextlib.suppress(SyntaxError, ValueError, RecursionError):  # edited before it was read
        if (source := Source(name, known.source, changeable)).checksums:
            return source
    return Source(name, b"", changeable)


class _State:
    """Of one module. Only the globals that have changed are encoded again."""

    def __init__(
        self, name: str, now: dict[str, Global], sources: _Sources, earlier: "_State | None"
    ) -> None:
        self.now, self.sources = now, sources
        self._name, self._known = name, sources.known[name]
        self._imported = self._known.imported or imports.as_imported(now)
        self._changed = set(filter(self._is_changed, now))
        self._is_shrunk = False
        packed = self._described()
        if len(packed.dumped()) > _MOST_BYTES:
            packed = packed._replace(earlier={})
        if len(packed.dumped()) > _MOST_BYTES:
            self._is_shrunk = True
            packed = packed._replace(
                described={name: shrunk(x) for name, x in packed.described.items()},
                ordered={name: (at, shrunk(x)) for name, (at, x) in packed.ordered.items()},
            )
        kept = earlier._parts if earlier and earlier._is_shrunk == self._is_shrunk else {}
        self._parts: dict[str, Parts] = {
            name: self._parts_of(name, kept.get(name)) for name, x in now.items() if x.parts
        }
        self._apart = {name: x for name, x in self._parts.items() if x.encoded or x.needed}
        packed, apart = self._with_parts(packed)
        source, compressed = zlib.crc32(self._known.source), zlib.compress(packed.dumped(), 1)
        self.sent = ModuleState(name, self._known.number, source, compressed, apart)

    def has_changed(self) -> bool:
        """In a way that no description shows."""
        return any(x.has_changed() for x in self._apart.values())

    @functools.cached_property
    def places(self) -> dict[int, str]:
        """Of the globals that executors are sure to have as the script does, by identity.

        What is within one goes by its identity, since a task may have moved it.
        """
        steady = [x for name, x in self.now.items() if name not in self.sources.memos]
        return {identity: str(identity) for x in steady for identity in identities(x.described)} | {
            id(x.value): f"{self._name}:{name}"
            for name, x in self.now.items()
            if is_whole(x.described) and name not in self.sources.memos
        }

    @functools.cached_property
    def classes(self) -> list[type]:
        found = (x.value for x in self.now.values() if issubclass(type(x.value), type))
        return [x for x in found if x.__module__ == self._name]

    def _is_changed(self, name: str) -> bool:
        before, now = self._imported.get(name), self.now[name]
        if before is None or len(before.living_parts()) < len(before.parts):
            return True
        return before.identity != id(now.value) or not is_same(before.described, now.described)

    def _chances(self, name: str) -> Chance:
        if name not in self._imported or issubclass(type(self.now[name].value), _NEVER_BY_CHANCE):
            return Chance(0)
        return self.sources.trace.chances((self.sources.of[self._name], name))

    def _is_drawn_later(self, name: str) -> bool:
        is_text = issubclass(type(self.now[name].value), str | PurePath | uuid.UUID)
        return is_text and name in self._changed and name in self.sources.memos.drawn

    def _lends(self, name: str) -> bool:
        """Whether a set in it may have given its order to another global, or another part of it."""
        found, sizes = self.now[name], (set[int](), set[int]())
        for view in found.watch.views:
            sizes[isinstance(view, set | frozenset)].add(len(view))
        for part in found.parts.values():
            if type(part.value) in (set, frozenset):
                sizes[True].add(len(part.value))
            elif is_data(part.value) and package_of(part.value) in ("numpy", "pandas"):
                sizes[False].update(part.value.shape)
        if not (of_sets := sizes[True] - {0, 1}):
            return False
        named = self.sources.of[self._name], name
        return bool(of_sets & sizes[False]) or named in self.sources.lenders

    def _described(self) -> Packed:
        known, source = self._known, self.sources.of[self._name]
        described = {name: x.described for name, x in self.now.items()}
        ordered = {
            name: (
                self.sources.trace.ordering(source, name),
                self._imported[name].described if name in self._changed else described[name],
            )
            for name in self.now
            if hasattr(type(self.now[name].value), "__len__")
            and Chance.ORDER in self._chances(name)
        }
        drawn = {
            name: str(x.value)
            for name, x in self.now.items()
            if issubclass(type(x.value), _IDS)
            and (Chance.DRAW in self._chances(name) or self._is_drawn_later(name))
        }
        scratch = {
            name
            for name in drawn.keys() - self._changed
            if issubclass(type(self.now[name].value), str | PurePath)
            and name in self.sources.scratch
        }
        imported = [
            (x, known.as_imports_left(x)) for x in self._changed.intersection(known.imported or ())
        ]
        return Packed(
            cwd=known.cwd,
            surroundings=known.surroundings,
            turn=known.turn,
            described=described,
            checksums=source.checksums,
            changeable=set(source.changeable),
            changed=self._changed,
            imported={name: shrunk(x) for name, x in imported},
            new=set(),
            apart={},
            digest=0,
            with_classes=set(),
            earlier={name: found for name in self.now if (found := self._earlier(name))},
            ordered=ordered,
            lenders=set(filter(self._lends, self.now)),
            drawn=drawn,
            scratch=scratch,
            file=known.file,
            opened=tuple(
                (identity, files)
                for name, x in self._imported.items()
                for identity, files in x.opened.items()
                if x.alive[identity]() is not None
                and name in self.now
                and Chance.DRAW not in self._chances(name)
            ),
        )

    def _earlier(self, name: str) -> dict[int, Any]:
        """If only the script has changed it. An import's changes are repeated with that import."""
        now = self.now[name].described
        found = {turn: x[name] for turn, x in self._known.before.copy().items() if name in x}
        found = {turn: now if is_same(x, now) else x for turn, x in found.items()}
        is_steady = name not in self._changed and all(x is now for x in found.values())
        if is_steady or name in self._known.changed_by_imports:
            return {}
        return {turn: x for turn, x in found.items() if x is now or is_whole(x)}

    def _parts_of(self, name: str, kept: Parts | None) -> Parts:
        found = self.now[name]
        if kept and kept.found is found and not kept.has_changed():
            return kept
        is_large = type(found.value) not in (set, frozenset) and any(
            shrunk(x.described)[0] == LARGE for x in found.parts.values()
        )
        return Parts(
            name,
            found,
            self._imported.get(name),
            lambda x: x in self.sources.memos,
            is_unsteady=is_large and bool(self._chances(name) & ~Chance.DRAW),
            lends=self._lends(name),
            is_shrunk=self._is_shrunk,
        )

    def _with_parts(self, packed: Packed) -> tuple[Packed, bytes]:
        """The smallest globals' first, for as long as there is room."""
        pieces, end = [], 0
        for name, parts in sorted(self._apart.items(), key=lambda x: x[1].size):
            packed.apart[name] = places = dict.fromkeys(parts.needed)
            if end + parts.size <= module_parts.MOST_BYTES:
                for identity, encoded in parts.encoded.items():
                    places[identity] = slice(end, end := end + len(encoded))
                    pieces.append(encoded)
        packed.new.update(*(x.new for x in self._parts.values()))
        packed.with_classes.update(name for name, x in self._apart.items() if x.classes)
        return packed._replace(digest=xxh3_64_intdigest(apart := b"".join(pieces))), apart


class _States:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._imported: object = None
        self._own: dict[str, ModuleType] = {}
        self._sources = _Sources({}, None)
        self._states: dict[str, _State] = {}
        self._places: dict[int, str] = {}

    def capture(self) -> tuple[ModuleState, ...]:
        with self._lock:
            imported = len(sys.modules), id(list(sys.modules.values())[-1])
            if imported != self._imported:
                self._imported, self._own = imported, imports.own_modules()
                imports.note_unseen(self._own.values())
            known = {name: imports.latest(x) for name, x in self._own.items()}
            if known != self._sources.known:
                self._sources, self._states = _Sources(known, self._sources), {}
            states = {name: self._state_of(name, x) for name, x in self._own.items()}
            if states != self._states:
                places = (x for each in reversed(states.values()) for x in each.places.items())
                self._places = dict(sorted(places, key=lambda x: not x[1].isdigit()))
            self._states = states
            return tuple(state.sent for state in self._states.values())

    def place_of(self, value: Any) -> str:
        """In one of the modules, as of the last capture."""
        return self._places.get(id(value), "")

    def heirs(self) -> Imported:
        """As of the last capture."""
        states = self._states
        return in_script([kind for x in states.values() for kind in x.classes], states)

    def _state_of(self, name: str, module: ModuleType) -> _State:
        state, now = self._states.get(name), self._sources.known[name].look(module)
        if state is None or state.now is not now or state.has_changed():
            return _State(name, now, self._sources, state)
        return state


_states: Final = _States()
capture: Final = _states.capture
heirs: Final = _states.heirs
place_of: Final = _states.place_of


def set_apart(environment: Environment) -> tuple[Environment, bytes]:
    """Gives it as a preamble has it, and the ``VALUES_BLOB``."""
    if not any(pieces := [state.apart for state in environment.states]):
        return environment, b""
    places = zip(
        environment.states, itertools.accumulate(map(len, pieces), initial=0), strict=False
    )
    states = tuple(state._replace(apart=b"", offset=offset) for state, offset in places)
    return replace(environment, states=states), b"".join(filter(None, pieces))
