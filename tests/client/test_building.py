"""What Dask builds while a client is open is what it would have built, task for task."""

import gc
import pickle
from types import SimpleNamespace

import cloudpickle
import dask.array as da
import numpy as np
import pytest
from dask._task_spec import Task, TaskRef
from dask.blockwise import Blockwise

from tidegraph.graph import collector
from tidegraph.integrations.dask.layers.tables import Tables
from tidegraph.integrations.in_client import building

MONTHS = np.arange(1001) // 30 % 12
QUICK = {
    "a chunk for each month": lambda: da.ones((12, 4), chunks=(1, 2))[MONTHS],
    "one for them all": lambda: da.ones((4, 12), chunks=(2, 12))[:, np.arange(1001) % 12],
    "divided evenly": lambda: da.ones((400, 4), chunks=(4, 4)).rechunk((2, 4)),
    "some left whole": lambda: da.ones((4, 300), chunks=(2, (1, 2) * 100)).rechunk({1: 1}),
    "a slice": lambda: da.ones((300, 7), chunks=(3, 4))[4:-2:2, 1:],
    "a slice that leaves chunks whole": lambda: da.ones((300, 7), chunks=(3, 4))[4:],
    "a number": lambda: da.ones((7, 300), chunks=(4, 3))[np.int64(-2)],
    "new axes": lambda: da.ones((5, 300, 7), chunks=3)[None, 4, :, None, :5],
    "a short reduction": lambda: da.ones((300, 7), chunks=(3, 4)).mean(1),
    "a tree": lambda: da.ones((7, 70, 5), "f4", chunks=1).var((0, 2), keepdims=True, split_every=9),
    "an uneven tree": lambda: da.ones((7, 70, 5), chunks=1).sum((0, 2), split_every={0: 3, 2: 2}),
    "a masked reduction": lambda: da.ma.masked_less(da.ones((70, 9), chunks=1), 0).max(1),
    "a reduction to places": lambda: da.ones((70, 9), chunks=1).argmax(1),
}
OTHERS = {
    "from several chunks": lambda: da.ones(12, chunks=3)[np.arange(1001) * 5 % 12],
    "no repeats": lambda: da.ones(100, chunks=1)[np.arange(100)[::-1]],
    "across seams": lambda: da.ones(400, chunks=4).rechunk(3),
    "an empty chunk": lambda: da.ones(100, chunks=2).rechunk(((1, 0) * 100,)),
    "backwards": lambda: da.ones(100, chunks=1)[::-1],
    "a few chunks": lambda: da.ones(100, chunks=1)[:5],
}


def spelled(array):
    def parts(task):
        if type(task) is tuple:  # a reduction's, whose function its name stands for
            return task[1:]
        if type(task) is not Task:
            return task
        return task.key, task.func, [x.key if type(x) is TaskRef else x for x in task.args]

    layers = {name: x for name, x in array.dask.layers.items() if not isinstance(x, Blockwise)}
    items = [item for layer in layers.values() for item in layer.items()]
    indexes = {key: repr(task) for key, task in items if type(key) is str}
    tasks = [repr((key, parts(task))) for key, task in items if key not in indexes]
    said = {name: (len(x), x.collection_annotations) for name, x in layers.items()}
    return array.name, array.chunks, repr(array._meta), said, tasks, indexes


@pytest.mark.parametrize("name", QUICK | OTHERS)
def test_layers_are_dasks_own(name):
    build, before = (QUICK | OTHERS)[name], building._hooks.active
    try:
        building.build_quickly(False)
        theirs = build()
        building.build_quickly(True)
        ours = build()
    finally:
        building.build_quickly(before)
    assert spelled(ours) == spelled(theirs)
    tasks = ours.dask.layers[ours.name].mapping
    assert (type(tasks) is Tables) == (name in QUICK)
    assert type(copy := pickle.loads(cloudpickle.dumps(tasks))) is dict and list(copy) == list(
        tasks
    )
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
