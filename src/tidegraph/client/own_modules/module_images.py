"""Take an image of the analyst's own modules as they are now: see ``values.imaging.images``.

Each module has four parts: its numbers and short texts, its small tables of those, its definitions,
and its other values. All modules' first parts come first, and so on, since unpickling a value may
run any of their code. A part is pickled again only once it has changed.
"""

import functools
import itertools
import marshal
import pickle
import re
import sys
import threading
import types
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import Any, Final, NamedTuple, ParamSpec, TypeVar

from cloudpickle import cloudpickle
from msgspec.structs import replace
from xxhash import xxh3_128_digest

from tidegraph.client.own_modules import (
    class_registrations,
    drawn_names,
    hooked_classes,
    image_parts,
    set_orders,
    set_ups,
)
from tidegraph.client.own_modules.image_parts import Part, Setting, Step, are_same
from tidegraph.graph.collector import collector_paused
from tidegraph.usercode import image_plan, imports
from tidegraph.usercode.environment import Environment, Image
from tidegraph.usercode.image_plan import SHARED_PART, Piece, Plan
from tidegraph.values import (
    classes,
    codec,
    definitions,
    digests,
    lent_orders,
    nans,
    own_class_ids,
    own_definitions,
    own_records,
    roll_calls,
    scripts,
    streams,
    unsent,
)
from tidegraph.values.imaging import image_addresses, image_attributes, image_logs, image_numba
from tidegraph.values.imaging import image_loading as loading
from tidegraph.values.imaging.image_loading import Reference
from tidegraph.values.own_definitions import Place
from tidegraph.values.subclass_lists import Imported, in_script

_OF_IMPORTS: Final = frozenset(
    {"__builtins__", "__spec__", "__loader__", "__path__", "__warningregistry__"}
)
_ATOMS, _TABLES, _DEFINITIONS, _VALUES = _PHASES = range(4)
_ORDERS: Final = 4  # a fifth part, that few modules have: see ``set_orders``
_BUNDLE_BYTES: Final = 4 * image_parts.LARGE  # of small pieces, that go together
_MOST_BLOBS: Final = 4000
_MOST_IN_A_TABLE: Final = 1000
_MOST_SEARCHED: Final = 1 << 16  # bytes of an object, for a random generator

_submissions: Final = itertools.count(1)

_P = ParamSpec("_P")
_R = TypeVar("_R")


def _phase_of(value: Any) -> int:
    if (kind := type(value)) is str or kind is bytes:
        return _ATOMS if len(value) <= image_parts.LONGEST_ATOM else _VALUES
    if issubclass(kind, types.FunctionType | type) or kind is definitions.CACHED:
        return _DEFINITIONS
    return _ATOMS if issubclass(kind, types.ModuleType) or _is_number(value) else _VALUES


def _is_small_table(value: Any) -> bool:
    """A script's function that has one from a module needs nothing else of that module."""
    found = [value]
    for x in found:  # which grows
        if (kind := type(x)) is dict or kind is list or (kind is tuple and x is not value):
            if len(found) + len(x) > _MOST_IN_A_TABLE:
                return False
            found += (*x, *x.values()) if kind is dict else x
        elif x is value or not _is_only_data(x):
            return False
    return True


def _is_only_data(value: Any) -> bool:
    if type(value) is int:
        return not image_addresses.may_be_one(value)
    return _phase_of(value) == _ATOMS and not issubclass(type(value), types.ModuleType)


def _is_number(value: Any) -> bool:
    return any(type(value) is kind for kind in codec.SCALARS)


