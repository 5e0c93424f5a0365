"""Translate many like tasks at once, an argument at a time, into what ``translate`` would give.

A layer's tasks mostly differ in numbers and keys alone, so loops in C can do the work. Nothing is
pickled here, and no rule about literals is applied: a task that needs either is left to
``translate``, in its turn.
"""

from collections.abc import Callable, Hashable, Mapping, Sequence, Set
from itertools import repeat
from operator import attrgetter, is_
from typing import Any, Final

from dask._task_spec import (
    Alias,
    DataNode,
    GraphNode,
    List,
    Task,
    TaskRef,
    Tuple,
    _execute_subgraph,
    _identity_cast,
)

from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.literals import EXACT, SHORT_SEQUENCE, UNSETTLED, LiteralPool
from tidegraph.integrations.dask.scan import reads

Column = Sequence[Any]

_MOST_PARTS: Final = 64  # a task's arguments or inputs
_OPERATIONS: Final[dict[Any, int]] = {
    List: op.LIST,
    Tuple: op.TUPLE,
    list: op.LIST,
    tuple: op.TUPLE,
}


class Columns:
    """For one batch. An expression that could not be made has ``UNSETTLED`` somewhere in it."""

    def __init__(
        self, pool: LiteralPool, inlined: Mapping[Hashable, Any], objects: Set[Hashable]
    ) -> None:
        """``objects`` are the keys of the literal objects that are not inlined."""
        self._pool = pool
        self._inlined = inlined
        self._objects = objects
        self._shared: list[Any] = []  # each column's distinct objects

    def tasks(self, tasks: Column) -> Column:
        needs = _each("dependencies", tasks)
        if max(map(len, needs)) > _MOST_PARTS:
            return [UNSETTLED] * len(tasks)
        inlined = self._inlined
        inputs = [list(keys.difference(inlined)) for keys in needs]
        if max(map(len, inputs)) > 1:
            inputs = [[key for key in reads(task) if key not in inlined] for task in tasks]
        try:
            found = self._items(tasks, inputs)
        except RecursionError:
            return [UNSETTLED] * len(tasks)
        if changeable := self._pool.changeable(self._shared):
            if self._pool.linked(changeable):
                return [UNSETTLED] * len(tasks)
            apart = map(self._objects.isdisjoint, needs)
            return [x if is_apart else UNSETTLED for x, is_apart in zip(found, apart, strict=True)]
        return found

    def _items(self, items: Column, inputs: Column) -> Column:
        """``inputs`` has the keys of the variables of each item's task."""
        if mixed := _by_shape(list(map(type, items)), self._items, items, inputs):
            return mixed
        kind = type(items[0])
        if kind is TaskRef or kind is Alias:
            return self._references(_each("key" if kind is TaskRef else "target", items), inputs)
        if kind is Task or kind is List or kind is Tuple:
            return self._calls(items, inputs)
        if kind is DataNode:
            return self._literals(_each("value", items))
        if isinstance(items[0], GraphNode | TaskRef):
            return [UNSETTLED] * len(items)
        return self._literals(items)

    def _references(self, keys: Column, inputs: Column) -> Column:
        if self._inlined:
            are_inlined = list(map(self._inlined.__contains__, keys))
            if mixed := _by_shape(are_inlined, self._references, keys, inputs):
                return mixed
            if are_inlined[0]:
                return self._literals(list(map(self._inlined.__getitem__, keys)))
        return _operation(op.VARIABLE, len(keys), list(map(list.index, inputs, keys)))

    def _calls(self, tasks: Column, inputs: Column) -> Column:
        arguments, named = _each("args", tasks), _each("kwargs", tasks)
        functions, count = _each("func", tasks), len(tasks)
        casts = map(is_, functions, repeat(_identity_cast))
        shapes = list(zip(map(len, arguments), map(tuple, named), casts, strict=True))
        if mixed := _by_shape(shapes, self._calls, tasks, inputs):
            return mixed
        length, names, is_cast = shapes[0]
        if length > _MOST_PARTS or any(map(is_, functions, repeat(_execute_subgraph))):
            return [UNSETTLED] * count
        parts = [self._items(column, inputs) for column in zip(*arguments, strict=True)]
        if type(tasks[0]) is not Task:
            return _operation(_OPERATIONS[type(tasks[0])], count, *parts)
        if is_cast:
            operations = [_OPERATIONS.get(given.get("typ"), UNSETTLED) for given in named]
            return list(map(list, zip(operations, *parts, strict=True)))
        called = self._literals(functions)
        if not names:
            return _operation(op.CALL, count, called, *parts)
        parts += [self._items(x, inputs) for x in zip(*map(dict.values, named), strict=True)]
        return _operation(op.CALL_NAMED, count, [tuple(map(str, names))] * count, called, *parts)

    def _literals(self, values: Column) -> Column:
        if (found := indexes(values)) is not None:
            return found
        ids = list(map(id, values))
        distinct = dict(zip(ids, values, strict=True))
        known = {key: self._pool.settled(value, self._shared) for key, value in distinct.items()}
        return list(map(known.__getitem__, ids))


def indexes(values: Column) -> Column | None:
    """Their expressions, if they are whole numbers, slices and tuples of those, in one pattern.

    Constants are their own expressions, and are given back as the same column.
    """
    first, count = values[0], len(values)
    if count > 1 and first is values[-1] and all(map(is_, values, repeat(first))):
        one = indexes([first])
        return one and (values if one[0] is first else [one[0]] * count)
    if (kinds := set(map(type, values))) <= EXACT:
        return values
    if kinds == {slice}:
        ends = [_each(name, values) for name in ("start", "stop", "step")]
        if all(EXACT.issuperset(map(type, column)) for column in ends):
            return _operation(op.SLICE, count, *ends)
    elif kinds == {tuple} and len(set(map(len, values))) == 1 and len(first) <= SHORT_SEQUENCE:
        given = list(zip(*values, strict=True))
        if len(parts := list(filter(None, map(indexes, given)))) == len(given):
            return values if all(map(is_, parts, given)) else _operation(op.TUPLE, count, *parts)
    return None


def _each(attribute: str, items: Column) -> list[Any]:
    return list(map(attrgetter(attribute), items))


def _operation(operation: int, count: int, *operands: Column) -> Column:
    return list(map(list, zip(repeat(operation, count), *operands, strict=True)))


def _by_shape(
    shapes: list[Any], translate: Callable[[Column, Column], Column], items: Column, inputs: Column
) -> Column | None:
    """Translate the items of each shape apart. Gives ``None`` if there is only one."""
    if shapes.count(shapes[0]) == len(shapes):
        return None
    places: dict[Any, list[int]] = {}
    for place, shape in enumerate(shapes):
        places.setdefault(shape, []).append(place)
    found: dict[int, Any] = {}
    for own in places.values():
        translated = translate([items[at] for at in own], [inputs[at] for at in own])
        found.update(zip(own, translated, strict=True))
    return list(map(found.__getitem__, range(len(items))))
