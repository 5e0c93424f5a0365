"""Workers are killed, frozen, restarted and preempted in the middle of a graph."""

import os
import shutil
import signal
import time
import zlib

import dask
import pytest

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, PATIENCE, Outlasting, Stencil, each_form
from tests.faults.tasks import blend
from tests.support.waiting import eventually

slow = pytest.mark.slow


@pytest.mark.parametrize("victims", [pytest.param(1, marks=slow), pytest.param(3, marks=slow)])
@pytest.mark.parametrize("fault", ["killed", "frozen for good", "frozen and resumed"])
def test_one_worker_or_all_are_lost(rig, fault, victims):
    rig.start(3, BRIEF)
    work = Stencil(rig)
    work.reach(4)
    work.allow(8)
    lost = rig.workers[:victims]
    for worker in lost:
        worker.kill() if fault == "killed" else worker.freeze()
    for worker in lost:
        rig.await_state(worker, "gone")
    if fault == "frozen and resumed":
        for worker in lost:
            worker.thaw()
            rig.await_state(worker, "active")
    elif victims == 3:
        rig.add_worker()
    work.finish()


def test_workers_are_killed_frozen_and_resumed_at_once(rig):
    rig.start(3, BRIEF)
    killed, frozen, resumed = rig.workers
    work = Stencil(rig)
    work.reach(4)
    work.allow(8)
    frozen.freeze()
    resumed.freeze()
    killed.kill()
    rig.await_state(resumed, "gone")
    resumed.thaw()
    work.finish()
    assert rig.diary.repeats()


@slow
@each_form
def test_a_freeze_shorter_than_the_lease_repeats_nothing(rig, form):
    rig.start(3)
    work = Outlasting(rig, form)
    work.reach(4)
    rig.workers[0].freeze()
    work.allow(8)
    rig.await_state(rig.workers[0], "silent")
    rig.workers[0].thaw()
    work.finish()


@slow
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_worker_restarts_at_the_same_address(rig, disk):
    folder = rig.folder / "disk"
    options = f"--spill-dir={folder}", f"--log-dir={folder}", "--memory-limit=150MB"
    rig.start(0, AMPLE, NO_SPARES)
    old = rig.add_worker(*options)
    address = rig.view(old).address
    blocks = [dask.delayed(blend)(str(i), 4_000_000) for i in range(40)]
    checksums = [dask.delayed(zlib.crc32)(block) for block in rig.client.persist(*blocks)]
    work = Stencil(rig)
    work.reach(2)
    eventually(lambda: rig.count("bytes_spilled"))
    rig.add_worker()
    # With the scheduler stopped, the peer still believes in the old worker when it dials the new.
    rig.scheduler.freeze()
    old.kill()
    if disk == "empty":
        shutil.rmtree(folder)
    new = rig.launch_worker(*options, f"--listen={address}")
    eventually(new.listens)
    work.allow(3)
    rig.scheduler.thaw()
    rig.await_state(new, "active")
    assert rig.view(new).address == address
    work.finish()
    assert list(rig.client.compute(*checksums)) == [
        zlib.crc32(blend(str(i), 4_000_000)) for i in range(40)
    ]
    assert len(rig.deaths()) == 1


