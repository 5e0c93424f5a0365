"""The analyst's own modules, for a job or a dataset that 0.3.0 saved. It sent no image.

The module is imported as the script did it, and given the values that the job describes. A task is
refused if it calls a function that has been edited, or if the import would destroy a file.
"""

import collections
import configparser
import contextlib
import functools
import gc
import inspect
import io
import os
import pickle
import sys
import tempfile
import threading
import types
import weakref
import zlib
from collections.abc import Iterable, Iterator
from importlib.machinery import ModuleSpec
from typing import Any, Final

from xxhash import xxh3_64

from tidegraph.errors import GraphError
from tidegraph.runtime.executor.own_modules.image_copy import Pull
from tidegraph.usercode import surroundings
from tidegraph.usercode.environment import VALUES_BLOB, ModuleState
from tidegraph.values import decode, definitions, lent_orders, moved, sets, unsent
from tidegraph.values.codec import ATOMS

# A value is described by itself, or by a tuple that starts with one of these and may end in its id.
_COPY, _LARGE, _LOCAL, _HOLDER, _CODE, _ABOVE = range(6)
# Among the fields of ``ModuleState.packed``. A turn is one import statement of the script's.
_CWD, _SURROUNDINGS, _TURN, _DESCRIBED, _BOUND = range(5)
_NEW, _APART, _EARLIER, _LENDERS = 8, 9, 12, 14
_DESTROYING: Final = frozenset(
    {"os.remove", "os.rename", "os.rmdir", "os.truncate", "os.system", "subprocess.Popen"}
)
_ADVICE: Final = "An earlier release saved this job: submit or publish it again"
_ABSENT: Final = object()

_thread: Final = threading.local()
_copies: Final = weakref.WeakKeyDictionary["_Copy", None]()  # in order. Their loaders hold them


def adapt(spec: ModuleSpec, state: ModuleState, pull: Pull) -> None:
    loader: Any = spec.loader
    execute = loader.exec_module

    def execute_and_restore(module: types.ModuleType) -> None:
        if module.__name__ != state.name:  # a zip file has one loader for all its modules
            return execute(module)  # type: ignore[no-any-return]
        fields = (copy := _Copy(module, state, pull)).fields
        with (
            _in_turn(fields[_TURN]),
            contextlib.chdir(fields[_CWD] if os.path.isdir(fields[_CWD]) else "."),
            surroundings.applied(**fields[_SURROUNDINGS]),
            _refusing_to_destroy(state.name),
        ):
            execute(module)
            loader.described, _copies[copy] = copy, None
        return None

    loader.exec_module = execute_and_restore


@contextlib.contextmanager
def _in_turn(turn: int) -> Iterator[None]:
    """The modules of one turn are restored together, at its end. Turn 0 is any that was unseen."""
    outer = getattr(_thread, "turn", None)
    if outer and outer[0] == turn != 0:
        yield
        return
    before = _present()
    try:
        with contextlib.ExitStack() as undo:
            _thread.turn = turn, undo
            for copy in (x for x in before if x.is_restored):
                copy.show(turn, undo)
            yield
    finally:
        _thread.turn = outer
        for copy in (x for x in _present() if x not in before):
            if not copy.is_restored:
                copy.restore_all()
            if outer:
                copy.show(*outer)


def _present() -> list["_Copy"]:
    return [x for x in list(_copies) if sys.modules.get(x.state.name) is x.module]


class _Copy:
    """Of one module, for one graph."""

    def __init__(self, module: types.ModuleType, state: ModuleState, pull: Pull) -> None:
        self.state, self.fields = state, moved.loads(zlib.decompress(state.packed))
        self.module, self.is_restored = module, False
        self._named, self._pull = vars(module), pull
        self._parts: dict[str, list[Any]] = {}  # by global

    def restore_all(self) -> None:
        self._restore(described := self.fields[_DESCRIBED])
        for name in self.fields[_BOUND].keys() - described.keys():  # the script deleted it
            if not (name.startswith("__") or inspect.ismodule(self._named.get(name))):
                self._named.pop(name, None)
        self.is_restored = True

    def show(self, turn: int, undo: contextlib.ExitStack) -> None:
        """Let a later import find the values that it did in the script, and change none again."""
        before = {name: self._contents(name) for name in self._parts}
        undo.callback(self._restore_changed, before)
        for name, earlier in self.fields[_EARLIER].items():
            now = self.fields[_DESCRIBED][name]
            if name in self._named and (then := earlier.get(turn, now)) != now:
                undo.callback(self._named.__setitem__, name, self._named[name])
                self._named[name] = self._restorer(name, {}).restored(then, _ABSENT)
                if type(then) is tuple:  # a class or a function in it has been changed in place
                    before[name] = []

    def _restorer(self, name: str, made: dict[int, Any]) -> "_Restorer":
        return _Restorer(self.state, name, self.fields, self._pull, made)

    def _restore(self, names: Iterable[str]) -> None:
        made: dict[int, Any] = {}
        for name in names:
            count, own = len(made), self._named.get(name, _ABSENT)
            described = self.fields[_DESCRIBED][name]
            self._named[name] = self._restorer(name, made).restored(described, own)
            self._parts[name] = list(made.values())[count:]

    def _contents(self, name: str) -> list[Any]:
        parts = self._parts[name]
        attributes = [x for part in parts for x in getattr(part, "__dict__", {}).values()]
        return [self._named.get(name), *attributes, *gc.get_referents(*parts)]

    def _restore_changed(self, before: dict[str, list[Any]]) -> None:
        self._restore(
            name
            for name, then in before.items()
            if list(map(id, then)) != list(map(id, self._contents(name)))
        )


