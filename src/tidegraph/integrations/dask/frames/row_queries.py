"""Tell whether the text of a ``query`` or an ``eval`` works out each row from that row alone."""

import ast
from typing import Any, Final

from pandas.core.computation.expr import _preparse
from pandas.core.computation.ops import LOCAL_TAG, MATHOPS

_OPERATIONS: Final = (
    *(ast.Module, ast.Expr, ast.Assign, ast.Name, ast.Constant, ast.List, ast.Tuple, ast.keyword),
    *(ast.BinOp, ast.BoolOp, ast.UnaryOp, ast.boolop, ast.unaryop, ast.cmpop, ast.expr_context),
)
_ACCESSORS: Final = "str", "dt"
_METHODS: Final = "abs between clip fillna isna isnull notna notnull round"
_OF_TEXT: Final = "contains endswith fullmatch len lower match startswith strip upper"
_OF_TIMES: Final = "date day dayofweek dayofyear hour minute month quarter second weekday year"
_ATTRIBUTES: Final = frozenset(f"{_METHODS} isin".split()).union(_ACCESSORS)
_OF_ACCESSORS: Final = frozenset(f"{_OF_TEXT} {_OF_TIMES}".split())


def names_in_rows(text: str) -> set[str] | None:
    """The names that it reads, or ``None`` if it has any form that is not listed here."""
    try:
        lines = [_preparse(line.strip()) for line in text.splitlines() if line.strip()]
        nodes = list(ast.walk(ast.parse("\n".join(lines))))
    except (SyntaxError, ValueError):
        return None
    if not all(map(_keeps_to_its_row, nodes)):
        return None
    names = (x.id for x in nodes if isinstance(x, ast.Name) and isinstance(x.ctx, ast.Load))
    return set(names).difference(MATHOPS)


def _keeps_to_its_row(node: Any) -> bool:
    match node:
        case ast.Compare(ops=ops, comparators=others):
            sought = (
                x for op, x in zip(ops, others, strict=True) if isinstance(op, ast.In | ast.NotIn)
            )
            return all(map(_has_no_column, sought))
        case ast.Call(func=ast.Attribute(attr="isin")):
            return all(map(_has_no_column, [*node.args, *node.keywords]))
        case ast.Call(func=ast.Name(id=name)):
            return name in MATHOPS
        case ast.Call(func=function):
            return isinstance(function, ast.Attribute)
        case ast.Attribute(value=ast.Attribute(attr="str" | "dt"), attr=name):
            return name in _OF_ACCESSORS
        case ast.Attribute(attr=name):
            return name in _ATTRIBUTES
        case ast.operator():
            return not isinstance(node, ast.MatMult)
    return isinstance(node, _OPERATIONS)


def _has_no_column(node: Any) -> bool:
    return all(x.id.startswith(LOCAL_TAG) for x in ast.walk(node) if isinstance(x, ast.Name))
