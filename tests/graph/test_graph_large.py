"""Large graphs take shortcuts, which must give what the loops for small ones give."""

import functools
import operator
import random

import numpy as np
import pytest
from dask._task_spec import Alias, DataNode, List, Task, TaskRef
from dask.bag.core import collect
from dask.utils import apply

from tidegraph import GraphError
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.edges import Edges
from tidegraph.graph.order import streaming, unfolding
from tidegraph.integrations.dask import calls, numbering, scan
from tidegraph.integrations.dask.key_table import KeyTable, objects
from tidegraph.integrations.dask.persisted import Persisted

LITERALS = [1, 2.5, None, True, b"x", "word", "", (), (1, ("a", 2)), []]
RARITIES = [[1, 2], {"a": 1}, (abs, -1), ([],), np.int64(3), slice(2), ("n", [0])]


def mixed_layers(seed):
    """Runs of flat calls and of Dask's tasks, with something unusual now and then."""
    draw, graph, keys = random.Random(seed), {("n", 0): 5}, [("n", 0)]

    def reference():
        key = draw.choice(keys)
        return key if draw.random() < 0.5 or type(key) is str else (*key,)

    def argument():
        if draw.random() < 0.01:
            return draw.choice([*RARITIES, [reference(), 1], (1, reference())])
        listed = [reference() for _ in range(draw.randrange(4))]
        return draw.choice([reference(), reference(), listed, draw.choice(LITERALS)])

    for layer in range(12):
        flat, named = draw.random() < 0.5, draw.random() < 0.3
        for i in range(-2, draw.randrange(60)):  # -1 and -2 have the same hash
            key = f"k{layer}-{i}" if named else (f"layer-{layer}", i)
            function, count = draw.choice([max, max, max, min]), draw.randrange(4)
            if draw.random() < 0.01:
                graph[key] = draw.choice([(), (1, 2), DataNode(key, 1), Persisted(1, 2)])
            elif flat:
                graph[key] = (function, *[argument() for _ in range(count)])
            elif draw.random() < 0.2:
                graph[key] = Alias(key, reference())
            else:
                graph[key] = Task(key, function, *[TaskRef(reference()) for _ in range(count)])
            keys.append(key)
    return graph, draw.sample(keys, min(len(keys), 40))


def everything_sent(graph, keys):
    compiled = compile_graph(graph, keys)
    structure, recipes = list(compiled.structure(1)), list(compiled.recipes())
    return compiled.submit(1), structure, recipes, compiled.group_names, compiled.answer.places


@pytest.mark.parametrize("singly", [1, 16])
def test_reading_by_blocks_changes_nothing(monkeypatch, singly):
    for seed in range(60):
        graph, keys = mixed_layers(seed)
        expected = everything_sent(graph, keys)
        with monkeypatch.context() as patch:
            patch.setattr(scan, "_LARGE", 0)
            patch.setattr(scan, "_BLOCK", 1 + seed % 9)
            patch.setattr(scan, "_FEW", singly)
            assert everything_sent(graph, keys) == expected


def hiding_places(key, function):
    """Each way in which a task can call ``function``."""
    inner = Task("inner", function, 1)
    return [
        (function, 1),
        (str, (function, 1)),
        Task(key, function, 1),
        Task(key, str, inner),
        Task(key, str, object=inner),
        Task(key, str, List(inner)),
        (apply, function, [1]),
        Task(key, apply, function, [1]),
        Task(key, functools.partial(function, 1)),
        Task.fuse(Task(key, str, inner.ref()), inner),
    ]


@pytest.mark.parametrize("form", range(len(hiding_places("key", abs))))
@pytest.mark.parametrize("block", [1, 3, 4, 12, 13])
def test_one_wanted_call_is_found_in_a_block_of_tasks_that_look_alike(monkeypatch, form, block):
    monkeypatch.setattr(calls, "_BLOCK", block)
    keys = [("t", i) for i in range(12)]
    for odd in keys:
        graph = {key: hiding_places(key, hex if key == odd else abs)[form] for key in keys}
        found = calls.find_calls(scan.Scan(graph), np.arange(12), calls.name_of(hex).__eq__)
        assert [call.key for call in found] == [odd]


