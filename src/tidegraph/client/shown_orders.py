"""Whether some source may show the order of a set.

It only acquits. A set whose every use is known to be blind to order, such as ``in``, ``len`` or
``sorted``, shows none. Any other use is a doubt, which costs time and never an answer.
"""

import ast
import collections
import functools
import warnings
from collections.abc import Iterable, Iterator
from typing import Any, Final

MAKERS: Final = frozenset({"set", "frozenset"})
VIEWS: Final = frozenset({"keys", "items"})  # of a mapping, from which an operator makes a set
OPERATORS: Final = ast.BitOr, ast.BitAnd, ast.BitXor, ast.Sub
DERIVING: Final = frozenset({"union", "intersection", "difference", "symmetric_difference", "copy"})

_FUNCTIONS: Final = ast.FunctionDef, ast.AsyncFunctionDef
_BLIND: Final = MAKERS | {"len", "bool", "sorted", "min", "max", "any", "all", "isinstance"}
_BLIND_METHODS: Final = frozenset(
    {"add", "discard", "remove", "clear", "issubset", "issuperset", "isdisjoint"}
    | {"update", "intersection_update", "difference_update", "symmetric_difference_update"}
)


class Text:
    """The source of a module, a script or a notebook's cell. It is parsed only if need be."""

    def __init__(self, name: str, text: str, *, may_make_sets: bool = True) -> None:
        self.name, self.text, self._may_make_sets = name, text, may_make_sets

    @functools.cached_property
    def parents(self) -> dict[Any, Any]:
        """Of every node, but for annotations. Raises what ``ast.parse`` does."""
        with warnings.catch_warnings(action="ignore"):  # running it has shown them
            nodes, parents = list[Any]([ast.parse(self.text)]), {}
        for node in nodes:  # which grows
            notes = getattr(node, "annotation", None), getattr(node, "returns", None)
            for child in ast.iter_child_nodes(node):
                if child not in notes and not isinstance(child, ast.expr_context):
                    parents[child] = node
                    nodes.append(child)
        return parents

    @functools.cached_property
    def mentions(self) -> dict[str, list[Any]]:
        """By name: the nodes that may stand for the value of such a variable or attribute."""
        found = collections.defaultdict[str, list[Any]](list)
        for node in self.parents:
            match node:
                case (
                    ast.Name(name, ast.Load())
                    | ast.Attribute(_, name, ast.Load())
                    | ast.Call(ast.Name("getattr"), [_, ast.Constant(str(name)), *_])
                    | ast.alias(name, str())
                ):
                    found[name].append(node)
                case ast.AugAssign(ast.Name(name) | ast.Attribute(_, name)):
                    found[name].append(node.target)
        return dict(found)

    @functools.cached_property
    def sets(self) -> list[Any]:
        """The expressions that make one, and each mention of the classes."""
        nodes = self.parents.items() if self._may_make_sets else ()
        return [node for node, parent in nodes if _is_a_set(node, parent)]

    def above(self, node: Any) -> Iterator[Any]:
        while node := self.parents.get(node):
            yield node


_Places = list[tuple[Text, Any]]


def first_doubt(texts: list[Text], held: Iterable[str] = ()) -> str:
    """A line that may show an order, if any. ``held`` are the names of globals that are sets."""
    met = [(text, node) for text in texts for node in text.sets]
    met += (x for name in sorted(held) for x in _mentions(texts, name))
    known, receivers = {node for _, node in met}, _Places()
    for text, node in met:  # which grows
        match text.parents[node]:
            case ast.Call(ast.Attribute(receiver, name) as method) if (
                name in _BLIND_METHODS | DERIVING and method is not node
            ):
                receivers.append((text, receiver))  # which is blind too, if it is a set
                continue
        if (later := _passed_to(texts, text, node)) is None:
            return f"{text.name}, line {node.lineno}"
        met += (x for x in later if x[1] not in known)
        known.update(x for _, x in later)
    return next((f"{text.name}, line {x.lineno}" for text, x in receivers if x not in known), "")


