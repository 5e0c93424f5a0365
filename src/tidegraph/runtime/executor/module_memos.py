"""Find, in a module's source, what its functions fill in when they first need it.

Such a value may differ from the script's without harm, since each process fills in its own.
"""

import ast
from collections.abc import Iterator
from typing import Any

from tidegraph.graph.recipes.module_values import is_whole


class Memos:
    def __init__(self) -> None:
        self._groups: set[frozenset[str]] = set()  # names that one function fills in together
        self._flags: set[str] = set()  # globals that say that this process has done something

    def read(self, tree: ast.AST) -> None:
        for function in ast.walk(tree):
            if isinstance(function, ast.FunctionDef) and not function.name.endswith("init__"):
                self._read_function(function)

    def among(self, described: dict[str, Any]) -> set[str]:
        """The names to leave alone. To bring half of a group would make it look filled in."""
        left = self._flags & described.keys()
        for group in self._groups:
            if not all(is_whole(described.get(name)) for name in group):
                left |= group
        return left

    def _read_function(self, function: ast.FunctionDef) -> None:
        nodes = list(ast.walk(function))
        declared = {name for x in nodes if isinstance(x, ast.Global) for name in x.names}
        tested = {_name_in(x) for node in nodes for test in _tests(node) for x in ast.walk(test)}
        stored = {
            _name_in(x)
            for x in nodes
            if isinstance(getattr(x, "ctx", None), ast.Store)
            and (not isinstance(x, ast.Name) or x.id in declared)
        } - {""}
        if stored & tested:
            self._groups.add(frozenset(stored))
        if "cached_property" in map(_name_in, function.decorator_list):
            self._groups.add(frozenset([function.name]))
        for x in nodes:
            if isinstance(x, ast.Assign) and getattr(x.value, "value", None) is True:
                self._flags |= set(map(_name_in, x.targets)) & tested & declared


def _tests(node: ast.AST) -> Iterator[ast.AST]:
    """The parts of it that ask whether something is there."""
    if isinstance(node, ast.If | ast.IfExp):
        yield node.test
    elif isinstance(node, ast.BoolOp):
        yield node.values[0]
    elif isinstance(node, ast.Try):
        yield getattr(node.body[0], "value", None) or node.body[0]
    elif isinstance(node, ast.Attribute) and node.attr == "get":
        yield node.value


def _name_in(node: ast.AST) -> str:
    while isinstance(node, ast.Subscript):
        node = node.value
    return str(getattr(node, "id", "") or getattr(node, "attr", ""))