@contextlib.contextmanager
def _refusing_to_destroy(name: str) -> Iterator[None]:
    _watch()
    tempfile.gettempdir()  # whose first call makes and removes a file
    outer, _thread.name = getattr(_thread, "name", ""), name
    try:
        yield
    finally:
        _thread.name = outer


@functools.cache
def _watch() -> None:
    def judge(event: str, arguments: tuple[Any, ...]) -> None:
        if not getattr(_thread, "name", "") or not (event in _DESTROYING or event == "open"):
            return
        if event == "open" and not (arguments[2] & os.O_TRUNC and os.path.isfile(arguments[0])):
            return
        frame: Any = sys._getframe(1)
        while frame.f_code.co_name not in ("<module>", "_find_and_load"):  # finders keep caches
            frame = frame.f_back
        if frame.f_globals.get("__name__") == _thread.name:
            raise GraphError(f"importing {_thread.name} again could destroy a file. {_ADVICE}")

    sys.addaudithook(judge)


class _Restorer:
    """Of one global. What it changes in place stays shared with whatever else holds that.

    What is equal already is kept, since a result's fingerprint shows which objects are shared.
    """

    def __init__(self, state: ModuleState, name: str, fields: Any, pull: Pull, made: Any) -> None:
        self._state, self._name, self._pull, self._made = state, name, pull, made
        self._apart = fields[_APART].get(name, {})
        self._new = fields[_NEW]  # the identities of what the import did not put in its place
        self._lends = name in fields[_LENDERS]  # another value may have its order from its sets

    def restored(self, described: Any, own: Any) -> Any:
        try:
            return self._restore(described, own)
        except Exception:
            place = f"{self._state.name}.{self._name}"
            return unsent.Refusing(f"{place} cannot be made as the script had it. {_ADVICE}")

    def _restore(self, described: Any, own: Any) -> Any:
        if type(described) is not tuple:
            return (
                own if type(own) is type(described) and repr(own) == repr(described) else described
            )
        kind, identity = described[0], described[-1]
        if kind == _COPY and len(described) == 2:
            return (
                own if own is not _ABSENT and _pickled(own) == described[1] else _load(described[1])
            )
        if identity in self._made or kind == _ABOVE:
            return self._made[identity]
        if kind == _HOLDER:
            return self._holder(_load(described[1][1]), described[2], described[3], identity, own)
        if kind == _CODE:
            return self._definition(described[1], described[2], described[3], identity, own)
        self._made[identity] = self._whole(kind, described[1], identity, own)
        return self._made[identity]

    def _whole(self, kind: int, detail: Any, identity: int, own: Any) -> Any:
        if identity in self._apart:
            blob = memoryview(self._pull(VALUES_BLOB))[self._state.offset :]
            return self._poured(decode(bytearray(blob[self._apart[identity]])), identity, own)
        if kind == _COPY:
            return own if _pickled(own) == detail else self._poured(_load(detail), identity, own)
        if own is _ABSENT or (kind == _LOCAL and type(own).__qualname__ not in detail):
            raise LookupError
        is_array = kind == _LARGE and type(own).__name__ == "ndarray"
        if is_array and xxh3_64(_pickled(own)).intdigest() != detail:
            raise LookupError
        return own

    def _poured(self, value: Any, identity: int, own: Any) -> Any:
        """Into the import's own object, if the script changed that in place."""
        if identity in self._new:
            return value
        kind = f"{type(own).__module__}.{type(own).__name__}"
        if kind == "sqlite3.Connection" and type(value) is bytes:
            own.commit()
            own.deserialize(value)
            return own
        is_array = kind == "numpy.ndarray" and type(value) is type(own) and own.flags.writeable
        if is_array and (own.shape, own.dtype) == (value.shape, value.dtype):
            own[...] = value  # it may have views
            return own
        return value

    def _holder(self, kind: Any, items: Any, attributes: Any, identity: int, own: Any) -> Any:
        if kind in (set, frozenset):
            olds = dict(enumerate(own)) if type(own) is kind else {}
            members = [self._restore(x, olds.get(at, _ABSENT)) for at, x in items]
            self._made[identity] = self._set(kind, members, own)
            return self._made[identity]
        if issubclass(kind, tuple | frozenset):
            olds = dict(enumerate(own)) if type(own) is kind and issubclass(kind, tuple) else {}
            contents = [self._restore(x, olds.get(at, _ABSENT)) for at, x in items]
            own = (tuple if issubclass(kind, tuple) else frozenset).__new__(kind, contents)
        elif type(own) is not kind or any(own is x for x in self._made.values()):
            own = kind.__new__(kind)
        self._made[identity] = own
        if issubclass(kind, dict):
            olds, places = dict(dict.items(own)), dict(enumerate(dict.keys(own)))
            keys = [
                self._restore(key, places.get(at, _ABSENT)) for at, (key, _) in enumerate(items)
            ]
            base: Any = (
                collections.OrderedDict if isinstance(own, collections.OrderedDict) else dict
            )
            base.clear(own)
            for key, (_, x) in zip(keys, items, strict=True):
                base.__setitem__(own, key, self._restore(x, olds.get(key, _ABSENT)))
        elif issubclass(kind, list | set):
            olds = dict(enumerate(own)) if issubclass(kind, list) else {}
            contents = [self._restore(x, olds.get(at, _ABSENT)) for at, x in items]
            (list if issubclass(kind, list) else set).__init__(own, contents)
        for name, x in attributes.items():
            object.__setattr__(own, name, self._restore(x, getattr(own, name, _ABSENT)))
        if issubclass(kind, configparser.RawConfigParser):
            own._proxies |= {x: configparser.SectionProxy(own, x) for x in own._sections}
        return own

    def _set(self, kind: Any, members: list[Any], own: Any) -> Any:
        """In the order that 0.3.0 gave it, or a dataset would not come out the same."""
        is_usable = type(own) is kind and not any(own is x for x in self._made.values())
        refilled = own if is_usable and kind is set else None
        if self._lends:
            lent_orders.note(members)
            return sets.with_order(kind, members, refilled)
        if is_usable and own == set(members):
            return own
        if refilled is None:
            return kind(members)
        set.__init__(refilled, members)
        return refilled

    def _definition(self, label: str, whole: Any, attributes: Any, identity: int, own: Any) -> Any:
        inner = (
            own.__wrapped__ if type(own) in (staticmethod, classmethod, definitions.CACHED) else own
        )
        name = f"{getattr(inner, '__module__', '')}.{getattr(inner, '__qualname__', '')}"
        if name != label.partition(":")[0]:
            inner = own = self._restore(whole, _ABSENT)
        self._made[identity] = own
        cells = {}
        if type(inner) is types.FunctionType:
            if not label.endswith(f":{_checksum(inner.__code__)}"):
                raise LookupError
            cells = dict(zip(inner.__code__.co_freevars, inner.__closure__ or (), strict=True))
        for key, described in attributes.items():
            if key == "()":  # what a cached function keeps
                self._restore(described, own())
            elif key in cells:
                old = next(iter(gc.get_referents(cells[key])), _ABSENT)
                cells[key].cell_contents = self._restore(described, old)
            elif key == "<cases>":  # of a generic function
                self._restore(described, gc.get_referents(inner.registry)[0])
            elif "." in key:  # a field's default
                default = inspect.signature(inner).parameters[key.partition(".")[2]].default
                if _pickled(self._restore(described, default)) != _pickled(default):
                    raise LookupError
            else:
                self._attribute(inner, key, described)
        return own

    def _attribute(self, holder: Any, name: str, described: Any) -> None:
        if name in getattr(holder, "__members__", ()):
            if self._restore(described, holder[name].value) != holder[name].value:
                raise LookupError
            return
        old = vars(holder).get(name, getattr(holder, name, _ABSENT))
        if (new := self._restore(described, old)) is not old:
            setattr(holder, name, new)


