"""Find the orders that sets have lent to a module's lists, and have tasks' sets follow them.

This is for members that hash by their address: see ``values.lent_orders``. For text, see
``hash_secrets``. Any order is right for a set, so one that is followed needlessly changes no answer
that the script could rely on.
"""

import ast
import bisect
import contextlib
import datetime
import dis
import enum
import functools
import linecache
import numbers
import pathlib
import re
import warnings
from collections.abc import Iterable, Iterator
from types import CodeType
from typing import Any, Final

from tidegraph.client.shown_orders import DERIVING, MAKERS, OPERATORS
from tidegraph.values import lent_orders, unsent

Order = tuple[Any, ...]

_LONGEST: Final = 100_000
_MOST_ORDERS: Final = 2000  # of one part
_SORTED_SHARE: Final = 0.5  # of a set's members, at least, are in the order of their hashes
_FOLLOW: Final = f"__import__({lent_orders.__name__!r}, fromlist=['follow']).follow"
_METHODS: Final = DERIVING | {"deepcopy"}
_BY_VALUE: Final = str, bytes, numbers.Number, pathlib.PurePath, datetime.date, enum.Enum


def makes_a_set(code: CodeType, sets: frozenset[str] = frozenset()) -> bool:
    """Or may derive one from a global among ``sets``."""
    is_named = not (MAKERS.isdisjoint(code.co_names) and sets.isdisjoint(code.co_names))
    return is_named or dis.opmap["BUILD_SET"] in code.co_code[::2]


def candidates(objects: Iterable[Any]) -> Iterator[tuple[Order, bool]]:
    """The orders among these of things that may hash by address, and whether each is a set's."""
    found = (x for x in map(_order_of, objects) if x is not None)
    return (x for _, x in zip(range(_MOST_ORDERS), found, strict=False))


def _order_of(obj: Any) -> tuple[Order, bool] | None:
    kind = type(obj)
    if kind.__name__ in ("ndarray", "Index", "Series") and kind.__module__[:5] in (
        "numpy",
        "panda",
    ):
        if obj.ndim != 1 or obj.dtype.kind != "O" or len(obj) > _LONGEST:
            return None
        obj = obj.tolist()
    elif not any(kind is x for x in (list, tuple, dict, set, frozenset)):
        return None
    if not 2 <= len(obj) <= _LONGEST or all(map(_hashes_by_value, obj)):
        return None
    with contextlib.suppress(Exception):  # its items cannot be members
        if len(set(order := tuple(obj))) == len(order):
            return order, issubclass(kind, set | frozenset)
    return None


def _hashes_by_value(member: Any) -> bool:
    if type(member) is tuple or type(member) is frozenset:
        return all(map(_hashes_by_value, member))
    return issubclass(type(member), _BY_VALUE)


def lent(found: Iterable[tuple[str, Order, bool]]) -> Iterator[tuple[str, Order]]:
    """Of ``candidates``, each with its module: one for each group of members, if a set had it."""
    groups: dict[frozenset[Any], list[tuple[str, Order, bool]]] = {}
    for each in found:
        groups.setdefault(frozenset(each[1]), []).append(each)
    for group in groups.values():
        orders = {order for _, order, _ in group}
        made = {again for order in orders if (again := tuple(set(order))) != order}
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


def following(code: CodeType, sets: frozenset[str], edited: str = "") -> CodeType:
    """With each set that it makes given to ``follow``, if its source is still as it was compiled.

    ``sets`` are the names of globals that are sets. If the source is not, and is that of a module
    which was ``edited``, the code only raises.
    """
    if not any(makes_a_set(x, sets) for x in unsent.codes_in(code)):
        return code
    source = "".join(linecache.getlines(code.co_filename))
    found = _recompiled(source, code.co_filename, sets).get(code)
    return found or (_refusing(code, edited) if edited else code)


@functools.lru_cache(256)
def _refusing(code: CodeType, module: str) -> CodeType:
    reason = (
        f"{module}.{code.co_qualname} makes a set, which may need your script's order, but its "
        f"file has been edited since it was imported. Call importlib.reload({module})"
    )
    refusal = f"__import__({unsent.__name__!r}, fromlist=['_']).refuse_run({reason!r})"
    free = ", ".join(code.co_freevars)  # a function's new code must have as many
    text = f"lambda {free}: lambda *_a, **_k: [{refusal}, {free}]"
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
        return dict(zip(old, new, strict=True))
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
        if isinstance(node, ast.Call) and _name_in(node.func) in MAKERS:
            return True
        is_operation = (isinstance(node, ast.BinOp) and isinstance(node.op, OPERATORS)) or (
            isinstance(node, ast.Call) and _name_in(node.func) in _METHODS
        )
        return is_operation and any(
            isinstance(x, ast.Set | ast.SetComp) or _name_in(x) in MAKERS | self._sets
            for x in ast.walk(node)
        )


def _name_in(node: ast.AST) -> str:
    return str(getattr(node, "id", None) or getattr(node, "attr", ""))
