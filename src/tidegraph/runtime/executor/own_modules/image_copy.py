"""An executor's copy of one image. A module is loaded with those that it needs, and no others."""

import functools
import importlib
import io
import os
import pickle
import threading
from collections.abc import Callable, Iterable
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import Any, Final
from zipimport import zipimporter

from tidegraph.errors import GraphError
from tidegraph.runtime.executor.own_modules import module_generators, near_modules, shipped
from tidegraph.usercode.environment import VALUES_BLOB
from tidegraph.usercode.image_plan import SHARED_PART, Module, Part, Piece, Plan
from tidegraph.values import own_records, randomness, streams
from tidegraph.values.imaging import image_loading as loading
from tidegraph.values.imaging import image_logs, image_tables

Pull = Callable[[Any], bytes | bytearray | memoryview]
"""Gives a blob of the running graph, by its number or its digest."""

_CHANGES: Final = "__setattr__", "__delattr__"
_set_class: Final = vars(object)["__class__"].__set__


class ImageCopy:
    def __init__(self, pull: Pull) -> None:
        self.plan: Plan = pickle.loads(pull(VALUES_BLOB))
        self.loaded: dict[str, ModuleType] = {}
        self.logs: list[Any] = []  # as ``image_logs.read`` gives them
        self.lacking: list[str] = []  # see ``near_modules``
        self.is_spoilt = False  # a load has failed half way
        self._pull = pull
        self._lock = threading.RLock()
        self._modules: dict[str, ModuleType] = {}  # with those that are being filled
        self._begun: set[str] = set()  # parts
        self._broken: dict[int, tuple[Any, str]] = {}  # as in ``loading``
        self._filling: set[str] = set()  # modules, or those that have been filled
        self._memos: dict[str, dict[int, Any]] = {}  # by part
        self.tables = {x.name: x for x in self.plan.parts if x.is_tables}
        self._records: tuple[int, own_records.Records] | None = None  # of so many modules
        self._atoms: dict[tuple[str, bytes], Any] = {}

    def needed_by(self, names: Iterable[str]) -> list[str]:
        found = dict.fromkeys(names)
        for name in (pending := list(found)):  # which grows
            pending += (new := [x for x in self.plan.modules[name].needs if x not in found])
            found |= dict.fromkeys(new)
        return [name for name in self.plan.modules if name in found]

    def refusal(self, name: str) -> str:
        name = self.plan.aliases.get(name, name)
        refusals = (self.plan.modules[x].refusal for x in (name, *self.needed_by([name])))
        return next(filter(None, refusals), "")

    def load(self, names: list[str]) -> None:
        """Libraries come first, since one of them may import some of these as its plugins."""
        names = [self.plan.aliases.get(x, x) for x in names]
        wanted = [x for x in self.needed_by([*names, SHARED_PART]) if x not in self.loaded]
        for name in wanted:
            for library in self.plan.modules[name].libraries:
                loading.library(library)
        with self._lock:
            if self.is_spoilt:
                raise GraphError(f"another thread has failed to load {' or '.join(names)}")
            try:
                module_generators.watching(functools.partial(self._fill, wanted))
            except BaseException:
                self.is_spoilt = True
                raise

    def module(self, name: str) -> ModuleType:
        """An import in the middle of a load gets one that is half filled, as in a circle."""
        if (name := self.plan.aliases.get(name, name)) not in self._modules:
            self._modules[name] = _empty(name, self.plan.modules[name], self.lacking)
        return self._modules[name]

    def held(self, part: str, index: int) -> Any:
        """Nothing unless that part has been loaded."""
        return self._memos.get(part, {}).get(index)

    def load_tables(self, part: str) -> None:
        with self._lock:
            if part not in self._memos:
                self._load_part(self.tables[part], self._pull)
                self._begun.add(part)

    def records(self) -> own_records.Records:
        if self._records is None or self._records[0] != len(self.loaded):
            memos = self._memos.copy()
            held = (((name, at), x) for name, memo in memos.items() for at, x in memo.items())
            self._records = len(self.loaded), own_records.Records(held)
        return self._records[1]

    def _fill(self, wanted: list[str]) -> list[ModuleType]:
        names = {x for x in wanted if x not in self.loaded}
        begun = (x for x in self.plan.parts if x.name in self._begun and not x.is_tables)
        fresh = names - {x.module for x in begun}
        self._filling |= names
        bundles = functools.cache(self._pull)
        for part in self.plan.parts:
            if part.module in names and part.name not in self._begun:
                self._begun.add(part.name)
                self._load_part(part, bundles)
        for name in filter(fresh.__contains__, wanted):
            self._finish(name)
        image_tables.settle()
        self._broken |= loading.broken
        loading.broken.clear()
        for name in self.loaded if self._broken else ():
            loading.refuse_holders(self._globals(name), self._broken)
        return [self.loaded[x] for x in wanted if x in fresh and x != SHARED_PART]

    def _load_part(self, part: Part, bundles: Pull) -> None:
        pickled, *buffers = (self._read(piece, bundles) for piece in part.pieces)
        unpickler = loading.ImageUnpickler(io.BytesIO(pickled), buffers, self._resolve)
        unpickler.load()
        wanted, memo = set(part.wanted), unpickler.memo.copy()
        self._memos[part.name] = {k: x for k, x in memo.items() if k in wanted or _is_kept(x)}
        held = _inner_sources(memo, self._globals(part.module))
        module_generators.watch_these((x, f"{part.name} {index}") for index, x in held)
        if part.module == SHARED_PART:
            self.logs, image_logs.noted = image_logs.noted, []

    def _read(self, piece: Piece, bundles: Pull) -> Any:
        """Each has memory of its own, though two arrays may have one digest."""
        blob = memoryview(bundles(piece.blob) if piece.blob else self.plan.inline)
        if not blob.readonly and piece.end - piece.start == len(blob):
            return self._pull(piece.blob)
        return bytearray(blob[piece.start : piece.end])

    def _resolve(self, reference: loading.Reference) -> Any:
        kind, target, detail = reference
        if kind == loading.SHARED:
            if target in self.tables:
                self.load_tables(target)
            if target not in self._memos:
                raise GraphError(f"{target.partition('/')[0]} is needed while it is being loaded")
            return self._memos[target][detail]
        if kind == loading.ATOM:
            return self._atoms.setdefault((target, detail), loading.atom(detail))
        if kind == loading.MARKER:
            value = loading.marker(target.decode(), detail) if target else loading.atom(detail)
            return self._atoms.setdefault((target, detail), value)
        if kind == loading.PATH:
            return self._where(loading.atom(target))
        return (self.module if kind == loading.MODULE else self._globals)(target.decode())

    def _globals(self, name: str) -> Any:
        return ModuleType.__getattribute__(self.module(name), "__dict__")

    def _where(self, path: str) -> str:
        """A package's file, which is the shipped one if tasks cannot read the script's."""
        for name, planned in self.plan.modules.items():
            if "." not in name and planned.path:
                pairs = zip(planned.path, vars(self.module(name))["__path__"], strict=False)
                for there, here in pairs:
                    if there != here and f"{path}/".startswith(f"{there}/"):
                        return str(here) + path.removeprefix(there)
        return path

    def _finish(self, name: str) -> None:
        planned, module, named = self.plan.modules[name], self.module(name), self._globals(name)
        if origin := named["__spec__"].origin:
            named["__file__"] = origin
        if type(module) is self._waiting:
            _set_class(module, ModuleType)
        self.loaded[name] = module
        named.update({x: self._child(f"{name}.{x}") for x in planned.children})
        named.update([(key, named.pop(key)) for key in planned.names if key in named])

    def _child(self, name: str) -> Any:
        """A submodule that only others have imported. It is loaded when it is first looked into."""
        if (name := self.plan.aliases.get(name, name)) not in self.plan.modules:
            return loading.library(name)
        if type(child := self.module(name)) is ModuleType and name not in self.loaded:
            _set_class(child, self._waiting)
        return child

    @functools.cached_property
    def _waiting(self) -> type:
        def use(method: str, module: ModuleType, attribute: str, *value: Any) -> Any:
            name = ModuleType.__getattribute__(module, "__spec__").name
            with self._lock:
                is_filling = name in self._filling
            if not is_filling:
                importlib.import_module(name)
            now = ModuleType if type(module) is kind else type(module)
            return getattr(now, method)(module, attribute, *value)

        def look(module: ModuleType, attribute: str) -> Any:
            """The plan says what it lacks, so a search need not load it."""
            if attribute == "__class__":
                return ModuleType
            name = ModuleType.__getattribute__(module, "__spec__").name
            planned = self.plan.modules[name]
            known = *planned.names, *planned.children
            if not (attribute.startswith("__") or attribute in known or "__getattr__" in known):
                raise AttributeError(f"module {name!r} has no attribute {attribute!r}")
            return use("__getattribute__", module, attribute)

        changes = {x: lambda *given, x=x: use(x, *given) for x in _CHANGES}
        kind = type("module", (ModuleType,), {**changes, "__getattribute__": look, "__slots__": ()})
        return kind

    def spec(self, name: str) -> Any:
        return self._globals(name)["__spec__"]


