"""What Dask builds while a client is open is what it would have built, task for task."""

import gc
from types import SimpleNamespace

import dask.array as da
import numpy as np
import pytest
from dask._task_spec import Task, TaskRef

from tidegraph.client import building
from tidegraph.graph import collector
from tidegraph.graph.dask.layers import spreading

MONTHS = np.arange(1001) // 30 % 12
QUICK = {
    "a chunk for each month": lambda: da.ones((12, 4), chunks=(1, 2))[MONTHS],
    "one for them all": lambda: da.ones((4, 12), chunks=(2, 12))[:, np.arange(1001) % 12],
    "divided evenly": lambda: da.ones((400, 4), chunks=(4, 4)).rechunk((2, 4)),
    "some left whole": lambda: da.ones((4, 300), chunks=(2, (1, 2) * 100)).rechunk({1: 1}),
}
OTHERS = {
    "from several chunks": lambda: da.ones(12, chunks=3)[np.arange(1001) * 5 % 12],
    "no repeats": lambda: da.ones(100, chunks=1)[np.arange(100)[::-1]],
    "across seams": lambda: da.ones(400, chunks=4).rechunk(3),
    "an empty chunk": lambda: da.ones(100, chunks=2).rechunk(((1, 0) * 100,)),
}


def spelled(array):
    def parts(task):
        if type(task) is not Task:
            return task
        return task.key, task.func, [x.key if type(x) is TaskRef else x for x in task.args]

    layer = array.dask.layers[array.name]
    indexes = {key: repr(task) for key, task in layer.items() if type(key) is str}
    tasks = [repr((key, parts(task))) for key, task in layer.items() if key not in indexes]
    return array.name, array.chunks, tasks, indexes


@pytest.mark.parametrize("name", QUICK | OTHERS)
def test_layers_are_dasks_own(monkeypatch, name):
    build, outcomes, before = (QUICK | OTHERS)[name], [], building._hooks.active
    for function in (spreading.repeated_take, spreading.divided):

        def noting(*arguments, function=function):
            outcomes.append(function(*arguments))
            return outcomes[-1]

        monkeypatch.setattr(spreading, function.__name__, noting)
    try:
        building.build_quickly(False)
        theirs = build()
        building.build_quickly(True)
        assert spelled(build()) == spelled(theirs)
    finally:
        building.build_quickly(before)
    assert any(outcome is not None for outcome in outcomes) == (name in QUICK)
    assert gc.isenabled()


def test_full_collections_are_put_off_only_for_a_while(monkeypatch):
    now, before = [0.0], gc.get_threshold()
    monkeypatch.setattr(collector, "time", SimpleNamespace(monotonic=lambda: now[0]))
    monkeypatch.setattr(collector._full_collections, "_due", -100.0)

    def threshold_after_a_layer(at, objects):
        now[0] = at
        with collector.collector_paused(building=True):
            layer = [[] for _ in range(objects)]
        gc.collect(0)
        return len(layer) and gc.get_threshold()[2]

    gc.set_threshold(700, 10, 7)
    try:
        assert threshold_after_a_layer(0, 100) == 7
        assert threshold_after_a_layer(0, 30_000) > 10**6
        assert threshold_after_a_layer(29, 30_000) > 10**6
        assert threshold_after_a_layer(31, 30_000) == 7
        assert threshold_after_a_layer(32, 30_000) == 7
    finally:
        gc.set_threshold(*before)