class _Module:
    """One import of one module."""

    def __init__(self, name: str, module: types.ModuleType, earlier: "_Module | None") -> None:
        self.name, self.module = name, module
        self.named: dict[str, Any] = types.ModuleType.__getattribute__(module, "__dict__")
        self.spec = self.named.get("__spec__")
        self.is_whole = not getattr(self.spec, "_initializing", False)  # its import may compute
        self.generation: int = earlier.generation + 1 if earlier else 0
        self.imported, self.has_source = imports.imported_by(module), imports.has_source(module)
        ran = imports.may_have_run(module)
        self.ran = [code for code, _ in ran]
        self.seeded = [(streams.seed, *x) for x in streams.shared_states(imports.may_seed(ran))]
        has_numba = self.imported is None or any(x.startswith("numba") for x in self.imported)
        self.overloads = list(image_numba.overloads_by(name)) if has_numba else []
        self.makes_sets = any(map(set_orders.makes_a_set, self.ran))
        self.globals: dict[str, Any] = {}
        self.children: list[str] = []
        self._seen: list[Any] = []
        self._phases: dict[str, int] = {}  # of the globals

    def has_changed(self) -> bool:
        """Whether a global has been bound or deleted since this was last asked."""
        named = self.named.copy()
        if are_same(seen := [type(self.module), *named, *named.values()], self._seen):
            return False
        self._seen = seen
        self.children = [x for x in named if self._is_others_import(x, named[x])]
        left_out = _OF_IMPORTS.union(self.children)
        self.globals = {key: x for key, x in named.items() if key not in left_out}
        return True

    def _is_others_import(self, key: str, value: Any) -> bool:
        """Importing a submodule binds it in its package."""
        if (
            self.imported is None
            or type(value) is not types.ModuleType  # whose globals are all that it has
            or sys.modules.get(name := f"{self.name}.{key}", self) is not value
        ):
            return False
        return not any(x == name or x.startswith(f"{name}.") for x in self.imported)

    def sort(self) -> None:
        """Again whenever one of its tables has changed, since that may now hold anything."""
        self._phases = {
            key: _TABLES if _is_small_table(x) and str(key)[:2] != "__" else _phase_of(x)
            for key, x in self.globals.items()
        }

    def steps(self, phase: int) -> list[Step]:
        held = [(key, x) for key, x in self.globals.items() if self._phases[key] == phase]
        steps: list[Step] = [(loading.bind, self.named, *pair) for pair in held]
        if phase == _VALUES and type(self.module) is not types.ModuleType:
            steps.append((setattr, self.module, "__class__", type(self.module)))
        return [*self.overloads, *steps, *self.seeded] if phase == _VALUES else steps


class _Taken(NamedTuple):
    image: Image | None
    known: dict[int, Reference]
    unfit: set[str]
    parts: list[Part]  # which keep those ids from being used again
    places: dict[int, str]

    def label(self, obj: Any) -> str:
        if id(obj) in self.places or not issubclass(type(obj), type | types.FunctionType):
            return self.places.get(id(obj), type(obj).__name__)
        return f"{obj.__module__}.{obj.__qualname__}"


