"""Analysts on one cluster: caps, slots that are taken back, and memory."""

import gc
import os
import subprocess
import sys
import time

import dask
import dask.array as da
import numpy as np
import pytest

from tests.faults.gated_writes import gated_writes
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually, is_running
from tidegraph import ClusterError, at_most_once
from tidegraph.core.scheduler import tuning

PROMISED_SECONDS = 30
SMALL = {("small", i): (abs, -i) for i in range(10)}


def analyst(rig, name):
    rig.command("user", "add", name)
    return rig.connect(rig.folder / f"{name}.json")


def printed(rig, *arguments):
    command = [sys.executable, "-m", "tidegraph", *arguments, f"--cluster-file={rig.cluster_file}"]
    return subprocess.check_output(command, text=True)


def hang_alone(diary, number):
    """Waits for the gate, and says whether every earlier run's process had exited by its start."""
    alone = not any(is_running(run.executor) for run in diary.runs(("hung", number)))
    return diary.wait("gate", alone)


def hung(diary, count):
    graph = {("hung", i): (hang_alone, diary, i) for i in range(count)}
    return graph, list(graph)


@pytest.mark.slow
def test_a_slot_is_taken_from_hung_tasks_which_still_finish(rig, diary):
    rig.start(3)
    ada, bob = analyst(rig, "ada"), analyst(rig, "bob")
    long = ada.submit(*hung(diary, 3), side_effects=False)
    rig.started("hung", times=3)
    assert list(bob.submit(SMALL, list(SMALL)).result(PROMISED_SECONDS)) == list(range(10))
    rig.started("hung", times=4)
    diary.open("gate")
    assert list(long.result(PATIENCE)) == [True] * 3
    assert list(diary.repeats().values()) == [2]
    ada.close(), bob.close()


@pytest.mark.slow
def test_tasks_that_may_have_effects_keep_their_slots_and_others_are_lent_more(rig, diary):
    rig.start(2)
    ada, bob, cy = (analyst(rig, name) for name in ("ada", "bob", "cy"))
    long = [ada.submit(hang_alone, diary, i, key=("hung", i)) for i in range(4)]
    rig.started("hung", times=2)
    later = bob.submit({"later": (diary.wait, "gate", 1)}, "later")
    assert list(cy.submit(SMALL, list(SMALL)).result(PROMISED_SECONDS)) == list(range(10))
    rig.started("later")
    assert len(diary.runs("hung")) == 2
    diary.open("gate")
    assert [x.result(PATIENCE) for x in long] == [True] * 4 and later.result(PATIENCE) == 1
    assert not diary.repeats()
    ada.close(), bob.close(), cy.close()


def test_writers_are_never_stopped_so_they_leave_a_slot(rig, diary):
    rig.start(3)
    ada, bob = analyst(rig, "ada"), analyst(rig, "bob")
    long = ada.submit(gated_writes(diary, *["gate"] * 3))
    rig.started(None, times=2)
    assert list(bob.submit(SMALL, list(SMALL)).result(PROMISED_SECONDS)) == list(range(10))
    assert len(diary.runs()) == 2
    diary.open("gate")
    assert len(long.result(PATIENCE)) == 3
    assert not diary.repeats()
    ada.close(), bob.close()


def test_a_cap_on_slots_holds_and_a_change_reaches_a_connected_user(rig, diary):
    rig.start(2)
    rig.add_worker("--slots=2")
    rig.command("user", "add", "ada")
    rig.command("user", "cap", "ada", "--slots=1", "--memory=2GB")
    ada = analyst(rig, "ada")  # adding her again keeps her caps
    job = ada.submit(*hung(diary, 8))
    for cap in 1, 3:
        rig.command("user", "cap", "ada", f"--slots={cap}")
        rig.started("hung", times=cap)
        eventually(lambda cap=cap: f"{cap} of {cap}" in printed(rig, "status"))
        assert len(diary.runs()) == cap
    assert "of 2.0 GB" in printed(rig, "status")
    assert "at most 3 slots" in printed(rig, "user", "list")
    rig.command("user", "cap", "ada", "--slots=0")
    rig.started("hung", times=4)
    diary.open("gate")
    assert list(job.result(PATIENCE)) == [True] * 8
    ada.close()