def test_the_table_matches_keys_as_a_dict_does():
    keys = [("x", i) for i in range(-1, 3000)] + ["a", (), ("x", float("nan"))]
    sought = [*keys, ("x", -2), ("x", 7.0), ("x", np.int64(8)), ("x", True), "b", ("x", np.nan)]
    places = {key: node for node, key in enumerate(keys)}
    table = KeyTable(keys)
    assert [table.get(key) for key in sought] == [places.get(key) for key in sought]
    found = table.find(objects(sought, len(sought)))
    assert found.tolist() == [places.get(key, -1) for key in sought]


def irregular(draw, tasks):
    keys = [("t", i) for i in range(tasks)]
    reads = [[keys[draw.randrange(i)] for _ in range(draw.randrange(4))] for i in range(1, tasks)]
    return {key: (max, 0, *inputs) for key, inputs in zip(keys, [[], *reads], strict=True)}


@pytest.mark.parametrize("seed", range(5))
def test_unfolding_gives_the_order_of_a_search(seed):
    draw = random.Random(seed)
    graph = irregular(draw, 20_000)
    scanned = scan.Scan(dict(draw.sample(list(graph.items()), len(graph))))
    roots = scanned.find(draw.choices(list(graph), k=10 ** (1 + seed % 4)))
    unfolded = unfolding.post_order(scanned.edges, roots)
    assert unfolded.tolist() == numbering._search(scanned, roots).tolist()


@pytest.mark.parametrize("depth", [30, 38, 39, 45])
def test_unfolding_declines_rather_than_overflow(depth, width=400):
    graph = {("s", 0, i): (int,) for i in range(width)}
    for d in range(1, depth):
        for i in range(width):
            graph["s", d, i] = (max, *[("s", d - 1, (i + j) % width) for j in range(3)])
    scanned = scan.Scan(graph)
    roots = scanned.find([("s", depth - 1, 0), ("s", depth - 1, 200)])
    unfolded = unfolding.post_order(scanned.edges, roots)
    assert (unfolded is None) == (depth > 39)
    assert unfolded is None or unfolded.tolist() == numbering._search(scanned, roots).tolist()


@pytest.mark.parametrize(
    ("task", "words"),
    [
        (Task("bad", abs, TaskRef("end")), "cycle"),
        (Task("bad", abs, TaskRef("nowhere")), "'nowhere', which is not in the graph"),
        (Task("bad", collect), "shuffles through files"),
        (Task("bad", abs, Task(None, collect)), "shuffles through files"),
        (Task("bad", abs, named=List(Task(None, collect))), "shuffles through files"),
        ((collect, 1), "shuffles through files"),
    ],
)
def test_one_bad_task_among_many_is_refused(task, words):
    keys = [*[("x", i) for i in range(17_000)], "bad", *[("y", i) for i in range(17_000)]]
    graph = {key: Task(key, abs, 1) for key in keys} | {"bad": task, "end": (sum, keys)}
    with pytest.raises(GraphError, match=words):
        compile_graph(graph, "end")
    with pytest.raises(GraphError, match="'absent' is not a key"):
        compile_graph(graph, ["end", "absent"])


def held(graph, keys):
    parts = list(compile_graph(graph, keys).structure(1))
    counts, inputs = (
        np.frombuffer(b"".join(getattr(part, column) for part in parts), "<i4")
        for column in ("input_counts", "inputs")
    )
    return streaming.peak_held(Edges.from_counts(counts, inputs))


def summed(graph, name, keys):
    while len(keys) > 1:
        groups = [keys[i : i + 8] for i in range(0, len(keys), 8)]
        keys = [(name, len(groups), i) for i in range(len(groups))]
        graph.update({key: (sum, group) for key, group in zip(keys, groups, strict=True)})
    return keys[0]


def test_a_long_walk_that_helps_is_finished():
    parts = range(12_000)
    graph = {(name, i): (int,) for name in "uv" for i in parts}
    graph |= {("uv", i): (operator.mul, ("u", i), ("v", i)) for i in parts}
    totals = [summed(graph, f"sum-{n}", [(n, i) for i in parts]) for n in ("u", "v", "uv")]
    assert held(graph, totals) < 150


def test_a_long_walk_that_harms_is_given_up(monkeypatch):
    graph = irregular(random.Random(0), 40_000)
    read = {key for task in graph.values() for key in task[2:]}
    total = summed(graph, "sum", [key for key in graph if key not in read])
    given_up = held(graph, total)
    monkeypatch.setattr(streaming, "_LONG_WALK", len(graph))
    assert given_up < held(graph, total)