class _Images:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._imported: object = None
        self._own: dict[str, types.ModuleType] = {}
        self._loaded: dict[str, Any] = {}  # what ``sys.modules`` has for those
        self._aliases: dict[str, str] = {}  # their other names in ``sys.modules``
        self._modules: dict[str, _Module] = {}
        self._parts: dict[tuple[str, int], Part] = {}
        self._atoms: dict[int, tuple[Any, Reference]] = {}  # by id
        self._holders: dict[int, Part] = {}  # of every object, by its id
        self._places: dict[int, str] = {}  # of the globals, by id
        self._refusals: dict[str, str] = {}
        self._enrolled: dict[str, list[class_registrations.Step]] = {}
        self._hooked: dict[str, str] = {}  # further refusals
        self._logs: list[Any] = []
        self._image: Image | None = None
        self._sets: frozenset[str] | None = None  # the globals that are, if any order is lent
        self._is_capturing = False
        self._known: dict[int, Reference] = {}  # what the parts share, by id
        self._unfit: set[str] = set()  # parts that calls must not refer to
        self._renewals = 0
        self._records: own_records.Records | None = None

    def take(self) -> _Taken:
        with self._lock:
            if (image := self.capture()) is None:
                return _Taken(None, {}, set(), [], {})
            return _Taken(image, self._known, self._unfit, list(self._parts.values()), self._places)

    def capture(self, needs_code: bool = True, settings: bytes = b"") -> Image | None:
        """A graph of only libraries' code gets only the names, unless something may lead there."""
        with self._lock:
            self._find_modules()
            tops = {name.partition(".")[0] for name in self._own}
            is_named = any(x in imports.plugins() or _is_named_in(x, settings) for x in tops)
            if not self._own:
                self._modules, self._parts, self._holders, self._image = {}, {}, {}, None
                self._places, self._sets, self._known, self._records = {}, None, {}, None
            elif not (needs_code or is_named):
                return Image(b"", " ".join(self._own))
            elif not self._is_capturing:  # or else an object's own pickling has used the cluster
                self._is_capturing = True
                try:
                    with collector_paused():
                        self._bring_up_to_date()
                finally:
                    self._is_capturing = False
            return self._image

    def has_captured(self) -> bool:
        return bool(self._parts)

    def _find_modules(self) -> None:
        modules = list(sys.modules.values())
        is_same = (imported := (len(modules), id(modules[-1]))) == self._imported
        if not (is_same and all(sys.modules.get(k) is x for k, x in self._loaded.items())):
            self._imported, self._own = imported, imports.own_modules()
            self._loaded = {name: imports.as_loaded(x) for name, x in self._own.items()}
            names = {id(x): name for name, x in self._loaded.items()}
            every = sys.modules.copy().items()
            aliases = {k: names[id(x)] for k, x in every if id(x) in names and k not in self._own}
            if aliases != self._aliases:
                self._aliases, self._image = aliases, None

    def _bring_up_to_date(self) -> None:
        before, image, self._image = self._modules, self._image, None  # in case this is interrupted
        self._modules = {name: self._module(name, x) for name, x in self._own.items()}
        if before != self._modules:
            image_attributes.note_imports([x for m in self._modules.values() for x in m.ran])
        rebound = {name for name, x in self._modules.items() if x.has_changed() or not image}
        stale = {key for key, part in self._parts.items() if not part.is_current()}
        logs, self._logs = self._logs, image_logs.read(self._own)
        refusals, self._refusals = self._refusals, set_ups.refusals(self._own)
        is_same = (before, refusals, logs) == (self._modules, self._refusals, self._logs)
        if is_same and not (rebound or stale):
            self._image = image
            return
        self._renewals += any(self._parts[key].has_lost_objects() for key in stale) or any(
            key[0] in rebound and self._has_lost_globals(key[0], part)
            for key, part in self._parts.items()
        )
        if before.keys() - self._modules.keys():  # whose objects no longer go by value
            self._parts = {}
        if not self._parts or any(phase == _TABLES for _, phase in stale):
            rebound = set(self._modules)  # since modules may share a table
        for name in rebound:
            self._modules[name].sort()
        self._pickle(rebound, stale | {(SHARED_PART, _VALUES)} if logs != self._logs else stale)
        self._image = self._packed()

    def _has_lost_globals(self, name: str, part: Part) -> bool:
        now = self._modules[name].globals
        bound = (step[2:] for step in part.steps if step[0] is loading.bind)
        return any(type(x) not in codec.ATOMS and now.get(key) is not x for key, x in bound)

    def _module(self, name: str, module: types.ModuleType) -> _Module:
        known = self._modules.get(name)
        is_same = known and known.module is module and known.spec is known.named.get("__spec__")
        return known if known and is_same and known.is_whole else _Module(name, module, known)

    def _pickle(self, rebound: set[str], stale: set[tuple[str, int]]) -> None:
        earlier, self._parts = self._parts, {}
        self._places = {
            id(value): f"{x.name}:{key}"
            for x in reversed(self._modules.values())
            for key, value in x.globals.items()
        }
        known = self._references()
        copies = {k: x for part in earlier.values() for k, x in part.pieces if k}
        packages = tuple(x for name, m in self._own.items() if "." not in name for x in _path(m))
        setting = Setting(frozenset(self._own), known, self._places, packages, copies)
        keys = [(name, phase) for phase in _PHASES for name in self._modules]
        for name, phase in [*keys, (SHARED_PART, _VALUES)]:
            part = None if (name, phase) in stale else earlier.get((name, phase))
            if name == SHARED_PART:
                steps: list[Step] = [(image_logs.note, self._logs)]
            elif part is None or name in rebound:
                steps = self._modules[name].steps(phase)
                part = part if part and are_same(_flat(steps), _flat(part.steps)) else None
            else:
                steps = part.steps
            if steps:
                part = (
                    part if part and part.fits(known) else Part(f"{name}/{phase}", steps, setting)
                )
                self._parts[name, phase] = part
                known.update(part.exports)
        self._holders, self._known, self._records = {}, known, None
        for part in reversed(self._parts.values()):
            self._holders |= dict.fromkeys(part.memo, part)
        kinds = [x for part in self._parts.values() for x in part.classes]
        self._hooked = hooked_classes.refusals(kinds, setting.own)
        self._enrolled, orders = class_registrations.steps(kinds, setting.own), self._ordering()
        for name in orders | self._enrolled:
            steps = [*orders.get(name, ()), *self._enrolled.get(name, ())]
            self._parts[name, _ORDERS] = Part(f"{name}/{_ORDERS}", steps, setting)

    def _ordering(self) -> dict[str, list[Step]]:
        """By module: the orders that it has from sets, and the code that follows them."""
        found: dict[str, list[Step]] = {}
        self._sets = None
        lenders = {x.name for x in self._modules.values() if x.makes_sets}
        if set_orders.hashes_as_tasks_do() or not lenders:
            return found
        lenders.update(y for x in list(lenders) for y in self._imports_of(self._modules[x]))
        parts = [(name, part) for (name, _), part in self._parts.items() if name in lenders]
        orders = ((name, *x) for name, part in parts for x in part.orders)
        for name, order in set_orders.lent(orders):
            found.setdefault(name, []).append((lent_orders.note, order))
        if not found:
            return found
        held = (pair for x in self._modules.values() for pair in x.globals.items())
        self._sets = frozenset(k for k, x in held if issubclass(type(x), set | frozenset))
        for (name, _), part in self._parts.items():
            for x in part.definitions:
                if type(x) is types.FunctionType and x.__globals__.get("__name__") in self._own:
                    code = set_orders.following(x.__code__, self._sets, x.__globals__)
                    if code != x.__code__:
                        found.setdefault(name, []).append((loading.assign_code, x, code))
        return found

    def code_for_tasks(self, code: types.CodeType) -> types.CodeType:
        """Of one of the script's functions, which follows those orders too."""
        if set_orders.hashes_as_tasks_do():
            return code
        with self._lock:
            if any(map(set_orders.makes_a_set, unsent.codes_in(code))) and not self._is_capturing:
                self._find_modules()
                if self._own.keys() != self._modules.keys():  # its graph has yet to take an image
                    self.capture()
            return code if self._sets is None else set_orders.following(code, self._sets, {})

    def _references(self) -> dict[int, Reference]:
        """Pickles forget which numbers are one object, as a default and the global that it was."""
        earlier, self._atoms = self._atoms, {}
        for module in self._modules.values():
            for key, x in module.globals.items():
                is_atom = _phase_of(x) == _ATOMS and not issubclass(type(x), types.ModuleType)
                if is_atom and id(x) not in self._atoms and not _is_unique(key, x):
                    reference = loading.ATOM, f"{module.name}.{key}", marshal.dumps(x, 2)
                    self._atoms[id(x)] = earlier.get(id(x), (x, reference))
        known = {identity: reference for identity, (_, reference) in self._atoms.items()}
        for name, module in self._modules.items():
            known[id(module.module)] = loading.MODULE, name.encode(), None
            known[id(module.named)] = loading.GLOBALS, name.encode(), None
        return known

    def _packed(self) -> Image:
        needs = {name: self._imports_of(x) for name, x in self._modules.items()}
        needs[SHARED_PART] = {}
        wanted: dict[str, set[int]] = {part.name: set() for part in self._parts.values()}
        for (name, _), part in self._parts.items():
            for kind, target, index in part.references.values():
                if kind == loading.SHARED:
                    wanted[target].add(index)
                    if not target.endswith(f"/{_TABLES}"):
                        needs[name][target.partition("/")[0]] = None
                elif kind != loading.ATOM:
                    needs[name][target.decode()] = None
        inner = set[str]().union(*(part.inner_names for part in self._parts.values()))
        modules = {k: self._planned(x, list(needs[k]), inner) for k, x in self._modules.items()}
        shared = image_plan.Module("", None, 0, [], [], list(needs[SHARED_PART]), [], "", False)
        pieces, blobs = _laid_out(self._parts)
        parts = [
            image_plan.Part(
                part.name, key[0], pieces[key], sorted(wanted[part.name]), key[1] == _TABLES
            )
            for key, part in self._parts.items()
        ]
        every, inline = modules | {SHARED_PART: shared}, blobs.pop(b"", b"")
        orders = self._sets is not None
        plan = Plan(every, self._aliases, parts, inline, self._unnamed(), self._renewals, orders)
        refused = _needing({name for name, x in modules.items() if x.refusal}, modules)
        self._unfit = {
            part.name
            for (name, phase), part in self._parts.items()
            if part.has_handles
            or name == SHARED_PART
            or (name in refused and (orders or phase != _TABLES))
        }
        head = pickle.dumps(plan, 5)
        set_up = [k for k, x in self._modules.items() if callable(x.globals.get(loading.SET_UP))]
        is_per_graph = any(part.has_scripts_classes for part in self._parts.values())
        about = " ".join([*modules, *self._aliases]), " ".join(set_up), is_per_graph
        drawn = drawn_names.patterns(set_ups.sources())
        return Image(xxh3_128_digest(head), *about, head, tuple(blobs.items()), drawn)

    def _unnamed(self) -> dict[str, tuple[str, int]]:
        paths = functools.cache(lambda: own_class_ids.paths_in(self._own))

        def path_to(kind: type) -> list[str]:
            place = self._places.get(id(kind))
            return place.split(":", 1) if place else paths().get(id(kind), [])

        return {
            classes.tracker_of_own(x, path_to): (part.name, part.memo[id(x)][0])
            for part in self._parts.values()
            for x in part.classes
            if id(x) in part.memo and not cloudpickle._should_pickle_by_reference(x)
        }

    def records(self) -> own_records.Records:
        """As of the last capture, if there has been one."""
        with self._lock:
            if self._records is None:
                parts = self._parts.values()
                held = (((part.name, at), x) for part in parts for at, x in part.memo.values())
                self._records = own_records.Records(held)
            return self._records

    def _imports_of(self, module: _Module) -> dict[str, None]:
        named = [module.name.rpartition(".")[0], *(module.imported or ())]
        return dict.fromkeys(x for x in named if x in self._modules)

    def _planned(self, module: _Module, needs: list[str], inner: set[str]) -> image_plan.Module:
        top, named = module.name.partition(".")[0], module.named
        libraries = [x for x in module.imported or () if x.partition(".")[0] not in self._own]
        enrolled = module.name in self._enrolled
        refusal = self._refusals.get(module.name) or self._hooked.get(module.name, "")
        if not (module.has_source or (module.imported is not None and not libraries)):
            refusal = (
                f"{module.name} has no source, so there is no telling whether it has set a library "
                f"up. Have each worker import it, with {module.name}.{imports.LIBRARY} = True"
            )
        return image_plan.Module(
            file=str(named.get("__file__") or ""),
            path=list(named["__path__"]) if "__path__" in named else None,
            generation=module.generation,
            names=[x for x in list(named) if x in module.globals or x in module.children],
            children=module.children,
            needs=[x for x in needs if x != module.name],
            libraries=libraries,
            refusal=refusal,
            is_plugin=top in imports.plugins() or bool(module.overloads or enrolled),
            inner_names=tuple(filter(inner.__contains__, module.globals)),
            version=own_class_ids.file_of(module.name),
        )

    def place_of(self, value: Any) -> str:
        """In one of the modules, as of the last capture: see ``roll_calls.roll_call``."""
        if (identity := id(value)) in self._places:
            return self._places[identity]
        if type(value) is float or type(value) is int:
            if (times := sum(x.times_held(value) for x in self._parts.values())) != 1:
                return roll_calls.UNPLACED if times else ""
            parts = (x for x in self._parts.values() if identity in x.numbers)
            held = ((x.name, *x.numbers[identity], hash(value)) for x in parts)
            return next(("@{}:{}:{}:{}".format(*x) for x in held), roll_calls.UNPLACED)
        holder = self._holders.get(identity)
        return f"@{holder.name}:{holder.memo[identity][0]}" if holder else ""

    def heirs(self) -> Imported:
        return in_script([x for part in self._parts.values() for x in part.classes], self._own)