def _decorated(place: str) -> Any:
    """0.3.0's pickles call this, for a class whose name a decorator has given to its holder."""
    module, _, name = place.rpartition(".")
    holder = vars(sys.modules[module])[name]
    held = [*vars(holder).values(), *gc.get_referents(*getattr(holder, "__closure__", None) or ())]
    return next(x for x in held if isinstance(x, type) and x.__qualname__ == name)


def open_log(path: str, encoding: str, is_closed: bool) -> io.TextIOWrapper:
    """And this, for one that the script had open. No executor closes it, so nothing is buffered."""
    file = io.FileIO(os.open(os.devnull if is_closed else path, os.O_WRONLY | os.O_APPEND), "a")
    file.name = path
    log = io.TextIOWrapper(file, encoding, write_through=True)
    if is_closed:
        log.close()
    return log


def _checksum(code: types.CodeType) -> int:
    words = ascii([code.co_names, [x for x in code.co_consts if type(x) in ATOMS]])
    return zlib.crc32(code.co_code + words.encode())


class _Unpickler(moved.Unpickler):
    def persistent_load(self, call: Any) -> Any:
        return call[0](call[1])


def _load(pickled: bytes) -> Any:
    return _Unpickler(pickled).load()


def _pickled(value: Any) -> bytes:
    (pickler := pickle.Pickler(file := io.BytesIO(), 5)).fast = True
    with contextlib.suppress(Exception):
        pickler.dump(value)
    return file.getvalue()
