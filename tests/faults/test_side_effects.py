"""Writes, fencing tokens and ``at_most_once``, under faults that are staged on real processes."""

import os
import time

import pytest

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, PATIENCE
from tests.support.waiting import eventually, is_running
from tidegraph import TaskError, at_most_once, current_task
from tidegraph.runtime.executor.files.recording import unrecorded

slow = pytest.mark.slow


@slow
def test_a_worker_that_wakes_past_its_lease_starts_nothing_and_its_write_is_fenced(rig, diary):
    store = rig.folder / "store"

    def write():
        diary.wait("go")
        with unrecorded(), store.open("a") as file:
            print(current_task().key[1], current_task().fencing_token, file=file)

    def writes():
        return [tuple(map(int, line.split())) for line in store.read_text().splitlines()]

    rig.start(0, BRIEF)
    sleeper = rig.add_worker(link=True)
    graph = {("write", i): (write,) for i in range(2)}
    job = rig.client.submit(graph, list(graph))
    begun = rig.started("write")
    sleeper.freeze()
    sleeper.link.hold()  # so that on waking it cannot hear that it is dead
    diary.open("go")
    rig.await_state(sleeper, "gone")
    rig.add_worker()
    job.result(PATIENCE)
    done = writes()
    sleeper.thaw()
    # A write that was under way cannot be stopped. But its token gives it away.
    ((task, token),) = eventually(lambda: writes()[len(done) :])
    assert task == begun.key[1] and token < dict(done)[task]
    time.sleep(BRIEF)
    assert [run for run in diary.runs() if run.worker == sleeper.pid] == [begun]
    sleeper.link.heal()
    eventually(lambda: not is_running(begun.executor))


@slow
def test_a_rollback_repeats_writes_and_only_once_the_old_run_has_stopped(rig, diary):
    def quick(value):
        diary.note()
        (diary.folder / "quick").write_bytes(value)

    def slow_write(value, _):
        if len(diary.runs("random")) == 1:
            diary.wait("old")
            time.sleep(1)
            (diary.folder / "old run has ended").touch()
            return None
        return diary.note([value, not (diary.folder / "old run has ended").exists()])

    rig.start(1, AMPLE, NO_SPARES)
    graph = {"random": (diary.draw,), "write": (quick, "random")}
    graph |= {("slow", i): (slow_write, "random", "write") for i in range(2)}
    job = rig.client.submit(graph, [("slow", 0), ("slow", 1)], retries=1)
    holder = rig.host_of(rig.started("slow"))
    writer = rig.add_worker(link=True)
    rig.started("slow", 2)
    rig.add_worker()
    writer.link.down.allowance = 0  # it will be late to hear that its run is cancelled
    holder.kill()
    eventually(lambda: job.progress().state == "rolling back")
    time.sleep(1)
    assert len(diary.runs("write")) == 1 and len(diary.runs("slow")) == 2
    writer.link.heal()
    time.sleep(3)  # it has now heard, and leaves its run to finish
    assert len(diary.runs("write")) == 1 and len(diary.runs("slow")) == 2
    diary.open("old")
    answer = list(job.result(PATIENCE))
    assert answer == [[(rig.folder / "quick").read_bytes(), False]] * 2
    assert len(diary.runs("write")) == 2


@slow
def test_isolating_a_crash_never_reruns_a_neighbour_that_may_run_only_once(rig, diary):
    def crash_once(i):
        diary.note()
        if i % 40 == 21 and len(diary.runs(("plain", i))) == 1:
            os._exit(1)
        return i

    rig.start(1)
    graph = {}
    for i in range(200):
        once = i % 2 == 0
        graph["once" if once else "plain", i] = (
            at_most_once(diary.note) if once else crash_once,
            i,
        )
    assert list(rig.client.get(graph, list(graph))) == list(range(200))
    assert diary.repeats() == {("plain", i): 2 for i in range(21, 200, 40)}


@pytest.mark.parametrize(
    "fault", ["killed", *(pytest.param(f, marks=slow) for f in ("frozen", "crashed", "preempted"))]
)
def test_a_task_that_may_run_only_once_fails_its_graph_rather_than_run_again(rig, diary, fault):
    rig.start(2, BRIEF)
    job = rig.client.submit({"pay": (at_most_once(diary.wait), "go")}, "pay", retries=5)
    run = rig.started("pay")
    worker = rig.host_of(run)
    if fault == "preempted":
        worker.process.terminate()
        rig.await_state(worker, "draining")
    if fault in ("crashed", "preempted"):
        os.kill(run.executor, 9)
    else:
        worker.kill() if fault == "killed" else worker.freeze()
    with pytest.raises(TaskError) as caught:
        job.result(PATIENCE)
    worker.kill()
    assert caught.value.key == "pay" and not diary.repeats()
    assert "at_most_once" in str(caught.value) and "crashed" not in str(caught.value)


@slow
def test_the_result_of_a_task_that_may_run_only_once_outlives_its_worker(rig, diary):
    rig.start(2, AMPLE, NO_SPARES)
    graph = {
        "pay": (at_most_once(diary.draw), 100_000),
        "pause": (diary.wait, "go", None, "pay"),
        "receipt": (diary.note, "pay", "pause"),
    }
    job = rig.client.submit(graph, "receipt")
    rig.started("pause")
    eventually(lambda: rig.client.status().driver.received.get("Copied"))
    rig.host_of(rig.started("pay")).kill()
    diary.open("go")
    assert len(job.result(PATIENCE)) == 100_000
    assert len(diary.runs("pay")) == 1


@slow
@pytest.mark.parametrize("read", [False, True])
def test_a_write_that_returned_none_is_not_repeated_when_its_worker_dies(rig, diary, read):
    rig.start(1, AMPLE, NO_SPARES)
    graph = {
        "write": (diary.note,),
        "reader": (diary.wait, "read", 7, "write"),
        "end": (diary.wait, "go", "reader"),
    }
    job = rig.client.submit(graph, "end")
    if read:
        diary.open("read")
    rig.host_of(rig.started("end" if read else "reader")).kill()
    diary.open("read", "go")
    rig.add_worker()
    assert job.result(PATIENCE) == 7
    assert len(diary.runs("reader")) == 2 and len(diary.runs("write")) == 1