def _needing(names: set[str], modules: dict[str, image_plan.Module]) -> set[str]:
    """These, and those that are loaded only with one of them."""
    while more := {k for k, x in modules.items() if not names.isdisjoint(x.needs)} - names:
        names |= more
    return names


def _is_named_in(top: str, pickled: bytes) -> bool:
    """By a text that is a module's name, or that of something in it."""
    return bool(re.search(rb"(?s)\x8c.%b[.:\x94]" % re.escape(top.encode()), pickled))


def _is_unique(key: str, value: Any) -> bool:
    """Every process has just one of it anyway, or nothing compares it by identity."""
    is_small = type(value) is int and -5 <= value <= 256
    is_dunder = str(key).startswith("__") and str(key).endswith("__")
    return (
        is_small or is_dunder or value is None or type(value) is bool or bool(nans.stand_in(value))
    )


def _path(module: types.ModuleType) -> list[str]:
    return list(vars(module).get("__path__", ()))


def _flat(steps: list[Step]) -> list[Any]:
    return list(itertools.chain(*steps))


def _laid_out(
    parts: dict[tuple[str, int], Part],
) -> tuple[dict[Any, list[Piece]], dict[bytes, bytes]]:
    """Small pieces go in bundles, by their modules, so that a change sends only one again.

    The blob that has no digest has the numbers and short texts, and any bundle that is too small.
    """
    large = dict(x for part in parts.values() for x in part.pieces if x[0])
    blobs = dict(itertools.islice(large.items(), _MOST_BLOBS))
    size = sum(len(x) for part in parts.values() for k, x in part.pieces if k not in blobs)
    count = min(1 << (size // _BUNDLE_BYTES).bit_length(), 64)
    bundles: dict[int, list[tuple[Any, int, bytes]]] = {}
    placed: dict[tuple[Any, int], Piece] = {}
    for key, part in parts.items():
        number = -1 if key[1] == _ATOMS else zlib.crc32(key[0].encode()) % count
        for at, (digest, data) in enumerate(part.pieces):
            if digest in blobs:
                placed[key, at] = Piece(digest, 0, len(data))
            else:
                bundles.setdefault(number, []).append((key, at, data))
    for bundle in bundles.values():
        joined = b"".join(data for _, _, data in bundle)
        digest = xxh3_128_digest(joined) if len(joined) >= image_parts.LARGE else b""
        start = 0 if digest else len(blobs.get(b"", b""))
        blobs[digest] = joined if digest else blobs.get(b"", b"") + joined
        for key, at, data in bundle:
            placed[key, at] = Piece(digest, start, start := start + len(data))
    return {k: [placed[k, at] for at in range(len(x.pieces))] for k, x in parts.items()}, blobs


_images: Final = _Images()
heirs: Final = _images.heirs
place_of: Final = _images.place_of
scripts.code_for_tasks = _images.code_for_tasks
own_definitions.is_own = imports.is_imaged

_taken: Final = ContextVar[list[_Taken] | None]("taken", default=None)  # one at most
may_change: Final = ContextVar("may_change", default=False)
"""Whether the analyst's code runs in the course of this submission, as a generator of rows does."""
_has_lent: Final = ContextVar("has_lent", default=False)


def with_one_image(submit: Callable[_P, _R]) -> Callable[_P, _R]:
    """For a submission, whose calls may refer to what that holds. It is taken when it is needed."""

    @functools.wraps(submit)
    def submitting(*arguments: _P.args, **keywords: _P.kwargs) -> _R:
        taken, place = _taken.set([]), own_definitions.place_in_image.set(_place_in_image)
        changing, lending = may_change.set(False), _has_lent.set(False)
        try:
            return submit(*arguments, **keywords)
        finally:
            _has_lent.reset(lending)
            may_change.reset(changing)
            own_definitions.place_in_image.reset(place)
            _taken.reset(taken)

    return submitting


def submission_numbers() -> Iterator[int]:
    """For each call so far. Only those with one number may see each other's changes to a table.

    The script may have reset it between the others, which leaves no trace in the image.
    """
    if not _has_lent.get():
        return itertools.repeat(0)
    return _submissions if may_change.get() else itertools.repeat(next(_submissions))


def _take() -> _Taken:
    if (taken := _taken.get()) is None:
        return _images.take()
    taken[:] = taken or [_images.take()]
    return taken[0]


def _place_in_image(obj: Any, *, for_its_identity: bool = False) -> Place | None:
    kind, part, index = (taken := _take()).known.get(id(obj), (None, "", 0))
    if kind != loading.SHARED or part in taken.unfit:
        return None
    if for_its_identity and not any(id(obj) in x.identities for x in taken.parts):
        return None
    generators = set[int]().union(*(x.generators for x in taken.parts if not callable(obj)))
    if generators and not generators.isdisjoint(digests.ids_within(obj, _MOST_SEARCHED)):
        return None  # a call's pickle tells whether the script has seeded it again
    if may_change.get() and not callable(obj) and _images.capture() is not taken.image:
        return None  # so that each row has it as it is now
    if not (for_its_identity or issubclass(type(obj), type)):
        _has_lent.set(True)
    return Place(part, index, taken.label(obj), for_its_identity)


def _in_client(name: str, index: int, label: str) -> Any:
    taken = _images.take()
    held = ((part.name, *part.memo[x]) for part in taken.parts for x in part.exports)
    found = {(part, at): x for part, at, x in held if taken.label(x) == label}
    return found.get((name, index), next(iter(found.values())) if len(found) == 1 else None)


def _records() -> own_records.Records:
    if _taken.get() is not None or not _images.has_captured():
        _take()
    return _images.records()


own_definitions.in_client, own_records.of_script = _in_client, _records


def capture(needs_code: bool = True, settings: bytes = b"") -> Image | None:
    return _take().image if needs_code or _taken.get() else _images.capture(False, settings)


def thread_values() -> list[tuple[Any, dict[str, Any]]]:
    """What this thread has in each ``threading.local`` of the modules."""
    return [(x, vars(x).copy()) for part in _images.take().parts for x in part.of_threads]


def has_any(names: Iterable[str]) -> bool:
    """Whether one of these top-level modules is the analyst's own."""
    return any(imports.is_imaged(x) or imports.is_own(sys.modules.get(x)) for x in names)


def set_apart(environment: Environment) -> tuple[Environment, bytes, dict[bytes, bytes]]:
    """Gives it as a preamble has it, the ``VALUES_BLOB``, and the blobs that go by digest."""
    if (image := environment.image) is None:
        return environment, b"", {}
    bare = replace(environment, image=image._replace(plan=b"", blobs=()))
    return bare, image.plan, dict(image.blobs)
