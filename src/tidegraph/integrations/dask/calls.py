"""Find the tasks that call certain functions, however nested or fused, and read the arguments.

Functions are recognised by name, so that no library has to be imported.
"""

import functools
import inspect
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from itertools import chain
from operator import attrgetter
from typing import Any, Final, NamedTuple

import numpy as np

from tidegraph.graph.edges import Indexes, taken
from tidegraph.graph.probing import peek
from tidegraph.integrations.dask.scan import Scan, reads

Name = tuple[str, str]  # a module, and a qualified name
Wanted = Callable[[Name], bool]
_Lookup = Callable[[Hashable], Any]

_BLOCK: Final = 2048  # tasks that may be cleared at once


@dataclass(frozen=True)
class Computed:
    """Stands for an argument that only running the graph would reveal."""

    key: Hashable = None  # of the task whose result it is, unless that is part of the same task


class Call(NamedTuple):
    key: Hashable
    task: Any  # as one of Dask's ``Task`` objects
    name: Name
    function: Any
    arguments: dict[str, Any]  # by parameter
    is_last: bool  # its result is the task's, and the task makes no other wanted call


def find_calls(scan: Scan, nodes: Indexes, wanted: Wanted) -> list[Call]:
    """The wanted calls among these nodes, in the nodes' order."""

    def stated(key: Hashable) -> Any:
        node = scan.position(key)
        if node is None:
            return Computed(key)
        return scan.tasks[node] if node in scan.literals else Computed(scan.keys[node])

    tasks = dict(_suspect_tasks(scan, nodes, wanted))
    if not tasks:
        return []
    ordered = nodes[np.isin(nodes, list(tasks))].tolist()
    return [c for n in ordered for c in calls_in(scan.keys[n], tasks[n], wanted, stated)]


def name_of(function: Any) -> Name:
    """A callable object goes by the name of its class."""
    while isinstance(function, functools.partial):
        function = function.func
    if not isinstance(getattr(function, "__qualname__", None), str):
        function = type(function)
    return str(getattr(function, "__module__", "")), function.__qualname__


def last_call(task: Any) -> Any:
    """The step of a fused task whose result is the task's. Any other task is its own."""
    from dask._task_spec import Alias, _execute_subgraph

    while peek(task, "func", None) is _execute_subgraph:
        subgraph, result = task.args[:2]
        while isinstance(task := subgraph.get(result), Alias):
            result = task.target
    return task


def _suspect_tasks(scan: Scan, nodes: Indexes, wanted: Wanted) -> Iterator[tuple[int, Any]]:
    kinds = scan.kinds[nodes]
    is_flat = scan.slot_bounds[nodes + 1] > scan.slot_bounds[nodes]
    # Flat calls of one kind have one function, and nothing nested.
    examples = np.full(scan.kind_count, -1)
    examples[kinds[is_flat]] = nodes[is_flat]
    suspect = [node >= 0 and wanted(name_of(scan.tasks[node][0])) for node in examples.tolist()]
    flat = nodes[is_flat & np.array(suspect)[kinds]].tolist() if any(suspect) else []
    others = nodes[~is_flat & (kinds > 0)].tolist()
    if not flat and not others:
        return
    from dask._task_spec import Task, _execute_subgraph, convert_legacy_task
    from dask.utils import apply

    verdicts: dict[int, bool] = {}  # by the id of a function or a fused subgraph

    def calls_a_suspect(task: Any) -> bool:
        function, arguments = task.func, task.args
        if function is apply and arguments:
            function = arguments[0]
        subject = arguments[0] if function is _execute_subgraph else function
        verdict = verdicts.get(id(subject))
        if verdict is None:
            if type(subject) is dict:
                verdict = any(calls_a_suspect(n) for n in subject.values() if isinstance(n, Task))
            else:
                verdict = wanted(name_of(function))
            verdicts[id(subject)] = verdict
        if verdict:
            return True
        for part in (*arguments, *task.kwargs.values()) if task.kwargs else arguments:
            if isinstance(part, Task) and calls_a_suspect(part):
                return True
        return False

    def innocent(block: list[int]) -> bool:
        """Of tasks with nothing nested, for which one of each kind is enough."""
        _, firsts = np.unique(scan.kinds[block], return_index=True)
        samples = [scan.tasks[block[at]] for at in firsts.tolist()]
        # Calls through ``apply`` are of one kind, whichever function they are given.
        return not any(task.func is apply or calls_a_suspect(task) for task in samples)

    all_keys = set(scan.keys) if flat else set()
    for node in flat:
        yield node, convert_legacy_task(scan.keys[node], scan.tasks[node], all_keys)
    for first in range(0, len(others), _BLOCK):
        block = others[first : first + _BLOCK]
        tasks = taken(scan.tasks, np.array(block))
        if len(block) < _BLOCK or _are_intricate(tasks) or not innocent(block):
            for node, task in zip(block, tasks, strict=True):
                if isinstance(task, Task) and calls_a_suspect(task):
                    yield node, task