@pytest.mark.parametrize(
    ("workers", "notice"),
    [
        (4, "SIGTERM"),
        pytest.param(12, "SIGTERM", marks=slow),
        pytest.param(12, "drain", marks=slow),
    ],
)
def test_a_quarter_of_the_cluster_drains_at_once(rig, workers, notice):
    rig.start(workers, AMPLE, NO_SPARES)
    work = Stencil(rig, width=4 * workers, depth=8)
    work.reach(3)
    leaving = sorted(rig.workers, key=lambda w: -rig.view(w).finished)[: workers // 4]
    if notice == "SIGTERM":
        for worker in leaving:
            worker.signal(signal.SIGTERM)  # its executors too, as a batch system does
    else:
        rig.command("drain", *(rig.view(worker).worker for worker in leaving))
    for worker in leaving:
        rig.await_state(worker, "draining", "gone")
    work.allow(6)
    work.finish()
    assert [worker.process.wait(PATIENCE) for worker in leaving] == [0] * len(leaving)
    assert not rig.diary.repeats()
    assert rig.deaths() == ["it drained"] * len(leaving)


@slow
def test_a_drain_hands_over_queued_tasks_and_sole_copies_while_its_task_runs_on(rig, diary):
    rig.start(1)
    (leaving,) = rig.workers
    made = [("x", i) for i in range(20)]
    graph = {key: (diary.note, (bytes, 100_000 + key[1])) for key in made}
    graph["long"] = (diary.wait, "go", 0, made)
    graph["end"] = (lambda xs, _: sum(map(len, xs)), made, "long")
    job = rig.client.submit(graph, "end")
    rig.started("long")
    queued = rig.client.submit({"queued": (diary.note, 7)}, "queued")
    leaving.signal(signal.SIGTERM)
    heir = rig.add_worker()
    assert queued.result(PATIENCE) == 7
    assert leaving.process.wait(PATIENCE) == 0  # once the default 30 s are up
    assert rig.host_of(rig.started("long", 2)) is heir
    diary.open("go")
    assert job.result(PATIENCE) == 20 * 100_000 + sum(range(20))
    assert diary.repeats() == {"long": 2}


@slow
@pytest.mark.parametrize("how", ["no notice", "notice runs out", "its executor goes first"])
def test_a_task_is_not_blamed_however_often_its_machine_is_preempted(rig, diary, how):
    rig.start(5 * (how != "notice runs out"))
    rig.add_workers(5 - len(rig.workers), "--drain-grace=0.2")
    job = rig.client.submit({"x": (diary.wait, "go", 7)}, "x")
    for attempt in range(1, 5):
        eventually(lambda: job.done() or len(diary.runs("x")) >= attempt)  # noqa: B023
        assert not job.done(), job.result()
        run = rig.started("x", attempt)
        worker = rig.host_of(run)
        if how == "no notice":
            worker.kill()
            continue
        worker.signal(signal.SIGTERM)
        if how == "its executor goes first":
            rig.await_state(worker, "draining")
            os.kill(run.executor, signal.SIGKILL)
        worker.process.wait(PATIENCE)
    diary.open("go")
    assert job.result(PATIENCE) == 7


@slow
def test_a_death_at_the_end_of_two_passes_repeats_at_most_twice_its_share(rig):
    """The victim has the only total of everybody's work. Resources settle what runs where."""

    def work(label, *inputs):
        time.sleep(0.0 if inputs else 0.3)
        return blend(label, 64_000, *inputs)

    def two_passes(step):
        loads = {(x, n): step(x, f"load-{x}{n}") for x in "abcd" for n in range(3)}
        mean = step("b", "mean", *(step(x, f"first-{x}{n}", v) for (x, n), v in loads.items()))
        seconds = (step(x, f"second-{x}{n}", v, mean) for (x, n), v in loads.items())
        return step("a", "total", *seconds)

    def placed(where, label, *inputs):
        with dask.annotate(resources={where: 1}):
            return noted(label, *inputs, dask_key_name=(label, where))

    diary = rig.diary
    noted = dask.delayed(lambda *arguments: diary.note(work(*arguments)))
    rig.start(0, AMPLE, "--checkpoint-seconds=1000")
    victim, *_ = workers = [rig.launch_worker(f"--resources={x}=1") for x in "abcd"]
    for worker in workers:
        rig.await_state(worker, "active")
    total = two_passes(placed)
    with dask.annotate(resources={"a": 1}):  # two, so that neither is fused with the total
        ends = [dask.delayed(diary.wait)("open", total, dask_key_name=("end", n)) for n in (0, 1)]
    job = rig.client.submit(dask.delayed(set)(ends), speculate=False)
    rig.started("end")
    share = sum(run.worker == victim.pid for run in diary.runs())
    victim.kill()
    rig.await_state(victim, "gone")
    rig.add_worker("--resources=a=1")
    diary.open("open")
    assert job.result(PATIENCE) == {two_passes(lambda _, name, *xs: blend(name, 64_000, *xs))}
    assert 0 < sum(n - 1 for n in diary.repeats().values()) <= 2 * share
