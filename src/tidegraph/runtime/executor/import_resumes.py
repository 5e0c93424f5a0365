"""Go on with a repeated import that has tripped over what the script's import made.

A module may refuse to reuse its output folder, which is there by now. The script got past that
statement, so it is left out if it does nothing but test, make a folder or a mark, and complain.
"""

import ast
import traceback
from types import ModuleType
from typing import Any, Final

from tidegraph.graph.recipes.module_sources import name_in

_OF_PATHS: Final = frozenset(
    {"exists", "isdir", "isfile", "is_dir", "is_file", "mkdir", "makedirs", "touch"}
)
_HARMLESS: Final = _OF_PATHS | {"exit", "print", "join", "format", "str", "Path", "SystemExit"}


def execute(loader: Any, module: ModuleType, tree: ast.Module | None) -> None:
    """Without its tree, nothing is left out."""
    rest, body = None, tree.body if tree else []
    while True:
        try:
            loader.exec_module(module) if rest is None else exec(rest, vars(module))
            return
        except (Exception, SystemExit) as error:
            steps = traceback.walk_tb(error.__traceback__)
            own = ((x.f_code.co_filename, n) for x, n in steps if x.f_globals is vars(module))
            file, line = next(own, ("", 0))
            failed = [x for x in body if x.lineno <= line <= (x.end_lineno or 0)]
            is_other = isinstance(error, OSError) and not isinstance(error, FileExistsError)
            if is_other or not (failed and all(map(_is_a_guard, failed))):
                raise
        later = [x for x in body if x.lineno > line or getattr(x, "module", "") == "__future__"]
        rest = compile(ast.Module(later, []), file, "exec", dont_inherit=True)


def _is_a_guard(statement: ast.stmt) -> bool:
    nodes = list(ast.walk(statement))
    plain = ast.If, ast.Expr, ast.Raise, ast.Assert
    if any(isinstance(x, ast.stmt | ast.NamedExpr) and not isinstance(x, plain) for x in nodes):
        return False
    calls = {str(name_in(x.func)) for x in nodes if isinstance(x, ast.Call)}
    return bool(calls & _OF_PATHS) and all(x in _HARMLESS or x.endswith("Error") for x in calls)