def _are_intricate(tasks: list[Any]) -> bool:
    """Whether any is not a plain ``Task``, or has one or a fused subgraph as an argument."""
    from dask._task_spec import Task

    if set(map(type, tasks)) != {Task}:
        return True
    named = map(dict.values, filter(None, map(attrgetter("kwargs"), tasks)))
    arguments = chain.from_iterable(chain(map(attrgetter("args"), tasks), named))
    return any(issubclass(form, Task) or form is dict for form in set(map(type, arguments)))


def calls_in(key: Hashable, task: Any, wanted: Wanted, lookup: _Lookup) -> list[Call]:
    """The wanted calls of one task. ``lookup`` gives the value of a key, or ``Computed``."""
    from dask._task_spec import (
        Alias,
        DataNode,
        List,
        Task,
        TaskRef,
        Tuple,
        _execute_subgraph,
        _identity_cast,
    )
    from dask.utils import apply

    found = []
    last = last_call(task)

    def value_of(item: Any, lookup: _Lookup) -> Any:
        if isinstance(item, DataNode):
            return item.value
        if isinstance(item, TaskRef | Alias):
            return lookup(item.key if isinstance(item, TaskRef) else item.target)
        if not isinstance(item, Task):
            return item
        values = [value_of(part, lookup) for part in item.args]
        function: Any = item.func
        if function is _execute_subgraph:
            return result_of(*values)
        named = {name: value_of(part, lookup) for name, part in item.kwargs.items()}
        if isinstance(item, Tuple | List) or function is _identity_cast:
            return values if isinstance(item, List) or named.get("typ") is list else tuple(values)
        if function is apply and len(values) > 1:
            function, given, *rest = values
            values = list(given) if isinstance(given, list | tuple) else []
            named = rest[0] if rest and type(rest[0]) is dict else {}
        if wanted(name := name_of(function)):
            while isinstance(function, functools.partial):
                values, named = [*function.args, *values], {**function.keywords, **named}
                function = function.func
            arguments = dict(zip(_parameters(name, function), values, strict=False)) | named
            found.append(Call(key, task, name, function, arguments, item is last))
        return Computed()

    def result_of(subgraph: Any, result: Hashable, parameters: Any, *given: Any) -> Any:
        known = dict(zip(parameters, given, strict=False))

        def inner(step: Hashable) -> Any:
            return known.get(step, Computed())

        # There may be thousands of steps in a row, so this is no place for recursion.
        pending, entered = list(subgraph)[::-1], set(known)
        while pending:
            if (step := pending[-1]) not in entered:
                entered.add(step)
                needs = reads(subgraph[step]) if hasattr(subgraph[step], "dependencies") else []
                pending += [k for k in reversed(needs) if k in subgraph and k not in entered]
            elif pending.pop() not in known:
                known[step] = value_of(subgraph[step], inner)
        return inner(result)

    value_of(task, lookup)
    return found if len(found) == 1 else [call._replace(is_last=False) for call in found]


_known_parameters: Final[dict[Name, tuple[str, ...]]] = {}


def _parameters(name: Name, function: Any) -> tuple[str, ...]:
    if name not in _known_parameters:
        try:
            _known_parameters[name] = tuple(inspect.signature(function).parameters)
        except (TypeError, ValueError):  # it is written in C
            _known_parameters[name] = ()
    return _known_parameters[name]
