"""Pass a generator on as the call that made it, so that its reader is the one to run it.

Running it beforehand would not do: what it yields may be valid only until the next item, it may
depend on what the reader does meanwhile, and it may never end.
"""

import gc
import inspect
import pickle
import types
from typing import Any


class Unstarted:
    """Pickles as the generator that it is given. Copies are independent, so allow one reader."""

    def __init__(self, generator: Any) -> None:
        self._generator = generator

    def __reduce__(self) -> Any:
        generator = self._generator
        # Only the collector can see the function that was called, and so its closure.
        functions = [
            referent
            for referent in gc.get_referents(generator)
            if type(referent) is types.FunctionType and referent.__code__ is generator.gi_code
        ]
        if not functions or inspect.getgeneratorstate(generator) != inspect.GEN_CREATED:
            raise pickle.PicklingError(
                f"the generator {generator.__qualname__} has been started, so it cannot be "
                "passed to another task: return a list"
            )
        code, given = generator.gi_code, inspect.getgeneratorlocals(generator)
        wrappers: dict[int, Unstarted] = {}

        def argument(value: Any) -> Any:
            if type(value) is not types.GeneratorType:
                return value
            return wrappers.setdefault(id(value), Unstarted(value))

        names, count = code.co_varnames, code.co_argcount
        end = count + code.co_kwonlyargcount
        positional = [given[name] for name in names[:count]]
        named = {name: given[name] for name in names[count:end]}
        if code.co_flags & inspect.CO_VARARGS:
            positional += given[names[end]]
            end += 1
        if code.co_flags & inspect.CO_VARKEYWORDS:
            named |= given[names[end]]
        named = {name: argument(value) for name, value in named.items()}
        return _call, (functions[0], list(map(argument, positional)), named)


def _call(function: Any, positional: list[Any], named: dict[str, Any]) -> Any:
    return function(*positional, **named)
