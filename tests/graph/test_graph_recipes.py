"""Recipes stay small, shared objects are sent once, and no task sees another's mutations."""

import functools
import operator

import numpy as np
import pytest
from dask._task_spec import Task

from tests.graph.serial_runner import Run
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.recipes import blobs
from tidegraph.graph.recipes.interpreter import Interpreter, RecipeError


def run(graph):
    return Run(compile_graph(graph, list(graph)))


def bump(values, _=None):
    values[0] += 1
    return int(values[0])


class Undecodable:
    def __reduce__(self):
        return int, ("not a number",)


def test_a_tiny_graph_pulls_nothing():
    table = {"scale": 3}
    result = run({"a": (lambda: 2,), "b": (lambda a, t: a * t["scale"], "a", table)})
    assert result.answer == (2, 6)
    assert not result.pulls


@pytest.mark.parametrize(
    "literal", [[0], [0] * 9000, np.zeros(3), np.zeros(9000), np.zeros(300_000)], ids=len
)
@pytest.mark.parametrize(
    "task",
    [
        lambda literal: (bump, literal),
        lambda literal: Task(None, bump, literal),
        lambda literal: (functools.partial(bump, literal),),
    ],
)
def test_a_mutated_literal_is_seen_by_no_other_task_or_rerun(literal, task):
    result = run({f"t{i}": task(literal) for i in range(4)})
    assert result.answer == (1, 1, 1, 1)
    assert [result.interpreter.run(recipe, []) for recipe in result.recipes] == [1] * 4


def test_a_bound_method_gets_a_fresh_object():
    pop = [1, 2].pop
    assert run({f"t{i}": (pop,) for i in range(3)}).answer == (2, 2, 2)


@pytest.mark.parametrize(
    "task",
    [
        lambda array, text, i: (operator.getitem, array, i),
        lambda array, text, i: (operator.getitem, text, i),
        lambda array, text, i: (functools.partial(np.take, array, i),),
    ],
)
def test_a_large_literal_is_sent_and_pulled_once(task):
    array, text = np.arange(100_000), "x" * 800_000
    result = run({f"t{i}": task(array, text, i) for i in range(50)})
    assert sum(map(len, [*result.blobs.values(), *result.recipes])) < 850_000
    assert len(result.pulls) == 1


def test_many_distinct_functions_and_late_ones():
    graph = {("t", i): (functools.partial(operator.add, i), 1) for i in range(3000)}
    result = run(graph)
    assert result.answer == tuple(range(1, 3001))
    assert len(result.pulls) < 20


def test_functions_and_classes_that_refer_to_each_other():
    class Node:
        def again(self, n):
            return even(n)

    def even(n):
        return n == 0 or not Node().again(n - 1)

    assert run({"a": (functools.partial(Node().again, 4),), "b": (even, 3)}).answer == (True, False)


def test_names_are_readable_without_unpickling():
    keys = [("x", np.int64(i), ("y", 0.5)) for i in range(2500)] + ["z", 2**70]
    compiled = compile_graph(dict.fromkeys(keys, None), keys)
    result = Run(compiled)
    names = [
        name
        for first in range(0, compiled.tasks, blobs.NAMES_PER_BLOCK)
        for name in blobs.decode_names(result.blobs[blobs.names_blob_id(first)])
    ]
    assert names == [*keys[:-1], str(2**70)]
    assert result.interpreter.key(2499) == compiled.key(2499)


def test_an_undecodable_literal_is_told_apart_from_a_failed_pull():
    with pytest.raises(RecipeError, match="not a number"):
        run({"a": (id, Undecodable())})

    def refuse(blob_id):
        raise ConnectionError

    graph = {"a": (functools.partial(len, np.zeros(9000)),)}
    (chunk,) = compile_graph(graph, "a").recipes()
    with pytest.raises(ConnectionError):
        Interpreter(chunk.preamble, refuse, lambda: 0).run(chunk.data, [])
