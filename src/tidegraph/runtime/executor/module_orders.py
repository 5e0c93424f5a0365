"""Give what a module makes from a set the script's order, before its import goes on.

Each process has its own order of a set. Afterwards would be too late for what is built from such a
value and cannot be sent, such as a database.
"""

import ast
import collections
import contextlib
import warnings
from collections.abc import Callable, Iterator
from types import CodeType, ModuleType
from typing import Any, Final

_HOOK: Final = "__tidegraph_order__"
_MOST_ITEMS: Final = 1 << 22


@contextlib.contextmanager
def following(
    loader: Any,
    module: ModuleType,
    tree: ast.Module,
    places: dict[str, list[ast.stmt]],
    scripts: Callable[[str], Any],
) -> Iterator[None]:
    """After its ``places``, a global may take the value that ``scripts`` gives."""

    def reorder(name: str) -> None:
        with contextlib.suppress(Exception):  # it is matched again after the import
            own, wanted = _flat(vars(module)[name]), _flat(value := scripts(name))
            is_reordered = own != wanted and collections.Counter(own) == collections.Counter(wanted)
            if is_reordered and "nan" not in own:  # which is not equal to its copy
                vars(module)[name] = value

    def get_code(name: str) -> CodeType:
        del loader.get_code
        body: list[ast.stmt] = []
        for statement in tree.body:
            calls = "\n".join(f"{_HOOK}({x!r})" for x in places if statement in places[x])
            body += statement, *ast.parse(calls).body
        with warnings.catch_warnings(action="ignore"):
            file = loader.get_code(name).co_filename
            return compile(ast.Module(body, []), file, "exec", dont_inherit=True)

    if any(places.values()):
        loader.get_code, vars(module)[_HOOK] = get_code, reorder
    try:
        yield
    finally:
        vars(module).pop(_HOOK, None)


def _flat(value: Any) -> list[str]:
    """All that it holds, in order."""
    items, found = [*value] if type(value) is str else [value], []
    for item in items:  # which grows
        if isinstance(item, dict):
            items += item.items()
        elif isinstance(item, list | tuple | set | frozenset):
            items += item
        elif hasattr(item, "axes") and hasattr(item, "to_numpy"):  # pandas'
            items += *item.axes, item.to_numpy()
        elif getattr(item, "ndim", 0) and hasattr(item, "tolist"):
            items += item.tolist()
        else:
            found.append(repr(item))
        if len(items) > _MOST_ITEMS:
            raise RecursionError("it may hold itself")
    return found
