"""Exchanges on real processes that die, drain, freeze, join, and run short of memory or disk."""

import random
import shutil
import time

import numpy as np
import pytest

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, PATIENCE
from tests.support.exchanges import Exchange, cut, digest
from tests.support.waiting import eventually
from tidegraph import ClusterError, TaskError
from tidegraph.graph.exchange.pieces import Pieces, barrier, take

slow = pytest.mark.slow


def gated(rig, work: Exchange, held_from: int):
    """Every start is noted, and merges from this one on wait for the gate ``go``."""
    graph = dict(work.graph)
    for key, task in work.graph.items():
        if key[0] == "merge" and key[1] >= held_from:
            graph[key] = (rig.diary.wait, "go", task)
        elif key != "barrier":
            graph[key] = (rig.diary.note, task)
    return rig.client.submit(graph, work.outputs)


def submit_and_hold(rig, size=30_000):
    work = Exchange([[size] * 60] * 24)
    job = gated(rig, work, held_from=0)
    rig.started("merge")
    return work, job, rig.host_of(rig.diary.runs("split")[0])


def finish(rig, work, job):
    rig.diary.open("go")
    assert job.result(PATIENCE) == work.expected()


def test_a_death_costs_only_that_workers_share_and_a_newcomer_takes_merges(rig):
    rig.start(3, AMPLE, NO_SPARES)
    work, job, victim = submit_and_hold(rig)
    victim.kill()
    newcomer = rig.add_worker()
    eventually(lambda: any(run.worker == newcomer.pid for run in rig.diary.runs("merge")))
    finish(rig, work, job)
    own = {run.key for run in rig.diary.runs() if run.worker == victim.pid}
    assert set(rig.diary.repeats()) == own


def test_a_drain_repeats_no_split(rig):
    rig.start(3, AMPLE, NO_SPARES)
    work, job, leaver = submit_and_hold(rig)
    rig.command("drain", rig.view(leaver).worker)
    finish(rig, work, job)
    assert len(rig.diary.runs("split")) == 24


@slow
def test_a_holder_is_frozen_past_its_lease(rig):
    rig.start(3, BRIEF, NO_SPARES)
    work, job, victim = submit_and_hold(rig)
    victim.freeze()
    finish(rig, work, job)
    victim.thaw()


def test_bundles_go_by_the_relay_if_they_must(rig):
    rig.start(1)
    rig.add_worker(port=True).port.cut()
    work = Exchange([[400_000] * 6] * 12)
    graph = work.graph | {
        key: (rig.diary.wait, "cut", task) for key, task in work.graph.items() if key[0] == "split"
    }
    job = rig.client.submit(graph, work.outputs)
    eventually(lambda: len({run.worker for run in rig.diary.runs("split")}) == 2)
    rig.diary.open("cut")
    assert job.result(PATIENCE) == work.expected()
    eventually(lambda: rig.count("bytes_relayed"))
    assert not rig.diary.repeats()


def one_draw_for_all(diary, parts: int) -> Pieces:
    data = np.frombuffer(diary.draw(8) * parts, np.uint8)
    return Pieces(np.arange(parts), 8 * np.arange(parts + 1), data)


def test_a_split_that_comes_out_differently_is_never_mixed_with_its_old_self(rig):
    rig.start(3, AMPLE, NO_SPARES)
    work = Exchange([[8] * 60] * 9)
    work.graph |= {("split", i): (one_draw_for_all, rig.diary, 60) for i in range(9)}
    job = gated(rig, work, held_from=6)
    eventually(lambda: any(run.key[1] < 6 for run in rig.diary.runs("merge")))
    eventually(lambda: job.progress().done > 10)
    rig.host_of(rig.diary.runs("split")[0]).kill()
    rig.add_worker()
    rig.diary.open("go")
    first, *others = job.result(PATIENCE)
    assert all(other == first for other in others)
    assert rig.count("fingerprint mismatches")


