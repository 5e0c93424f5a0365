"""Workers import a test module that pytest has rewritten, since it holds that session's state.

So a function of one goes by value, as a script's does, if it needs a global that is no longer what
the source gives it.
"""

import ast
import contextlib
import functools
import types
import warnings
from pathlib import Path
from typing import Any

from tidegraph.values import unsent


def needs_a_changed_global(function: Any) -> bool:
    """Itself, or through the other functions of its module."""
    named = function.__globals__
    if not type(named.get("__loader__")).__module__.startswith("_pytest."):
        return False
    literals, plain = _as_written(str(named.get("__file__")))
    names = dict.fromkeys(unsent.names_in(function.__code__).used)
    for name in (pending := list(names)):  # which grows
        value = named.get(name)
        is_own = type(value) is types.FunctionType and value.__globals__ is named
        if name in literals and repr(value) != literals[name] and name in named:
            return True
        if name in plain and not (is_own and value.__code__.co_qualname == name):
            return True
        for each in unsent.names_in(value.__code__).used if is_own else ():
            pending += [each] * (each not in names)
            names[each] = None
    return False


@functools.cache
def _as_written(file: str) -> tuple[dict[str, str], set[str]]:
    """The ``repr`` of each global that is given a literal, and the undecorated functions."""
    literals, plain = dict[str, str](), set[str]()
    with contextlib.suppress(OSError, SyntaxError), warnings.catch_warnings(action="ignore"):
        for statement in ast.parse(Path(file).read_bytes()).body:
            match statement:
                case ast.Assign([ast.Name(name)], x) | ast.AnnAssign(ast.Name(name), _, x) if x:
                    literals.pop(name, None)
                    with contextlib.suppress(ValueError, TypeError):
                        literals[name] = repr(ast.literal_eval(x))
                case ast.FunctionDef(name, decorator_list=[]):
                    plain.add(name)
    return literals, plain
