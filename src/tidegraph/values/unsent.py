"""A global that a task was not sent must raise when it is asked for, and not seem to be absent.

A function travels with the globals that its code names. If that code can also look them up by a
name that it works out, it is sent the names of all the rest, as its own global ``globals``.
If it can reach their very dictionary, as ``eval`` does, that gets a stand-in for each.
"""

import builtins
import dataclasses
import dis
import functools
import os
import re
import sys
import traceback
import types
import typing
from collections.abc import Callable, Iterable, Mapping, MutableMapping
from typing import Any, Final, NoReturn

from cloudpickle import cloudpickle

from tidegraph.errors import GraphError
from tidegraph.values import authors, makers

_KEY: Final = "globals"
_REACHING: Final = frozenset({"__globals__", "f_globals"})
_REFLECTING: Final = frozenset({_KEY, "__main__", "modules", "import_module", "getmodule"})
_BY_VALUE: Final = frozenset({"tidegraph", "cloudpickle", "dask", "dill", "numba", "joblib"})
_QUERYING: Final = frozenset({"query", "eval"})
_IN_A_QUERY: Final = re.compile(r"(?<!\w)@(\w+)")
NO_FIELDS: Final = {"typing": typing, "ClassVar": typing.ClassVar, "dataclasses": dataclasses} | {
    name: vars(dataclasses)[name] for name in ("InitVar", "KW_ONLY")
}
"""What ``dataclasses`` looks for in the script, to read the annotations of a task's own class."""

cloudpickle._PICKLE_BY_VALUE_MODULES.add(authors.SCRIPT[1])

_last_to_fork: Final[list[object]] = []  # a run

aliases: Callable[[], dict[str, Any]] = dict
"""Set by an executor. Gives the running script's other names for those."""


refusals: Final[list[str]] = []
"""Of the run under way, which fails even if it has caught them."""


def refuse_run(reason: str) -> NoReturn:
    """A handler of the task's would go on with a default, which the serial run never takes."""
    refusals[:] = refusals or [reason]
    raise GraphError(reason)


def behind(error: BaseException) -> BaseException:
    """The run's refusal, if it has one. C code such as SQLite raises its own error in its place."""
    if not refusals or isinstance(error, GraphError) or not isinstance(error, Exception):
        return error
    (refusal := GraphError(refusals[0])).__cause__ = error
    return refusal.with_traceback(error.__traceback__)


class Refusing:
    """In place of a global. Any use raises."""

    def __init__(self, reason: str) -> None:
        self._reason = reason

    def __reduce__(self) -> Any:
        return Refusing, (self._reason,)

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """For ``isinstance``. Picklers pass it on, and pandas looks at a column's namesake."""
        package = str(sys._getframe(1).f_globals.get("__name__")).partition(".")[0]
        is_query = package == "pandas" and sys._getframe(1).f_code.co_name == "_resolve_name"
        return Refusing if is_query or package in ("tidegraph", "cloudpickle") else self._refuse()

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        self._raise()

    def _raise(self) -> NoReturn:
        raise RuntimeError(self._reason)

    __getattr__ = __call__ = __array__ = __getitem__ = __setitem__ = __iter__ = __len__ = _refuse
    __add__ = __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = __matmul__ = _refuse
    __truediv__ = __rtruediv__ = __rmatmul__ = __eq__ = __str__ = __repr__ = _refuse
    __enter__ = __exit__ = _refuse


def codes_in(code: types.CodeType) -> list[types.CodeType]:
    codes = [code]
    for each in codes:  # which grows
        codes += (x for x in each.co_consts if type(x) is types.CodeType)
    return codes