def test_more_data_than_memory_with_a_few_huge_parts(rig):
    rig.start(0, AMPLE, NO_SPARES)
    rig.add_workers(2, "--memory-limit=300MB", f"--spill-dir={rig.folder}")
    work = Exchange([[1_000_000 if 40 <= j < 46 else 30_000 for j in range(100)]] * 50)
    assert rig.client.get(work.graph, work.outputs) == work.expected()
    eventually(lambda: rig.count("bytes_spilled"))
    assert not rig.count("retries after out_of_memory")


@slow
def test_huge_parts_that_fit_one_at_a_time_are_not_refused_together(rig):
    rig.start(0, AMPLE, NO_SPARES)
    rig.add_worker("--memory-limit=200MB", f"--spill-dir={rig.folder}")
    work = Exchange([[2_000_000 if 900 <= j < 912 else 10 for j in range(6000)]] * 12)
    assert rig.client.get(work.graph, work.outputs) == work.expected()


def test_splits_go_to_disk_only_as_memory_fills_and_work_goes_on_if_they_cannot(rig):
    rig.start(0, AMPLE, NO_SPARES)
    folder = rig.folder / "disk"
    worker = rig.add_worker(f"--spill-dir={folder}/spill")
    worker.freeze()  # or it may make the folder again meanwhile
    shutil.rmtree(folder, ignore_errors=True)
    folder.touch()
    worker.thaw()
    work = Exchange([[100_000] * 40] * 25)  # a tenth of the limit
    assert rig.client.get(work.graph, work.outputs) == work.expected()
    assert "Cannot spill" not in rig.messages()
    work = Exchange([[100_000] * 105] * 40)  # past two fifths
    assert rig.client.get(work.graph, work.outputs) == work.expected()
    assert "Cannot spill" in rig.messages()
    folder.unlink()
    assert rig.client.get(work.graph, work.outputs) == work.expected()
    eventually(lambda: rig.count("bytes_spilled") > 60e6)


@slow
def test_a_part_that_no_worker_has_room_for_is_an_error(rig):
    rig.start(0, AMPLE, NO_SPARES)
    rig.add_workers(2, "--memory-limit=200MB", f"--spill-dir={rig.folder}")
    work = Exchange([[5_000_000 * (j == 7) for j in range(200)]] * 50)
    with pytest.raises(TaskError, match=r"\('merge', 7\).* does not fit"):
        rig.client.get(work.graph, work.outputs)


@slow
def test_full_disks_are_an_error(rig):
    rig.start(0, AMPLE, NO_SPARES)
    folder = rig.folder / "disk"
    rig.add_workers(2, "--memory-limit=200MB", f"--spill-dir={folder}/spill")
    shutil.rmtree(folder, ignore_errors=True)
    folder.touch()  # so that nothing can be written under it
    work = Exchange([[100_000] * 50] * 100)
    with pytest.raises(ClusterError, match="no room"):
        rig.client.get(work.graph, work.outputs)


def pass_on(got, parts: int) -> Pieces:
    time.sleep(0.05)
    return cut(hash(tuple(digest(got)[1])) % 1000, [2000] * parts)


@slow
def test_a_chain_of_exchanges_ends_while_workers_keep_being_killed(rig):
    rig.start(4)
    width, stages = 40, 5
    graph = {("stage0", i): (cut, i, [2000] * width) for i in range(width)}
    for stage in range(1, stages + 1):
        gate = f"barrier{stage}"
        graph[gate] = (barrier, [(f"stage{stage - 1}", i) for i in range(width)])
        graph |= {(f"stage{stage}", j): (pass_on, (take, gate, j), width) for j in range(width)}
    job = rig.client.submit(graph, [(f"stage{stages}", j) for j in range(width)])
    living, choose = list(rig.workers), random.Random(0).randrange
    for done in range(30, 200, 30):
        eventually(lambda done=done: job.done() or job.progress().done >= done, PATIENCE)
        living.pop(choose(len(living))).kill()
        living.append(rig.add_worker())
    splits = [cut(i, [2000] * width) for i in range(width)]
    for _ in range(stages):
        splits = [pass_on(take(splits, j), width) for j in range(width)]
    assert [x.data.tobytes() for x in job.result(PATIENCE)] == [x.data.tobytes() for x in splits]
