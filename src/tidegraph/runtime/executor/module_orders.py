"""Give what a module makes from a set the script's order, before its import goes on.

Each process has its own order of a set. Afterwards would be too late for what is built from such a
value and cannot be sent, such as a database. What its functions make later follows: see
``lent_orders``.
"""

import ast
import collections
import contextlib
import re
import warnings
from collections.abc import Callable, Iterator
from types import CodeType, ModuleType
from typing import Any, Final

from tidegraph.graph.recipes.imports import Packed
from tidegraph.graph.recipes.module_sources import Source, Trace, makes_a_set, name_in
from tidegraph.runtime.executor import lent_orders

_HOOK: Final = "__tidegraph_order__"
_MOST_ITEMS: Final = 1 << 22
_FOLLOW: Final = f"__import__({lent_orders.__name__!r}, fromlist=['follow']).follow"
_OPERATORS: Final = ast.BitOr, ast.BitAnd, ast.BitXor, ast.Sub
_METHODS: Final = frozenset(
    {"union", "intersection", "difference", "symmetric_difference", "copy", "deepcopy"}
)


@contextlib.contextmanager
def following(
    loader: Any,
    module: ModuleType,
    source: Source,
    states: dict[str, Packed],
    places: dict[str, list[ast.stmt]],
    scripts: Callable[[str], Any],
) -> Iterator[None]:
    """After its ``places``, a global may take the value that ``scripts`` gives."""

    def reorder(name: str) -> None:
        with contextlib.suppress(Exception):  # it is matched again after the import
            lends, value = name in states[source.module].lenders, scripts(name)
            own, wanted = _flat(vars(module)[name], lends), _flat(value, lends)
            is_reordered = own != wanted and collections.Counter(own) == collections.Counter(wanted)
            if is_reordered and "nan" not in own:  # which is not equal to its copy
                replaced, vars(module)[name] = vars(module)[name], value
                _note_orders(replaced, value)

    def get_code(name: str) -> CodeType:
        del loader.get_code
        body: list[ast.stmt] = []
        with warnings.catch_warnings(action="ignore"):
            copies = ast.parse(source.text).body
        for statement, own in zip(source.tree.body, copies, strict=True):
            calls = "\n".join(f"{_HOOK}({x!r})" for x in places if statement in places[x])
            body += (
                _Following(bearing, sets, statement in behind).visit(own),
                *ast.parse(calls).body,
            )
        with warnings.catch_warnings(action="ignore"):
            file = loader.get_code(name).co_filename
            return compile(ast.Module(body, []), file, "exec", dont_inherit=True)

    behind, bearing = _bearing_on_orders(source, states)
    sets = set[str]().union(*(x.lenders for x in states.values()))
    if behind or any(x.encode() in source.text for x in bearing):
        loader.get_code, vars(module)[_HOOK] = get_code, reorder
    try:
        yield
    finally:
        vars(module).pop(_HOOK, None)


def _bearing_on_orders(source: Source, states: dict[str, Packed]) -> tuple[set[ast.stmt], set[str]]:
    """This module's statements that a lent order rests on, and the names of such globals."""
    own, trace = states[source.module], Trace([source])
    behind = {
        statement
        for start in own.lenders.union(own.ordered)
        for _, name in trace.behind((source, start), for_order=True)
        for statement in source.statements.get(name, ())
    }
    used = set[str]().union(*(x for each in behind for x in source.mentions(each, True)[:2]))
    bearing = set(own.ordered)
    for packed in states.values():
        found = ((name, packed.described[name]) for name in used & packed.described.keys())
        bearing |= packed.lenders | {name for name, x in found if _is_analysts(x)}
    return behind, bearing


def _is_analysts(described: Any) -> bool:
    """Unlike a number, a library or its function."""
    return type(described) is str or (type(described) is tuple and len(described) > 2)


class _Following(ast.NodeTransformer):
    """Other sets are left alone, since numba could not compile the call that this adds."""

    def __init__(self, bearing: set[str], sets: set[str], takes_all: bool) -> None:
        self._bearing, self._sets, self._takes_all = bearing, sets, takes_all

    def visit(self, node: ast.AST) -> Any:
        if isinstance(node, ast.Compare | ast.arg):  # no order shows there
            return node
        if any(
            re.search("jit|vectorize", ast.unparse(x)) for x in getattr(node, "decorator_list", ())
        ):
            return node
        is_wanted = self._is_wanted(node)
        with contextlib.suppress(RecursionError):  # as in a generated formula
            self.generic_visit(node)
        if not (is_wanted and isinstance(node, ast.expr)):
            return node
        call = ast.Call(ast.parse(_FOLLOW, mode="eval").body, [], [])
        for part in ast.walk(call):
            ast.copy_location(part, node)
        call.args.append(node)
        return call

    def _is_wanted(self, node: ast.AST) -> bool:
        is_operation = (isinstance(node, ast.BinOp) and isinstance(node.op, _OPERATORS)) or (
            isinstance(node, ast.Call) and name_in(node.func) in _METHODS
        )
        if not (is_operation or makes_a_set(node)):
            return False
        names = set(map(name_in, ast.walk(node)))
        if any(map(makes_a_set, ast.walk(node))):
            return self._takes_all or bool(names & self._bearing)
        return bool(names & self._sets)


def _note_orders(own: Any, scripts: Any) -> None:
    pairs = [(own, scripts)]
    for first, second in pairs:  # which grows
        if isinstance(first, dict):
            pairs += ((x, second[key]) for key, x in first.items() if key in second)
        elif not (isinstance(first, list | tuple | set | frozenset) or hasattr(first, "ndim")):
            continue
        with contextlib.suppress(TypeError):  # its items are no members of a set
            is_distinct = len(members := set(first)) == len(first)
            if is_distinct and members == set(second) and list(first) != list(second):
                lent_orders.note(second)


def _flat(value: Any, lends: bool) -> list[str]:
    """All that it holds, in order. That of its sets counts only if it ``lends``."""
    items, found = [*value] if type(value) is str else [value], []
    for item in items:  # which grows
        if isinstance(item, dict):
            items += item.items()
        elif isinstance(item, set | frozenset) and not lends:
            items += sorted(item, key=repr)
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
