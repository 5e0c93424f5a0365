"""Wrap functions of other libraries, whether those are imported before Tidegraph or after it.

A function that a release lacks is skipped here. ``safeguards`` has the registry of what each
hook is for, and refuses an operation that needs one which is not reached.
"""

import contextlib
import functools
import importlib.util
import inspect
import sys
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from importlib.machinery import ModuleSpec
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, Final

Hook = Callable[..., Any]
"""Is given the original function, and then its arguments. Or makes a class's stand-in from it."""

_SUSPENDING: Final = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_DIVERSION: Final = """
def make({cells}):
    return lambda *args, **kwargs: ....__call__(*args, **kwargs) if True else ({cells})
"""

_reached: Final = ContextVar[set[tuple["Hooks", str]] | None]("reached", default=None)


@contextlib.contextmanager
def noting(reached: set[tuple["Hooks", str]] | None) -> Iterator[None]:
    """Inside this no hook acts, but each adds its table and its target. ``None`` lets them act."""
    token = _reached.set(reached)
    try:
        yield
    finally:
        _reached.reset(token)


def _target(module_name: str, name: str) -> str:
    """It leaves out the module, since functions move between those."""
    return f"{module_name.partition('.')[0]}.{name}"


def _namespace(place: object) -> Any:
    """Without running its code: asking a lazy module for anything imports it, which may raise."""
    if issubclass(type(place), type):
        return vars(place)
    try:
        return object.__getattribute__(place, "__dict__")
    except AttributeError:
        return {}


def _can_divert(function: Any) -> bool:
    return type(function) is FunctionType and not function.__code__.co_flags & _SUSPENDING


def _is_static(member: object) -> bool:
    """Whether it is called without the object. A plain function in its place would be given it."""
    is_unbound = callable(member) and not hasattr(type(member), "__get__")
    return is_unbound or type(member) is staticmethod


def _leave_at_home(function: Any, owner: object) -> object:
    """A compiled function cannot be diverted, so whoever holds it must be able to pickle it still.

    Gives the module that is to keep it for that, if it has one besides the owner.
    """
    home = function.__self__ if type(function) is BuiltinFunctionType else None
    if type(home) is not ModuleType or home is owner:
        return None
    function.__module__ = home.__name__
    return home


def copy_of(function: Any) -> Any:
    parts = function.__code__, function.__globals__, None, function.__defaults__
    copy: Any = functools.update_wrapper(FunctionType(*parts, function.__closure__), function)
    copy.__kwdefaults__, copy.__dict__ = function.__kwdefaults__, vars(function).copy()
    return copy


def _diverting(code: CodeType, wrapper: Any) -> CodeType:
    """Code that only calls the wrapper, with the cells, name and place of the code it replaces.

    The wrapper takes the place of the constant ``...``, where no decorator will copy it from.
    """
    made: dict[str, Any] = {}
    exec(_DIVERSION.format(cells="".join(f"cell{n}, " for n in range(len(code.co_freevars)))), made)
    new: CodeType = made["make"](*code.co_freevars).__code__
    place = {x: getattr(code, x) for x in ("co_name", "co_filename", "co_firstlineno")}
    return new.replace(co_consts=tuple(wrapper if x is ... else x for x in new.co_consts), **place)


class Diversion:
    """Leads a function to its wrapper, whoever holds it, and can put it back as it was."""

    def __init__(self, function: Any, wrapper: Any, module_name: str, name: str) -> None:
        self._function = function
        self._new: dict[str, object] = {
            "__dict__": vars(function) | {"__signature__": inspect.signature(function)},
            "__code__": _diverting(function.__code__, wrapper),
        }
        if "<locals>" in function.__qualname__:  # or a pickle would hold all of these hooks
            self._new |= {"__module__": module_name, "__qualname__": name}
        self._old = {attribute: getattr(function, attribute) for attribute in self._new}

    def apply(self, wanted: bool) -> None:
        for attribute, value in (self._new if wanted else self._old).items():
            setattr(self._function, attribute, value)


