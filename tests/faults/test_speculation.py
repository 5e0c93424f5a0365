"""A graph goes on without a silent worker before its lease ends, unless that could do harm."""

import time

import dask
import pytest

from tests.faults.gated_writes import gated_writes
from tests.faults.rig import PATIENCE, Stencil
from tests.support.waiting import eventually
from tidegraph import Client, at_most_once

LEASE = 30.0
TICK = LEASE / 15


def test_a_stencil_ends_while_a_frozen_worker_still_has_its_lease(rig):
    rig.start(3, LEASE)
    work = Stencil(rig)
    work.reach(4)
    frozen = rig.host_of(rig.started("layer4"))
    frozen.freeze()
    work.finish()
    assert rig.deaths() == []
    frozen.thaw()
    rig.await_state(frozen, "active")
    assert rig.deaths() == []


@pytest.mark.slow
def test_only_harmless_tasks_of_willing_graphs_are_started_again(rig, diary):
    rig.start(0, LEASE)
    frozen = rig.add_worker("--slots=8")
    unwilling = Client(rig.cluster_file, speculate=False)
    rig.callback(unwilling.close)
    diary.open("at once")

    def submit(name, function=diary.wait, value=1, client=rig.client, **options):
        """One task of a kind that ends, so that the kind is known, and one that waits."""
        graph = {(name, 0): (function, "at once", value), (name, 1): (function, "gate", value)}
        job = client.submit(graph, list(graph), **options)
        rig.started((name, 1))
        eventually(lambda: job.progress().done)
        return job

    writer = rig.client.submit(gated_writes(diary, "at once", "gate"))
    eventually(lambda: len(diary.runs()) == 2 and list(rig.folder.glob("written/**/*0.csv*")))
    jobs = [
        submit("once", at_most_once(diary.wait)),
        submit("silent", value=None),
        submit("unwilling-call", speculate=False),
        submit("unwilling-client", client=unwilling),
        submit("harmless"),
        submit("willing-call", client=unwilling, speculate=True),
    ]
    rig.add_worker("--slots=8")
    frozen.freeze()
    rig.started(("harmless", 1), times=2)
    rig.started(("willing-call", 1), times=2)
    time.sleep(2 * TICK)
    frozen.thaw()
    diary.open("gate")
    assert [list(job.result(PATIENCE)) for job in jobs] == [[x, x] for x in (1, None, 1, 1, 1, 1)]
    assert len(writer.result(PATIENCE)) == 2
    assert diary.repeats() == {("harmless", 1): 2, ("willing-call", 1): 2}
    assert rig.deaths() == []
    unwilling.close()


@pytest.mark.slow
@pytest.mark.parametrize("side_effects", [True, False])
def test_a_straggler_is_restarted_only_if_it_has_no_side_effects(rig, diary, side_effects):
    """As on the second night of a loop that skips the days that are done."""
    rig.start(2)
    diary.open("done")
    graph = {("day", n): (diary.wait, "done" if n < 39 else "new", n) for n in range(40)}
    job = rig.client.submit(graph, list(graph), side_effects=side_effects)
    rig.started(("day", 39), times=1 if side_effects else 2)
    time.sleep(8 * side_effects)
    diary.open("new")
    assert list(job.result(PATIENCE)) == list(range(40))
    assert diary.repeats() == ({} if side_effects else {("day", 39): 2})


def test_every_way_of_computing_can_declare_that_it_has_no_side_effects(client, recwarn):
    lazy = dask.delayed(abs)(-1)
    assert client.get({"x": 1}, "x", side_effects=False) == 1
    assert client.compute(lazy, side_effects=False) == (1,)
    assert client.submit(lazy, side_effects=False).result() == 1
    assert client.submit(abs, -1, side_effects=False).result() == 1
    assert client.compute(client.persist(lazy, side_effects=False)) == (1,)
    assert not [warning for warning in recwarn if "side_effects" in str(warning.message)]


def test_every_way_of_computing_takes_the_option(client, recwarn):
    lazy = dask.delayed(abs)(-1)
    assert client.get({"x": 1}, "x", speculate=False) == 1
    assert client.compute(lazy, speculate=False) == (1,)
    assert client.submit(lazy, speculate=False).result() == 1
    assert client.submit(abs, -1, speculate=False).result() == 1
    assert client.compute(client.persist(lazy, speculate=False)) == (1,)
    assert not [warning for warning in recwarn if "speculate" in str(warning.message)]


@pytest.mark.slow
def test_an_output_on_a_frozen_worker_is_made_again_while_it_still_has_its_lease(rig, diary):
    rig.start(2, LEASE, "--checkpoint-seconds=0")
    graph = {("out", n): (diary.wait, f"gate{n}", bytes([n]) * 200_000) for n in range(2)}
    job = rig.client.submit(graph, list(graph))
    holder, other = (rig.host_of(rig.started(key)) for key in graph)
    assert holder is not other
    diary.open("gate0")
    eventually(lambda: job.progress().done)
    holder.freeze()
    diary.open("gate1")
    assert list(job.result(PATIENCE)) == [task[2] for task in graph.values()]
    assert rig.deaths() == []
    holder.thaw()
