"""The tasks that cut a value up cannot harm each other."""

import collections
import operator

import numpy as np
import pytest
from dask._task_spec import Task, TaskRef
from dask.array.chunk import getitem

from tests.support.tasks import count_run, runs
from tidegraph import Client, LocalCluster


@pytest.fixture(scope="module")
def lone_worker():
    with LocalCluster(1) as cluster:
        yield cluster


class Tallied:
    """Counts the times that it is unpickled."""

    def __init__(self, tally):
        self.tally = tally

    def __reduce__(self):
        return count_run, (self.tally,)


def test_a_group_is_not_decoded_again_for_each_of_its_pieces(lone_worker, tmp_path):
    def group():
        return {"tally": Tallied(tmp_path / "tally")} | {i: np.full(999, i) for i in range(40)}

    pieces = {("piece", i): (operator.getitem, "group", i) for i in range(40)}
    with Client(lone_worker) as client:
        parts = client.get({"group": (group,)} | pieces, list(pieces))
    assert [part[-1] for part in parts] == list(range(40))
    assert runs(tmp_path / "tally") < 10


@pytest.mark.parametrize("select", [getitem, operator.getitem])
@pytest.mark.parametrize("length", [10, 90_000])
def test_a_selected_part_can_be_changed_without_harming_the_next(select, length, lone_worker):
    def spoil(part):
        part += 1
        return int(part.sum())

    dsk = {"array": Task("array", np.zeros, 100_000)}
    for i in range(10):
        part = Task(("part", i), select, TaskRef("array"), slice(length))
        dsk["sum", i] = Task.fuse(part, Task(("sum", i), spoil, part.ref()), key=("sum", i))
    with Client(lone_worker) as client:
        assert list(client.get(dsk, [("sum", i) for i in range(10)])) == [length] * 10


def test_a_container_that_changes_when_indexed_is_not_shared(lone_worker):
    def tickets():
        return collections.defaultdict(iter(range(100)).__next__, padding=bytes(10_000))

    pieces = {("piece", i): (operator.getitem, "tickets", i) for i in range(10)}
    with Client(lone_worker) as client:
        assert list(client.get({"tickets": (tickets,)} | pieces, list(pieces))) == [0] * 10
