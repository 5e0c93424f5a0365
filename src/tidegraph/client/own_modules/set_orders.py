"""Find the orders that sets have lent to a module's lists, and have tasks' sets follow them.

Each process orders a set of text by its own hashes: see ``values.lent_orders``. Any order is right
for a set, so one that is followed needlessly changes no answer that the script could rely on.
"""

import ast
import bisect
import contextlib
import dis
import functools
import linecache
import numbers
import operator
import os
import re
import sys
import warnings
from collections.abc import Iterable, Iterator
from inspect import CO_GENERATOR
from types import CodeType
from typing import Any, Final

from tidegraph.values import lent_orders, unsent

Order = tuple[Any, ...]

_LONGEST: Final = 100_000
_MOST_ORDERS: Final = 2000  # of one part
_SORTED_SHARE: Final = 0.5  # of a set's members, at least, are in the order of their hashes
_FOLLOW: Final = f"__import__({lent_orders.__name__!r}, fromlist=['follow']).follow"
_MAKERS: Final = frozenset({"set", "frozenset"})
_OPERATORS: Final = ast.BitOr, ast.BitAnd, ast.BitXor, ast.Sub
_METHODS: Final = frozenset(
    {"union", "intersection", "difference", "symmetric_difference", "copy", "deepcopy"}
)

_versions: Final[dict[str, dict[str, None]]] = {}  # of each file's text


def hashes_as_tasks_do() -> bool:
    return not sys.flags.hash_randomization


def makes_a_set(code: CodeType, sets: frozenset[str] = frozenset()) -> bool:
    """Or may derive one from a global among ``sets``."""
    is_named = not (_MAKERS.isdisjoint(code.co_names) and sets.isdisjoint(code.co_names))
    return is_named or dis.opmap["BUILD_SET"] in code.co_code[::2]


def candidates(objects: Iterable[Any]) -> Iterator[tuple[Order, bool]]:
    """The orders among these of distinct things other than numbers, and whether each is a set's."""
    found = (x for x in map(_order_of, objects) if x is not None)
    return (x for _, x in zip(range(_MOST_ORDERS), found, strict=False))


def _order_of(obj: Any) -> tuple[Order, bool] | None:
    kind = type(obj)
    if kind.__name__ in ("ndarray", "Index", "Series") and kind.__module__[:5] in (
        "numpy",
        "panda",
    ):
        if obj.ndim != 1 or obj.dtype.kind not in "OUST" or len(obj) > _LONGEST:
            return None
        obj = obj.tolist()
    elif not any(kind is x for x in (list, tuple, dict, set, frozenset)):
        return None
    if not 2 <= len(obj) <= _LONGEST or issubclass(type(next(iter(obj))), numbers.Number):
        return None
    with contextlib.suppress(Exception):  # its items cannot be members
        if len(set(order := tuple(obj))) == len(order):
            return order, issubclass(kind, set | frozenset)
    return None


def lent(found: Iterable[tuple[str, Order, bool]]) -> Iterator[tuple[str, Order]]:
    """Of ``candidates``, each with its module: one for each group of members, if a set had it."""
    groups: dict[frozenset[Any], list[tuple[str, Order, bool]]] = {}
    for each in found:
        groups.setdefault(frozenset(each[1]), []).append(each)
    for group in groups.values():
        orders = {order for _, order, _ in group}
        pairs = ((order, tuple(set(order))) for order in orders)
        made = {again for order, again in pairs if any(map(operator.is_not, order, again))}
        marks = [
            (is_set, x in made, _sorted_share(x), at) for at, (_, x, is_set) in enumerate(group)
        ]
        is_set, is_made, share, at = max(marks)
        if is_set or is_made or share >= _SORTED_SHARE or len(group[at][1]) < 20:
            yield group[at][:2]


def _sorted_share(order: Order) -> float:
    """The longest run through it in which the hashes rise, in a table of any likely size."""
    hashes, best = list(map(hash, order[:1000])), 0
    for spare in range(4):
        mask, ends = (max(4, 1 << len(order).bit_length()) << spare) - 1, list[int]()
        for slot in (x & mask for x in hashes):
            ends[(at := bisect.bisect(ends, slot)) : at + 1] = [slot]
        best = max(best, len(ends))
    return best / len(hashes)


def following(code: CodeType, sets: frozenset[str], module: dict[str, Any]) -> CodeType:
    """With each set that it makes given to ``follow``, if its source can still be had.

    ``sets`` are the names of globals that are sets. If it has been edited in the file of the module
    that has these globals, the code only raises.
    """
    codes = unsent.codes_in(code)
    has_been = any(lent_orders.__name__ in x.co_consts for x in codes)  # a task returned it
    if has_been or not any(makes_a_set(x, sets) for x in codes):
        return code
    for source in _versions_of(code.co_filename):
        found = _recompiled(source, code.co_filename, sets)
        if again := found.get(code) or found.get(_unplaced(code)):
            return again
    is_edited = module.get("__file__") == code.co_filename and _is_edited(code.co_filename)
    return _refusing(code, module["__name__"]) if is_edited else code


