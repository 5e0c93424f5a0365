"""A compiled graph means what it means to Dask's local scheduler."""

import collections
import functools
import operator
import random
import subprocess
import sys
import threading

import dask
import numpy as np
import pytest
from dask._task_spec import Alias, DataNode, Dict, GraphNode, List, Set, Task, TaskRef, Tuple

from tests.graph.serial_runner import Run, columns, get
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.errors import GraphError

Point = collections.namedtuple("Point", "x y")


def echo(*args, **kwargs):
    return ["called", *args, kwargs] if kwargs else ["called", *args]


def legacy_argument(rng, keys, depth):
    def several():
        return [legacy_argument(rng, keys, depth - 1) for _ in range(rng.randrange(4))]

    choices = [
        lambda: rng.choice([-1, -2.5, None, b"k1", "text", "x" * 3000, 2**70, (), [], 1j, ...]),
        lambda: rng.choice([np.int64(0), slice(1, 2), {"a": "k0"}, frozenset(["text"])]),
    ]
    if keys:
        choices += [lambda: rng.choice(keys)] * 4
        choices.append(lambda: rng.choices(keys, k=rng.randrange(4)))
        choices.append(lambda: {"ref": TaskRef(rng.choice(keys))})
    if depth:
        choices += [several, lambda: tuple(several()), lambda: (echo, *several())]
        choices.append(lambda: Point(several(), "text"))
    return rng.choice(choices)()


def spec_argument(rng, keys, depth):
    def several():
        return [spec_argument(rng, keys, depth - 1) for _ in range(rng.randrange(4))]

    choices = [lambda: rng.choice([1, "k0", ["k0"], (slice(None), 2), DataNode(None, {1: [2]})])]
    if keys:
        choices += [lambda: TaskRef(rng.choice(keys)), lambda: Alias(rng.choice(keys))]
    if depth:
        choices += [
            lambda: List(*several()),
            lambda: Tuple(*several()),
            lambda: Set(1, 1),
            lambda: Dict({"a": List(*several())}),
            lambda: Task(None, echo, *several(), named=List(*several())),
        ]
    return rng.choice(choices)()


def random_graph(seed):
    rng = random.Random(seed)
    naming = [lambda i: f"k{i}", lambda i: ("k", i, 0), *[int] * (seed % 2)]
    graph = {}
    for index in range(rng.randrange(1, 16)):
        key, keys = rng.choice(naming)(index) if index else "k0", list(graph)
        form = rng.randrange(8) if index else -1
        if form < 0:
            graph[key] = 5j
        elif form < 4:
            graph[key] = (echo, *[legacy_argument(rng, keys, form % 3) for _ in range(3)])
        elif form == 4:
            graph[key] = legacy_argument(rng, keys, 2)
        elif form == 5:
            graph[key] = Alias(key, rng.choice(keys))
        elif form == 6:
            graph[key] = Task(key, echo, *[spec_argument(rng, keys, 2) for _ in range(2)])
        else:
            inner = Task("inner", echo, spec_argument(rng, keys, 1))
            outer = Task(key, echo, TaskRef("inner"), List(inner.ref()), TaskRef(keys[-1]))
            graph[key] = Task.fuse(outer, inner)
    items = list(graph.items())
    rng.shuffle(items)
    return dict(items), [rng.choices(list(graph), k=2), key]


def test_random_graphs_agree_with_dask():
    for seed in range(600):
        graph, keys = random_graph(seed)
        assert repr(get(graph, keys)) == repr(dask.get(graph, keys)), seed


@pytest.mark.parametrize("keys", ["a", [], ["a", "a"], [["a"], [[("b", 0)], []]], ("b", 0)])
def test_the_answer_is_shaped_like_the_keys(keys):
    graph = {"a": 1, ("b", 0): (operator.neg, "a")}
    assert get(graph, keys) == dask.get(graph, keys)


def test_a_number_is_a_reference_if_it_equals_a_key():
    graph = {1: "one", "a": (echo, True, 1.0, np.float64(1), np.int64(1), [np.int64(1)], (1, 2))}
    assert repr(get(graph, "a")) == repr(dask.get(graph, "a"))


def test_an_unknown_kind_of_node_runs_itself():
    class Doubled(GraphNode):
        def __init__(self, key, source):
            self.key, self.source, self._dependencies = key, source, frozenset([source])

        def __call__(self, values):
            return 2 * values[self.source]

    assert get({"a": 4, "b": Doubled("b", "a")}, "b") == 8


def test_unneeded_tasks_are_culled_even_if_broken():
    graph = {"a": 1, "loop": (echo, "loop"), "lost": Alias("lost", "nowhere"), "me": "me"}
    assert compile_graph(graph, "a").tasks == 1


def test_aliases_cost_no_tasks():
    graph = {"a": (int,), "b": "a", "c": Alias("c", "b"), "d": (echo, "a", "b", "c")}
    compiled = compile_graph(graph, ["c", "d"])
    assert (compiled.tasks, compiled.edges) == (2, 1)
    assert compiled.input_keys(1) == ["a"]
    assert Run(compiled).answer == (0, ["called", 0, 0, 0])


@pytest.mark.parametrize(
    ("graph", "key", "words"),
    [
        ({"a": (echo, "b"), "b": (echo, "a")}, "a", "cycle: 'a' reads 'b' reads 'a'"),
        ({"a": (echo, "a")}, "a", "cycle"),
        ({"a": "a"}, "a", "cycle"),
        ({"a": "b", "b": "a"}, "a", "cycle"),
        ({"a": Task("a", echo, TaskRef("gone"))}, "gone", "task 'a' reads 'gone'"),
        ({"a": Alias("a", "gone")}, "gone", "reads 'gone'"),
        ({"b": 1}, "a", "'a' is not a key"),
        ({"a": (echo, "b"), "b": (echo, threading.Lock())}, "b", "task 'b' cannot be pickled"),
        ({"a": (functools.partial(echo, threading.Lock()),)}, "a", "cannot be pickled"),
    ],
)
def test_a_bad_graph_names_the_key(graph, key, words):
    with pytest.raises(GraphError, match=words) as caught:
        get(graph, "a")
    assert caught.value.key == key


def test_a_long_chain_needs_no_recursion_and_spans_messages():
    length = 140_000
    graph = {("n", i): (abs, ("n", i - 1) if i else -3) for i in reversed(range(length))}
    edges, _, _ = columns(compile_graph(graph, ("n", length - 1)))
    assert edges[1:] == [[task] for task in range(length - 1)]


def test_groups_follow_names_and_functions():
    graph = {("load-0123456789abcdef", i): (int, i) for i in range(4)}
    graph |= {f"step-{i}": (int, i) for i in range(4)} | {"sum": (sum, list(graph))}
    assert compile_graph(graph, list(graph)).group_names == ["load", "step", "sum"]


def test_plain_graphs_import_no_dask_and_executors_no_numpy():
    script = """
import sys
import tidegraph.graph.recipes.interpreter, tidegraph.values
assert not {"numpy", "dask"} & set(sys.modules)
from tidegraph.client.compile.compiler import compile_graph
list(compile_graph({"a": 1, "b": (sum, ["a", "a"], 3)}, "b").recipes())
assert "dask" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], check=True)
