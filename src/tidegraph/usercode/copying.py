"""Pickle what a dataset has of its owner's modules by value, for readers who have other modules.

They get no image, which would show them all that those hold. As from a script, they get a class
with the globals that its methods name.
"""

import dis
import functools
import sys
import types
import typing
from collections.abc import Callable
from typing import Any, NoReturn

from cloudpickle import cloudpickle

from tidegraph.usercode import imports
from tidegraph.values import (
    authors,
    classes,
    codec,
    definitions,
    lineage,
    own_class_ids,
    own_definitions,
    sentinels,
    stray_modules,
    unsent,
)
from tidegraph.values.imaging.images import Call


class Notes:
    """Of one value, which is pickled until these no longer grow."""

    def __init__(self, publication: str) -> None:
        self.publication = publication  # the same wherever its classes are the same
        self.names: set[str] = set()  # that its code uses, and so may be attributes of a module
        self.has_own = self.has_modules = False


class Copying(codec.ValuePickler):
    """Its first argument is the ``Notes``."""

    def __init__(self, notes: Notes, *arguments: Any) -> None:
        self._notes = notes
        super().__init__(*arguments)

    def reducer_override(self, obj: Any) -> Any:
        if (reduced := self._copied(obj, type(obj))) is None:
            return super().reducer_override(obj)
        self._notes.has_own = True
        return reduced

    def _copied(self, obj: Any, kind: type) -> Any:
        if kind is Call:
            return obj.reduced
        if kind is types.FunctionType:
            return self._function(obj)
        if issubclass(kind, types.ModuleType):
            return self._module(obj) if _is_own(obj.__name__) else None
        if kind is object:
            module, name = sentinels.Globals().name_of(obj) or ("", "")
            token = f"{self._notes.publication}:{module}.{name}"
            return (
                _shared_or(module, name, sentinels.revive, "", token) if _is_own(module) else None
            )
        is_named = issubclass(kind, type) or kind in (definitions.CACHED, typing.NewType)
        if not _is_own((obj if is_named or kind is typing.TypeVar else kind).__module__):
            return None
        if kind is definitions.CACHED:
            return definitions.reduce_cached_with(obj, [])
        if kind is typing.NewType:
            return typing.NewType, (obj.__name__, obj.__supertype__)
        if kind is typing.TypeVar:
            described = cloudpickle._decompose_typevar(obj)[:-1]
            return cloudpickle._make_typevar, (*described, self._tracker(obj, obj.__name__))
        if is_named:
            return self._class(obj)
        if own_definitions.is_marker(obj):
            if (named := own_definitions.reduce_marker(obj)) is NotImplemented:
                return named
            return _shared_or(*named[1], object.__new__, kind)
        if kind.__reduce__ is not object.__reduce__ and type(name := obj.__reduce__()) is str:
            make, arguments = _refused(f"{name} pickles by its name").__reduce__()
            return _shared_or(obj.__module__, name, make, *arguments)
        return None

    def _tracker(self, obj: Any, name: str) -> str:
        return own_class_ids.owners_tracker(self._notes.publication, obj.__module__, name)

    def _class(self, kind: type) -> Any:
        trackers, name = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS, kind.__qualname__
        classes.name_by_maker(kind)
        own = cloudpickle._get_or_create_tracker_id(kind)
        is_found = cloudpickle._should_pickle_by_reference(kind)
        trackers[kind] = self._tracker(kind, name if is_found else own)
        try:
            return classes.guard(kind, cloudpickle._dynamic_class_reduce(kind), redefine=False)
        finally:
            trackers[kind] = own

    def _function(self, function: Any) -> Any:
        is_own = _is_own(function.__module__) or _is_own(function.__globals__.get("__name__"))
        if not (is_own or function.__globals__.get("__name__") in authors.SCRIPT):
            return None
        codes = unsent.codes_in(function.__code__)
        self._notes.names.update(name for code in codes for name in code.co_names)
        if module := _own_import(codes, function.__globals__.get("__package__")):
            return _refused(f"{function.__qualname__} imports {module}").__reduce__()
        if not is_own:
            return None
        reduced = self._dynamic_function_reduce(function)
        unsent.add_named(function, sent := reduced[2][1]["__globals__"])
        sent.update(_sendable(sent))
        unsent.add_the_rest(function, sent, is_original=True)
        return self._sharing_cells(function, *reduced) if function.__closure__ else reduced

    def _module(self, module: Any) -> Any:
        self._notes.has_modules = True
        named = {k: x for k, x in vars(module).items() if not k.startswith("__")}
        sent = _sendable({k: x for k, x in named.items() if k in self._notes.names})
        sent["__getattr__"] = functools.partial(_unsent, module.__name__, sorted(named))
        return stray_modules.reduce_module(module, sent)


def _shared_or(module: str, name: str, make: Any, *arguments: Any) -> Any:
    place = module, own_class_ids.file_of(module), name
    return own_class_ids.shared_or, (*place, Call(make, *arguments))


def _is_own(name: object) -> bool:
    if type(name) is not str or name not in sys.modules:
        return False
    is_bare = getattr(sys.modules[name], "__dict__", {}).get("__file__", "") is None
    return name in imports.own_modules() if is_bare else imports.is_imaged(name)


def _own_import(codes: list[types.CodeType], package: str | None) -> str:
    steps = (x for code in codes for x in dis.get_instructions(code) if x.opname == "IMPORT_NAME")
    for name in (x.argval.partition(".")[0] for x in steps):
        is_relative = package and (not name or f"{package}.{name}" in sys.modules)
        if is_relative or _is_own(name) or imports.would_be_own(name):
            return str(name or package)
    return ""


def _sendable(named: dict[str, Any]) -> dict[str, Any]:
    return {
        k: x if lineage.pickles(x) else _refused(f"{k} cannot be pickled") for k, x in named.items()
    }


def _refused(why: str) -> unsent.Refusing:
    return unsent.Refusing(f"{why}, so it was not published: only the dataset's owner can use it")


def _unsent(module: str, names: list[str], name: str) -> NoReturn:
    if name in names:
        _refused(f"no function of the dataset names {module}.{name}")._raise()
    raise AttributeError(f"module {module!r} has no attribute {name!r}")


def copy_of(publication: str, encode: Callable[[Notes], bytes]) -> bytes | None:
    """Nothing if it has nothing of the modules."""
    notes, known = Notes(publication), -1
    while True:
        encoded = encode(notes)
        if not notes.has_modules or known == len(notes.names):
            return encoded if notes.has_own else None
        known = len(notes.names)


class _ChunkPickler(Copying, codec.EqualStringsAsOne):
    pass


def _copy_of_chunk(publication: str, chunk: Any) -> bytes | None:
    return copy_of(publication, lambda x: bytes(codec.encode(chunk, None, _ChunkPickler, (x,))))


def needs_a_copy(chunk: Any) -> bool:
    """A task."""
    codec.encode(chunk, None, _ChunkPickler, (notes := Notes(""),))
    return notes.has_own


def for_readers(publication: str, chunk: Any) -> Any:
    """A task, which saved datasets name."""
    copy = _copy_of_chunk(publication, chunk)
    return chunk if copy is None else codec.Verbatim(copy)