def _is_kept(obj: Any, depth: int = 2) -> bool:
    """For ``held``. A generator that only its module holds can be guarded better."""
    if type(obj) is tuple:  # such as the arguments of ``loading.attempt``
        return not depth or all(_is_kept(x, depth - 1) for x in obj[-2:])
    return type(obj) in (str, list, dict) or not (
        randomness.is_generator(obj) or streams.is_bare(obj)
    )


def _inner_sources(memo: dict[int, Any], named: dict[str, Any]) -> list[tuple[int, Any]]:
    """Of random numbers, wherever they are held, other than those of the module's own globals."""
    kinds = {id(type(x)): x for x in memo.values()}
    if not (sources := {k for k, x in kinds.items() if streams.is_source(x)}):
        return []
    found = [(index, x) for index, x in memo.items() if id(type(x)) in sources]
    outer = [x for x in named.values() if randomness.is_generator(x)]
    outer += [getattr(x, "_bit_generator", None) for x in outer]
    outer += [getattr(x, "_seed_seq", None) for _, x in found]
    return [(index, x) for index, x in found if not any(x is each for each in outer)]


def _empty(name: str, planned: Module, lacking: list[str]) -> ModuleType:
    """Its files are the script's if tasks can read those, or else any that were shipped."""
    file, path = planned.file, planned.path
    original = file or next(iter(path or ()), "")
    loader: Any = SourceFileLoader(name, file) if file else None
    if (archive := shipped.archive_of(original)) and shipped.can_read(archive):
        above = os.path.dirname(original if path is None or not file else os.path.dirname(file))
        loader = loader and zipimporter(above)
    elif original and not shipped.can_read(original):
        depth = name.count(".") + 1 + bool(file and path is not None)
        above, *steps = original.rsplit("/", depth)
        if (lacked := near_modules.note_lacking(above)) and lacked not in lacking:
            lacking.append(lacked)
        if (root := shipped.root_on_path()) and shipped.has(root, "/".join(steps)):
            copy = os.path.join(root, *steps)
            file, path = file and copy, path and [os.path.dirname(copy) if file else copy]
            loader = loader and SourceFileLoader(name, file)
            if not shipped.holds(root):  # so only its loader can read its files
                loader = zipimporter(os.path.join(root, *steps[: name.count(".")]))
        if lacked or (file, path) != (planned.file, planned.path):
            near_modules.lacking = lacking
            near_modules.trace()
    shipped.at_home.add(module := ModuleType(name))
    module.__loader__ = loader
    module.__spec__ = spec = ModuleSpec(name, loader, origin=file or None)
    spec.has_location = bool(file)
    if path is not None:
        module.__path__ = spec.submodule_search_locations = list(path)
    return module