def _is_edited(file: str) -> bool:
    """Code may also differ from its file because a decorator or ``%autoreload`` compiled it."""
    import psutil

    if "IPython.extensions.autoreload" not in sys.modules:
        with contextlib.suppress(OSError):
            return bool(os.path.getmtime(file) > psutil.Process().create_time())
    return False


def _versions_of(file: str) -> Iterator[str]:
    """Those that have been seen, the newest first, and then the file as it is now."""
    seen = _versions.setdefault(file, {"".join(linecache.getlines(file)): None})
    yield from reversed(list(seen))
    linecache.checkcache(file)
    seen[now := "".join(linecache.getlines(file))] = None
    yield now


def _unplaced(code: CodeType) -> CodeType:
    """An edit elsewhere in its file only moves it."""
    constants = tuple(_unplaced(x) if type(x) is CodeType else x for x in code.co_consts)
    return code.replace(co_firstlineno=1, co_linetable=b"", co_consts=constants)


def _refusing(code: CodeType, module: str) -> CodeType:
    reason = (
        f"{module}.{code.co_qualname} uses a set, which may need your script's order, but it has "
        f"been edited since it was imported. Call importlib.reload({module})"
    )
    refusal = f"__import__({unsent.__name__!r}, fromlist=['_']).refuse_run({reason!r})"
    # A function's new code must have as many free variables, and be of the same kind.
    free, kind = ", ".join(code.co_freevars), "(yield)," * bool(code.co_flags & CO_GENERATOR)
    text = f"lambda {free}: lambda *_a, **_k: [{refusal}, {kind} {free}]"
    return unsent.codes_in(compile(text, "<refused>", "eval"))[2]


@functools.lru_cache(256)
def _recompiled(source: str, file: str, sets: frozenset[str]) -> dict[CodeType, CodeType]:
    try:
        with warnings.catch_warnings(action="ignore"):  # the import has shown them
            old = unsent.codes_in(
                compile(tree := ast.parse(source), file, "exec", dont_inherit=True)
            )
            lines = sorted(x.co_firstlineno for x in old[1:] if makes_a_set(x, sets))
            for node in tree.body:
                if lines and lines[0] <= (node.end_lineno or 0):
                    _Following(sets).visit(node)
                    lines = lines[bisect.bisect(lines, node.end_lineno or 0) :]
            new = unsent.codes_in(compile(tree, file, "exec", dont_inherit=True))
        pairs = dict(zip(old, new, strict=True))
        return {_unplaced(x): y for x, y in pairs.items()} | pairs
    except (SyntaxError, ValueError, RecursionError):
        return {}


class _Following(ast.NodeTransformer):
    def __init__(self, sets: frozenset[str]) -> None:
        self._sets = sets

    def visit(self, node: ast.AST) -> Any:
        decorators = " ".join(map(ast.unparse, getattr(node, "decorator_list", ())))
        if isinstance(node, ast.arg) or re.search("jit|vectorize|overload", decorators):
            return node  # numba could not compile the call
        if isinstance(node, ast.Compare):  # no order shows in a set that is only searched
            node.left = self.visit(node.left)
            node.comparators = [
                x if type(x) is ast.Set else self.visit(x) for x in node.comparators
            ]
            return node
        is_wanted = self._makes_a_set(node)
        self.generic_visit(node)
        if not (is_wanted and isinstance(node, ast.expr)):
            return node
        call = ast.Call(ast.parse(_FOLLOW, mode="eval").body, [], [])
        for part in ast.walk(call):
            ast.copy_location(part, node)
        call.args.append(node)
        return call

    def _makes_a_set(self, node: ast.AST) -> bool:
        if isinstance(node, ast.Set | ast.SetComp):
            return True
        if isinstance(node, ast.Call) and _name_in(node.func) in _MAKERS:
            return True
        is_operation = (isinstance(node, ast.BinOp) and isinstance(node.op, _OPERATORS)) or (
            isinstance(node, ast.Call) and _name_in(node.func) in _METHODS
        )
        return is_operation and any(
            isinstance(x, ast.Set | ast.SetComp) or _name_in(x) in _MAKERS | self._sets
            for x in ast.walk(node)
        )


def _name_in(node: ast.AST) -> str:
    return str(getattr(node, "id", None) or getattr(node, "attr", ""))
