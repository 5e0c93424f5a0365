"""Wrap functions of other libraries, whether those are imported before Tidegraph or after it."""

import functools
import importlib.util
import inspect
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import FunctionType, ModuleType
from typing import Any, Final

Hook = Callable[..., Any]
"""Is given the original function, and then its arguments. Or makes a class's stand-in from it."""

_SUSPENDING: Final = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_DIVERSION: Final = """
def make({cells}):
    def diverted(*args, _tidegraph_wrapper, **kwargs):
        return _tidegraph_wrapper(*args, **kwargs)
        ({cells})  # not reached, since one may be empty
    return diverted
"""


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


def _copy(function: Any) -> Any:
    parts = function.__code__, function.__globals__, None, function.__defaults__
    copy: Any = functools.update_wrapper(FunctionType(*parts, function.__closure__), function)
    copy.__kwdefaults__, copy.__dict__ = function.__kwdefaults__, vars(function).copy()
    return copy


def _divert(function: Any, wrapper: Any) -> None:
    """Give it code that only calls the wrapper. That must have as many cells as it has."""
    cells = "".join(f"cell{number}, " for number in range(len(function.__closure__ or ())))
    made: dict[str, Any] = {}
    exec(_DIVERSION.format(cells=cells), made)
    function.__kwdefaults__ = {**(function.__kwdefaults__ or {}), "_tidegraph_wrapper": wrapper}
    function.__code__ = made["make"](*function.__closure__ or ()).__code__
    function.__wrapped__ = wrapper  # for its signature


class Hooks:
    """Once installed they stay, since callers keep references. They act only while ``active``."""

    def __init__(
        self, hooks: dict[str, dict[str, Hook]], everywhere: bool = True, diverts: bool = False
    ) -> None:
        """With ``everywhere``, every module is searched for the originals.

        With ``diverts``, a module's own function leads to its wrapper too, whoever holds it.
        """
        self._everywhere, self._diverts = everywhere, diverts
        self._bodies: dict[Any, Any] = {}  # what each diverted function was
        self.active = False
        self._hooks = hooks  # by module, and then by a name such as ``Class.method``
        self._wrapped: dict[tuple[str, str], tuple[Any, Any]] = {}  # each one's owner and original
        self._finding: set[str] = set()

    def activate(self, wanted: bool) -> None:
        """It looks every time, since an attempt may have been interrupted, or have come early."""
        self.active = wanted
        if wanted:
            if self not in sys.meta_path:
                sys.meta_path.insert(0, self)
            for name in self._hooks:
                if (module := sys.modules.get(name)) is not None:
                    self._install(name, module)

    @classmethod
    def withdraw_all(cls) -> None:
        for hooks in [finder for finder in sys.meta_path if isinstance(finder, cls)]:
            hooks.active = False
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
            holder, _, attribute = name.rpartition(".")
            owner = getattr(module, holder, None) if holder else module
            if (original := getattr(owner, attribute, None)) is None:
                continue  # another version of the library
            known_owner, known = self._wrapped.get((module_name, name), (None, None))
            if known_owner is owner and known is not original:
                continue
            self._wrapped[module_name, name] = owner, original
            if isinstance(original, type):
                wrapper = hook(original)
            elif self._diverts and not holder and _can_divert(original):
                body = self._bodies.setdefault(original, _copy(original))
                _divert(original, wrapper := self._wrap(body, hook))
                if "<locals>" in wrapper.__qualname__:  # or a pickle would hold all of these hooks
                    wrapper.__module__, wrapper.__qualname__ = module_name, name
            else:
                wrapper = self._wrap(original, hook)
            # Whoever has said ``from library import function`` has the original.
            for place in [owner, *list(sys.modules.values() if self._everywhere else ())]:
                if _namespace(place).get(attribute) is original:
                    setattr(place, attribute, wrapper)

    def _wrap(self, original: Any, hook: Hook) -> Any:
        @functools.wraps(original)
        def wrapper(*args: Any, **kwargs: Any) -> Any:
            return hook(original, *args, **kwargs) if self.active else original(*args, **kwargs)

        @functools.wraps(original)
        async def awaited(*args: Any, **kwargs: Any) -> Any:
            return await wrapper(*args, **kwargs)

        return awaited if inspect.iscoroutinefunction(original) else wrapper
