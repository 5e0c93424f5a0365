"""User code that hogs, crashes, mutates and cannot be decoded, with its neighbours looking on."""

import ctypes
import os
import resource
import signal
import time

import dask
import numpy as np
import pytest

from tests.faults.rig import AMPLE, BRIEF, PATIENCE, Stencil
from tests.support.tasks import count_run, runs
from tests.support.waiting import eventually
from tidegraph import TaskError

slow = pytest.mark.slow


def segfault():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    ctypes.string_at(0)


CRASHES = {
    "SIGSEGV": segfault,
    "status 3": lambda: os._exit(3),
    "status 0": lambda: os._exit(0),
    "SIGKILL": lambda: os.kill(os.getpid(), signal.SIGKILL),  # as the kernel's OOM killer does
}


@slow
def test_a_task_holds_the_gil_for_two_minutes_while_its_worker_serves_data(rig, diary):
    def hog():
        diary.note()
        return ctypes.PyDLL(None).sleep(120)  # a PyDLL's calls keep the GIL

    rig.start(1)
    stored = rig.client.persist(dask.delayed(diary.note)(dask.delayed(bytes)(5_000_000)))
    job = rig.client.submit({"hog": (hog,)}, "hog")
    rig.started("hog")
    rig.add_worker()
    time.sleep(2 * AMPLE)
    assert rig.client.compute(dask.delayed(len)(stored)) == (5_000_000,)
    assert not job.done()
    assert job.result(120 + PATIENCE) == 0
    assert not diary.repeats() and not rig.deaths()


@pytest.mark.parametrize(
    "crash", [pytest.param(c, marks=[slow] * (c != "SIGSEGV")) for c in CRASHES]
)
def test_a_crash_is_retried_alone_then_named_and_costs_nothing_else(rig, diary, crash):
    def maybe_crash(i, times):
        diary.note()
        if i == 150 and len(diary.runs(("task", i))) <= times:
            CRASHES[crash]()
        return i

    rig.start(1)
    stored = rig.client.persist(dask.delayed(diary.note)(dask.delayed(bytes)(200_000)))
    graph = {("task", i): (maybe_crash, i, 2) for i in range(300)}
    assert list(rig.client.get(graph, list(graph))) == list(range(300))
    assert diary.repeats() == {("task", 150): 3}

    graph = {("task", i): (maybe_crash, i, 100) for i in range(300)}
    with pytest.raises(TaskError, match=crash) as caught:
        rig.client.get(graph, list(graph))
    assert caught.value.key == ("task", 150)
    assert len(diary.runs(("task", 150))) == 6
    assert rig.client.compute(dask.delayed(len)(stored)) == (200_000,)
    assert len(diary.runs(stored.key)) <= 1 and not rig.count("values lost") and not rig.deaths()


class Undecodable:
    def __reduce__(self):
        return int, ("not a number",)


@slow
def test_a_value_that_another_worker_cannot_decode_names_its_task(rig):
    rig.start(1)
    stored = rig.client.persist(dask.delayed(Undecodable)(dask_key_name="maker"))
    hog = rig.client.submit({"hog": (rig.diary.wait, "never")}, "hog")
    rig.started("hog")
    rig.add_worker()
    with pytest.raises(TaskError, match="maker"):
        rig.client.compute(dask.delayed(repr)(stored, dask_key_name="reader"))
    hog.cancel()


@slow
def test_missing_inputs_use_up_no_retries_and_a_tasks_own_errors_do(rig, diary, tmp_path):
    def flaky(tally, *values):
        count_run(tally)
        if runs(tally) < 3:
            raise (ConnectionError, KeyError)[runs(tally) - 1]("the task's own")
        return sum(map(len, values))

    rig.start(0, BRIEF)
    holder = rig.add_worker()
    stored = rig.client.persist(*[dask.delayed(bytes)(100_000 + i) for i in range(2)])
    holder.freeze()
    rig.add_worker()
    reader = dask.delayed(flaky)
    assert rig.client.compute(reader(tmp_path / "a", *stored), retries=2) == (200_001,)
    with pytest.raises(KeyError, match="task's own"):
        rig.client.compute(reader(tmp_path / "b", *stored), retries=1)


@slow
@pytest.mark.parametrize("size", [10, 100_000])
def test_mutating_an_input_is_seen_by_no_other_reader_and_no_rerun(rig, diary, size):
    def vandal(array, items):
        seen = int(array.sum()), len(items)
        array += 1
        items.append(0)
        return diary.wait("go", seen)

    rig.start(3)
    graph = {"array": (np.ones, size, "int64"), "items": (list, range(5))}
    readers = [("reader", i) for i in range(30)]
    graph |= dict.fromkeys(readers, (vandal, "array", "items"))
    job = rig.client.submit(graph, readers)
    rig.host_of(rig.started("reader", 3)).kill()
    diary.open("go")
    assert list(job.result(PATIENCE)) == [(size, 5)] * 30


@slow
def test_a_cancelled_run_that_holds_the_gil_and_ignores_signals_is_stopped(rig, diary):
    def stubborn():
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        diary.note()
        ctypes.PyDLL(None).sleep(1000)

    rig.start(1)
    job = rig.client.submit({"x": (stubborn,)}, "x")
    run = rig.started("x")
    job.cancel()
    eventually(lambda: not os.path.exists(f"/proc/{run.executor}"))
    Stencil(rig, depth=2).finish()
    assert not rig.deaths()
