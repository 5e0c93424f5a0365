"""Translate Dask's task objects into expressions.

Pickling them instead would send every key and slot name, make each executor import Dask, and run
``dask.order`` anew inside every fused task.
"""

from collections.abc import Hashable, Mapping
from typing import Any, Final, TypeAlias

from dask._task_spec import (
    Alias,
    DataNode,
    Dict,
    GraphNode,
    List,
    Task,
    TaskRef,
    Tuple,
    _execute_subgraph,
    _identity_cast,
)

from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.blobs import encode_names
from tidegraph.graph.recipes.literals import LiteralPool
from tidegraph.integrations.dask.persisted import refuse_namesakes
from tidegraph.integrations.dask.scan import reads

_CONTAINERS: Final = {List: op.LIST, Tuple: op.TUPLE, Dict: op.DICT}
_CASTS: Final = {list: op.LIST, tuple: op.TUPLE}

_Stored: TypeAlias = tuple[int, list[Any]]  # a routine's reference, and its literals
Scope: TypeAlias = "dict[Hashable, Any] | _Variables"  # gives the expression for a key


class Translator:
    def __init__(self, pool: LiteralPool, objects: Mapping[Hashable, Any]) -> None:
        """``objects`` are the graph's literal nodes, by key."""
        self._objects = objects
        self._pool = pool
        self._literal = pool.literal
        # Subgraphs by id, with what else defines them. Those met twice are stored too.
        self._routines: dict[int, tuple[Hashable, tuple[Any, ...], _Stored | None]] = {}

    def translate(self, node: Any, inlined: Mapping[Hashable, Any]) -> Any:
        scope: dict[Hashable, Any] = {}
        count, keys = 0, reads(node)
        if inlined and len(keys) > 1:
            self._pool.users.offer(inlined[key] for key in keys if key in inlined)
        for key in keys:
            if inlined and key in inlined:
                scope[key] = self._literal(inlined[key])
            else:
                scope[key] = [op.VARIABLE, count]
                count += 1
        return self.task(node, scope)

    def task(self, node: Any, scope: Scope) -> Any:
        given = []
        if (objects := self._objects) and type(scope) is dict:
            given = [(objects[k], e) for k, e in scope.items() if k in objects and type(e) is list]
        return self._pool.call(self.expression, node, scope, given)

    def expression(self, item: Any, scope: Scope) -> Any:
        kind = type(item)
        if kind is TaskRef:
            return scope[item.key]
        if kind is Task:
            return self._call(item, scope)
        if kind is DataNode:
            return self._literal(item.value)
        if kind is Alias:
            return scope[item.target]
        if kind in _CONTAINERS:
            return [_CONTAINERS[kind], *[self.expression(part, scope) for part in item.args]]
        if not isinstance(item, GraphNode | TaskRef):
            return self._literal(item)
        if isinstance(item, TaskRef):
            return scope[item.key]
        if kind.__call__ is Task.__call__:
            return self._call(item, scope)
        # A kind of node that only it knows how to run.
        values = [part for key in reads(item) for part in (self._literal(key), scope[key])]
        return [op.CALL, self._literal(item), [op.DICT, *values]]

    def _call(self, task: Any, scope: Scope) -> list[Any]:
        function, arguments, named = task.func, task.args, task.kwargs
        expression = self.expression
        if function is _execute_subgraph and type(arguments[0]) is dict:
            routine = self._routine(*arguments[:3])
            return [op.ROUTINE, routine, *[expression(part, scope) for part in arguments[3:]]]
        parts = [expression(part, scope) for part in arguments]
        if not named:
            return [op.CALL, self._literal(function), *parts]
        if function is _identity_cast and named["typ"] in _CASTS:
            return [_CASTS[named["typ"]], *parts]
        parts += [expression(part, scope) for part in named.values()]
        return [op.CALL_NAMED, tuple(map(str, named)), self._literal(function), *parts]

    def _routine(self, subgraph: dict[Any, Any], result: Hashable, parameters: Any) -> Any:
        """A blockwise layer's tasks have one subgraph in common; a fused chain has its own."""
        known = self._routines.get(id(subgraph))
        if self._pool.is_one_call:  # its literals are pickled with this task's arguments
            return self._steps(subgraph, result, parameters)
        if known is None or known[0] != result or known[1] != parameters:
            self._routines[id(subgraph)] = result, parameters, None
            return self._steps(subgraph, result, parameters)
        if (stored := known[2]) is None:
            stored = self._pool.routine(lambda: self._steps(subgraph, result, parameters))
            self._routines[id(subgraph)] = result, parameters, stored
        else:
            self._pool.uses(stored[1])
        return stored[0]

    def _steps(self, subgraph: dict[Any, Any], result: Hashable, parameters: Any) -> Any:
        refuse_namesakes(subgraph, subgraph)
        scope = _Variables(parameters)
        steps = []
        pending = list(subgraph)[::-1]
        entered = set()
        while pending:
            key = pending[-1]
            if key not in scope.indexes:
                node = subgraph[key]
                waiting = [name for name in node.dependencies if name not in scope.indexes]
                if waiting:
                    if key in entered:
                        raise ValueError(f"its fused subgraph has a cycle through {key!r}")
                    entered.add(key)
                    pending += waiting
                    continue
                # A literal that Dask has made a step is still an argument of the next.
                steps.append(
                    (self.expression if type(node) is DataNode else self.task)(node, scope)
                )
                scope.indexes[key] = len(parameters) + len(steps) - 1
            pending.pop()
        if not steps or scope.indexes[result] != len(parameters) + len(steps) - 1:
            steps.append(scope[result])
        for use in scope.last_uses.values():
            use[0] = op.TAKE
        return encode_names(list(scope.indexes)[len(parameters) :]), tuple(steps)


class _Variables:
    """A routine's scope. It is consulted in the order of evaluation, so it knows each last use."""

    def __init__(self, parameters: Any) -> None:
        self.indexes = {key: index for index, key in enumerate(parameters)}
        self.last_uses: dict[int, list[int]] = {}

    def __getitem__(self, key: Hashable) -> list[int]:
        index = self.indexes[key]
        use = self.last_uses[index] = [op.VARIABLE, index]
        return use