class Names:
    """The globals that some code names, in the bodies of classes and in pandas' queries too."""

    def __init__(self, code: types.CodeType) -> None:
        used, self.stored = list[str](), set[str]()
        self.reflects = self.reaches = False
        for each in codes_in(code):
            own = {*each.co_varnames, *each.co_cellvars, *each.co_freevars}
            for step in dis.get_instructions(each):
                if step.opname == "STORE_NAME":
                    own.add(step.argval)
                elif step.opname == "LOAD_NAME":
                    used += [step.argval] * (step.argval not in own and step.argval[:2] != "__")
                elif step.opname.endswith("_GLOBAL"):
                    used.append(step.argval)
                    self.stored.update([step.argval] * (step.opname == "STORE_GLOBAL"))
            if _QUERYING.intersection(each.co_names):
                text = " ".join(x for x in each.co_consts if type(x) is str)
                used += [name for name in _IN_A_QUERY.findall(text) if name not in own]
            self.reflects |= not _REFLECTING.isdisjoint(each.co_names)
            self.reaches |= not _REACHING.isdisjoint(each.co_names)
        self.used = tuple(dict.fromkeys(used))
        self.reaches |= "eval" in used or "exec" in used
        self.reflects |= self.reaches


names_in: Final = functools.lru_cache(4096)(Names)


def add_named(function: Any, sent: dict[str, Any]) -> None:
    """Those that cloudpickle overlooks."""
    named = function.__globals__
    for name in names_in(function.__code__).used:
        if name not in sent and name in named:
            sent[name] = named[name]


def add_the_rest(function: Any, sent: dict[str, Any], *, is_original: bool) -> None:
    named, script = function.__globals__, sys.modules["__main__"]
    if names_in(function.__code__).reflects or any(x is script for x in sent.values()):
        if type(named.get(_KEY)) is _Globals:
            sent[_KEY] = named[_KEY]
        elif is_original and _KEY not in named and authors.are_analysts(named):
            sent[_KEY] = _Globals(x for x in list(named) if type(x) is str and x[:2] != "__")


def add_stand_ins(function: Any) -> None:
    """To a copy of a script's function."""
    rest = (named := function.__globals__).get(_KEY)
    if type(rest) is _Globals and names_in(function.__code__).reaches:
        named |= rest.stand_ins | named


def stand_in(name: str) -> Refusing:
    return Refusing(_reason(f"the global {name}"))


def _reason(what: str) -> str:
    return (
        f"{what} was not sent to this task, which has only the globals that its functions name "
        "plainly. Name it so, or pass it in a dictionary"
    )


class _Globals:
    """Stands for the built-in ``globals``."""

    def __init__(self, names: Iterable[str]) -> None:
        self._names = tuple(names)

    def __reduce__(self) -> Any:
        return _Globals, (self._names,)

    def __call__(self) -> "_View":
        return self.view(sys._getframe(1).f_globals)

    @functools.cached_property
    def stand_ins(self) -> dict[str, Any]:
        return {name: stand_in(name) for name in self._names}

    def view(self, named: dict[str, Any]) -> "_View":
        view = _View(self.stand_ins | named)
        dict.pop(view, _KEY, None)
        view.named = named
        return view


class _View(dict[str, Any]):
    """All the names. A copy of it, as by ``**``, has a ``Refusing`` for each that was not sent."""

    named: dict[str, Any]

    def __getitem__(self, name: str) -> Any:
        value = self.named[name] if name in self.named else super().__getitem__(name)
        return value._refuse() if type(value) is Refusing else value

    def __setitem__(self, name: str, value: Any) -> None:
        self.named[name] = value
        super().__setitem__(name, value)

    def __delitem__(self, name: str) -> None:
        self.named.pop(name, None)
        super().__delitem__(name)

    def __reduce__(self) -> Any:
        return dict, (self.copy(),)

    get, items, values = Mapping.get, Mapping.items, Mapping.values  # type: ignore[assignment]
    update, setdefault = MutableMapping.update, MutableMapping.setdefault

    def pop(self, name: str, *default: Any) -> Any:
        if default and name not in self:
            return default[0]
        value = self[name]
        del self[name]
        return value


class Wary(_View):
    """A copy's globals, for a helper. To take one of ``names`` from it raises, by any means."""

    def __init__(self, named: dict[str, Any], names: set[str]) -> None:
        super().__init__(named)
        self.named, self._names = named, names

    def __getitem__(self, name: str) -> Any:
        value = self.named[name]
        return value._refuse() if name in self._names and type(value) is Refusing else value

    def __iter__(self) -> Any:
        """With its own, a copy by ``dict`` or ``**`` must ask for each item."""
        return super().__iter__()

    def __reduce__(self) -> Any:
        return dict, (self.named.copy(),)

    def copy(self) -> dict[str, Any]:
        return dict(self.items())