@pytest.mark.parametrize("side_effects", [False, True])
def test_a_user_past_their_cap_on_memory_loses_their_newest_graph(rig, diary, side_effects):
    rig.start(1, 6.0)
    ada = analyst(rig, "ada")
    rig.command("user", "cap", "ada", "--memory=10MB")
    kept = ada.persist(da.from_delayed(dask.delayed(np.ones)(10**6), (10**6,), float))
    graph = {"large": (os.urandom, 4_000_000), "end": (diary.wait, "gate", 1, "large")}
    job = ada.submit(graph, "end", side_effects=side_effects)
    if side_effects:  # its values go at once, but its running task is left to finish
        eventually(lambda: job.progress().state == "failing")
        assert sum(graph.held_bytes for graph in ada.status().cluster.graphs) < 10_000_000
        diary.open("gate")
    with pytest.raises(ClusterError, match="may hold no more than"):
        job.result(PATIENCE)
    assert ada.compute(kept.sum()) == (10**6,)
    ada.close()


def test_one_analysts_persist_does_not_push_a_smaller_one_to_disk(rig):
    rig.start()
    rig.add_worker("--memory-limit=600MB")
    ada, bob = analyst(rig, "ada"), analyst(rig, "bob")

    def persist(client, chunks):
        return client.persist(*[dask.delayed(os.urandom)(4_000_000) for _ in range(chunks)])

    small, large = persist(ada, 5), persist(bob, 120)
    eventually(lambda: rig.count("bytes_spilled") > 100_000_000)
    assert ada.compute([dask.delayed(len)(x) for x in small]) == [4_000_000] * 5
    time.sleep(2.5)  # for the worker to send its counters
    assert rig.count("bytes_loaded") == 0
    del large
    ada.close(), bob.close()


WITH_DEAR_COPIES = """
import runpy, sys
from tidegraph.core.scheduler import tuning
tuning.NETWORK_RATE = 1
del sys.argv[1:4]
runpy.run_module("tidegraph", run_name="__main__")
"""


def test_status_says_when_a_graph_cannot_be_insured(monkeypatch, rig, diary):
    """At the usual price, the copies are worth making once a crowded machine slows the tasks."""
    monkeypatch.setattr(tuning, "NETWORK_RATE", 1)  # for the audit's replay
    rig.start(2, within=(sys.executable, "-c", WITH_DEAR_COPIES))
    graph = {("large", i): (os.urandom, 30_000) for i in range(500)}
    job = rig.client.submit(graph | {"end": (diary.wait, "gate", 1, *graph)}, "end")
    eventually(lambda: any(graph.cuts_too_costly for graph in rig.client.status().cluster.graphs))
    assert "s (too costly to copy)" in printed(rig, "status")
    diary.open("gate")
    assert job.result(PATIENCE) == 1


@pytest.mark.slow
def test_taking_a_slot_loses_no_value_that_an_at_most_once_task_depends_on(rig, diary):
    """Were ``large`` kept in the executor that is killed, its random input would be made again."""
    rig.start()
    rig.add_worker("--slots=2")
    ada, bob = analyst(rig, "ada"), analyst(rig, "bob")
    graph = {}
    for i in range(2):
        graph["draw", i] = (diary.draw, 100_000)
        graph["once", i] = (at_most_once(diary.note), None, ("draw", i))
        graph["large", i] = (lambda *_: np.ones(100_000), ("draw", i), ("once", i))
        graph["slow", i] = (diary.wait, "gate", i, ("large", i))
    long = ada.submit(graph, [("slow", 0), ("slow", 1)], side_effects=False)
    rig.started("slow", times=2)
    assert list(bob.submit(SMALL, list(SMALL)).result(PROMISED_SECONDS)) == list(range(10))
    diary.open("gate")
    assert list(long.result(PATIENCE)) == [0, 1]
    assert [name for name, _ in diary.repeats()] == ["slow"]
    ada.close(), bob.close()


@pytest.mark.slow
def test_taking_a_slot_replays_no_step_of_a_loop_of_persists(rig, diary):
    rig.start()
    rig.add_worker("--slots=2")
    ada, bob = analyst(rig, "ada"), analyst(rig, "bob")
    kept = ada.persist([dask.delayed(diary.draw)(100_000) for _ in range(2)])
    first = [dask.delayed(time.sleep)(0.1) for _ in range(12)]  # so that the rest is assigned later
    large = [dask.delayed(lambda *_: np.ones(100_000))(x, *first) for x in kept]
    slow = [dask.delayed(diary.wait)("gate", 1, x, dask_key_name=f"slow-{x.key}") for x in large]
    kept = ada.persist(slow, wait=False, side_effects=False)
    del large, slow
    gc.collect()  # the first step now has no handle
    rig.started(None, times=4)
    assert list(bob.submit(SMALL, list(SMALL)).result(PROMISED_SECONDS)) == list(range(10))
    diary.open("gate")
    assert ada.compute(kept) == [1, 1]
    assert [key[:4] for key in diary.repeats()] == ["slow"]
    ada.close(), bob.close()