def _is_a_set(node: ast.AST, parent: ast.AST) -> bool:
    match node:
        case ast.Set(members):
            return not all(type(getattr(x, "value", None)) is int for x in members)
        case ast.Name(name) | ast.Attribute(ast.Name("builtins"), name):
            return name in MAKERS
        case ast.Call(ast.Attribute(_, name)) if name in VIEWS:
            return type(parent) is ast.Assign or isinstance(getattr(parent, "op", 0), OPERATORS)
    return isinstance(node, ast.SetComp)


def _passed_to(texts: list[Text], text: Text, node: Any) -> _Places | None:
    """The expressions that may get this one's order, unless something else may get it too."""
    parent = text.parents[node]
    outer = text.parents.get(parent)
    if any(isinstance(x, ast.Raise) for x in text.above(node)):
        return []
    match parent:
        case ast.Compare() | ast.Expr() | ast.If() | ast.While() | ast.Assert():
            return []
        case ast.UnaryOp(ast.Not()):
            return []
        case ast.BoolOp() | ast.IfExp():
            return [] if getattr(parent, "test", None) is node else [(text, parent)]
        case ast.BinOp(_, operator) if isinstance(operator, OPERATORS):
            return [(text, parent)]
        case ast.Call(inner) | ast.Subscript(inner) if inner is node:  # which is the class
            return [(text, parent)]
        case ast.Call(ast.Name(name), _, keywords) if name in _BLIND:
            return [] if all(x.arg in ("reverse", "default") for x in keywords) else None
        case ast.Attribute(_, name) if getattr(outer, "func", None) is parent:
            return [(text, outer)] if name in DERIVING else [] if name in _BLIND_METHODS else None
        case ast.comprehension(target, source) if source is node and _may_act(outer, target, node):
            return None
        case ast.comprehension(_, source) if source is not node or type(outer) is ast.SetComp:
            return []
        case ast.comprehension() if type(text.parents[outer]) is ast.Call:
            return [(text, outer)]  # not if it is compared or dropped, unlike a set
        case ast.Assign(targets):
            return _reads(texts, text, targets)
        case ast.AnnAssign(target):
            return _reads(texts, text, [target])
        case ast.AugAssign(target, operator) if isinstance(operator, OPERATORS):
            return _reads(texts, text, [target])
        case ast.NamedExpr(target):
            return [(text, parent), *(_reads(texts, text, [target]) or ())]
        case ast.Tuple(items):
            match outer:
                case ast.Call(ast.Name("isinstance")):
                    return []
                case ast.Assign([ast.Tuple(targets)]) if ast.Starred not in map(
                    type, items + targets
                ):
                    return _reads(texts, text, targets[items.index(node) :][:1])
    return None


def _may_act(loop: Any, member: ast.expr, source: ast.AST) -> bool:
    """A call for each member may count or draw, unless it is a method of that member."""
    inside = set(ast.walk(loop)).difference(ast.walk(source))
    receivers = (getattr(x.func, "value", x) for x in inside if isinstance(x, ast.Call))
    acts = any(getattr(x, "id", 0) != getattr(member, "id", 1) for x in receivers)
    return acts or ast.NamedExpr in map(type, inside)


def _reads(texts: list[Text], text: Text, targets: list[Any]) -> _Places | None:
    """Of what is assigned. An attribute or a global goes by its name alone, in any source."""
    found = _Places()
    for target in targets:
        if isinstance(target, ast.Attribute):
            found += _mentions(texts, target.attr)
        elif not isinstance(target, ast.Name):
            return None
        elif function := _home_of(text, target):
            named = (x for x in text.mentions.get(target.id, ()) if type(x) is ast.Name)
            found += ((text, x) for x in named if function in text.above(x))
        else:
            found += _mentions(texts, target.id)
    return found


def _home_of(text: Text, variable: ast.Name) -> ast.AST | None:
    """The function of which it is a local, if it is one."""
    scopes = (x for x in text.above(variable) if isinstance(x, (*_FUNCTIONS, ast.ClassDef)))
    if not isinstance(scope := next(scopes, None), _FUNCTIONS):
        return None
    shared = (x.names for x in ast.walk(scope) if isinstance(x, ast.Global | ast.Nonlocal))
    return None if any(variable.id in x for x in shared) else scope


def _mentions(texts: list[Text], name: str) -> _Places:
    return [(x, y) for x in texts if name in x.text for y in x.mentions.get(name, ())]