class Partial(Wary):
    """Likewise, where the names of the script's other globals are not known."""

    def __getitem__(self, name: str) -> Any:
        self.__contains__(name)
        return super().__getitem__(name)

    def __contains__(self, name: Any) -> bool:
        if name in self.named or name in vars(builtins) or str(name).startswith("__"):
            return name in self.named
        self._refuse(f"the global {name}")

    def __iter__(self) -> NoReturn:
        self._refuse("its other globals")

    keys = Mapping.keys  # type: ignore[assignment]

    def _refuse(self, what: str) -> NoReturn:
        refuse_run(
            f"Tidegraph 0.3.0 or earlier stored this function without the names of its script's "
            f"globals, so there is no telling whether that had {what}. Make the data again"
        )


def stand_for_the_script() -> None:
    """In an executor, whose own ``__main__`` is what a task finds under that name."""
    sys.modules["__main__"].__class__ = _Script
    sys.modules.update(dict.fromkeys(authors.SCRIPT, sys.modules["__main__"]))
    cloudpickle._PICKLE_BY_VALUE_MODULES.update(authors.SCRIPT)  # it asks the module for its name
    os.register_at_fork(before=_note_fork)


class _Script(types.ModuleType):
    def __getattribute__(self, name: str) -> Any:
        if name[:2] == "__" and name != "__dict__":
            return super().__getattribute__(name)
        view = _view_for(caller := sys._getframe(1))
        if name == "__dict__" and caller.f_globals is vars(dataclasses):
            return NO_FIELDS | aliases() | super().__getattribute__(name)
        if view is not None and (name == "__dict__" or name in view):
            return view if name == "__dict__" else view[name]
        if name != "__dict__" and (defined := _definition(name, caller)) is not None:
            return defined
        try:
            return super().__getattribute__(name)
        except AttributeError:
            if view is None and authors.are_analysts(caller.f_globals):
                raise RuntimeError(_reason(f"any global {name} of the script")) from None
            raise

    def __setattr__(self, name: str, value: Any) -> None:
        if (view := _view_for(sys._getframe(1))) is not None:
            view[name] = value
        super().__setattr__(name, value)


def _definition(name: str, caller: types.FrameType) -> Any:
    """The running task's copy of a class or function of the script, as ``pickle`` looks for it.

    A pool of processes pickles in a thread of its own. Those who can pickle it by value still must.
    """
    package = str(caller.f_globals.get("__name__")).partition(".")[0]
    if package in _BY_VALUE or (package == "multiprocessing" and not _children_have_copies()):
        return None
    for top in (caller, *sys._current_frames().values()):
        for frame, _ in traceback.walk_stack(top):
            if frame.f_globals.get("__name__") in authors.SCRIPT:
                for held in (frame.f_globals.get(name), *frame.f_locals.values()):
                    if found := next((x for x in (held, type(held)) if _is_named(x, name)), None):
                        return found
    of_graph = [x for x in cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.values() if _is_named(x, name)]
    return of_graph[0] if len(of_graph) == 1 else None


def _children_have_copies() -> bool:
    """Only if this run has forked them. A pool would wait for ever for one that fails to look."""
    kinds = {type(x).__name__ for x in sys.modules["multiprocessing"].process._children.copy()}
    is_forked = makers.running is None or _last_to_fork == [makers.running()]
    return is_forked and not kinds & {"SpawnProcess", "ForkServerProcess"}


def _note_fork() -> None:
    _last_to_fork[:] = [makers.running and makers.running()]


def _is_named(value: Any, name: str) -> bool:
    is_definition = issubclass(type(value), type | types.FunctionType)
    return is_definition and value.__module__ in authors.SCRIPT and value.__qualname__ == name


def _view_for(frame: Any) -> _View | None:
    """If this is a script's function, or ``inspect`` on its behalf."""
    while frame.f_back and frame.f_globals.get("__name__") == "inspect":
        frame = frame.f_back
    rest = (named := frame.f_globals).get(_KEY)
    is_scripts = type(rest) is _Globals and named.get("__name__") in authors.SCRIPT
    return rest.view(named) if is_scripts else None