class Hooks:
    """They act only while ``active``. Wrappers stay after that, since callers keep references."""

    def __init__(
        self, hooks: dict[str, dict[str, Hook]], everywhere: bool = True, diverts: bool = False
    ) -> None:
        """With ``everywhere``, every module is searched for the originals.

        With ``diverts``, a function keeps its place and leads to its wrapper, whoever holds it.
        """
        self._everywhere, self._diverts = everywhere, diverts
        self._diversions: dict[Any, Diversion] = {}  # by function
        self.active = False
        self._hooks = hooks  # by module, and then by a name such as ``Class.method``
        self._wrapped: dict[tuple[str, str], tuple[Any, Any]] = {}  # each one's owner and original
        self._finding: set[str] = set()
        self._found: set[str] = set()  # targets that have been wrapped

    @functools.cached_property
    def targets(self) -> dict[str, list[str]]:
        """Each with the modules that may have it."""
        found: dict[str, list[str]] = {}
        for module_name, names in self._hooks.items():
            for name in names:
                found.setdefault(_target(module_name, name), []).append(module_name)
        return found

    def lacks(self, target: str) -> bool:
        """Whether it has a hook for this, and nothing to put that on. It imports to find out."""
        for module_name in self.targets.get(target, ()):
            try:
                importlib.import_module(module_name)
            except ImportError as error:
                if not f"{module_name}.".startswith(f"{error.name}."):
                    return False  # that module needs another library, so no program is using it
        return target in self.targets and target not in self._found

    def activate(self, wanted: bool) -> None:
        """It looks every time, since an attempt may have been interrupted, or have come early."""
        self.active = wanted
        for diversion in list(self._diversions.values()):
            diversion.apply(wanted)
        if wanted:
            if self not in sys.meta_path:
                sys.meta_path.insert(0, self)
            for name in self._hooks:
                if (module := sys.modules.get(name)) is not None:
                    self._install(name, module)

    @staticmethod
    def all_active() -> frozenset["Hooks"]:
        """Less any subclass's, which stand before these."""
        return frozenset(x for x in sys.meta_path if type(x) is Hooks and x.active)

    @classmethod
    def withdraw_all(cls) -> None:
        for hooks in [finder for finder in sys.meta_path if isinstance(finder, cls)]:
            hooks.activate(False)
            sys.meta_path.remove(hooks)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        """The import system's question. The answer is the usual one, with a last step added."""
        if name not in self._hooks or name in self._finding:
            return None
        self._finding.add(name)
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._finding.remove(name)
        if spec is not None and spec.loader is not None:
            load = spec.loader.exec_module

            def load_and_install(module: ModuleType) -> None:
                load(module)
                self._install(name, module)

            spec.loader.exec_module = load_and_install  # type: ignore[method-assign]
        return spec

    def _install(self, module_name: str, module: ModuleType) -> None:
        for name, hook in self._hooks[module_name].items():
            self._install_one(module_name, module, name, hook)

    def _install_one(self, module_name: str, module: ModuleType, name: str, hook: Hook) -> None:
        holder, _, attribute = name.rpartition(".")
        owner, target = (
            getattr(module, holder, None) if holder else module,
            _target(module_name, name),
        )
        if (original := getattr(owner, attribute, None)) is None:
            return  # another version of the library
        known_owner, known = self._wrapped.get((module_name, name), (None, None))
        if known_owner is owner and known is not original:
            return
        self._wrapped[module_name, name] = owner, original
        if attribute in _namespace(owner):  # and is not inherited
            self._found.add(target)
        if isinstance(owner, type) and _is_static(vars(owner).get(attribute)):
            return setattr(owner, attribute, staticmethod(self._wrap(original, hook, target)))
        if type(original) is property:
            return setattr(
                owner, attribute, original.getter(self._wrap(original.fget, hook, target))
            )
        if isinstance(original, type):
            wrapper = hook(original)
        elif self._diverts and _can_divert(_namespace(owner).get(attribute)):
            if original not in self._diversions:
                wrapper = self._wrap(copy_of(original), hook, target)
                diversion = Diversion(original, wrapper, module_name, name)
                self._diversions.setdefault(original, diversion).apply(self.active)
            return
        else:
            wrapper = self._wrap(original, hook, target)
        # Whoever has said ``from library import function`` has the original.
        is_sought = self._everywhere and not holder
        home = _leave_at_home(original, owner) if self._diverts else None
        for place in [owner, *list(sys.modules.values() if is_sought else ())]:
            if _namespace(place).get(attribute) is original and place is not home:
                setattr(place, attribute, wrapper)

    def _wrap(self, original: Any, hook: Hook, target: str) -> Any:
        @functools.wraps(original)
        def wrapper(*args: Any, **kwargs: Any) -> Any:
            if (reached := _reached.get()) is not None:
                reached.add((self, target))
            elif self.active:
                return hook(original, *args, **kwargs)
            return original(*args, **kwargs)

        @functools.wraps(original)
        async def awaited(*args: Any, **kwargs: Any) -> Any:
            return await wrapper(*args, **kwargs)

        return awaited if inspect.iscoroutinefunction(original) else wrapper
