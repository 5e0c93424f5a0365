"""Checkpoints on shared storage, while workers are lost and the storage itself goes wrong."""

import os
import shutil
import signal
import subprocess
import time
from functools import partial

import dask
import pytest

from tests.faults.rig import AMPLE, BRIEF, NO_STATE, PATIENCE
from tests.faults.tasks import Diary, blend
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError
from tidegraph.runtime import confinement
from tidegraph.runtime.checkpoints.folders import MARKER

WIDTH, SIZE, SECONDS = 8, 80_000, 0.03


def step(diary, gate, label, *inputs):
    diary.wait(gate)
    time.sleep(SECONDS)
    return blend(label, SIZE, *inputs)


class Work:
    """A stencil in stages of 20 layers. Each waits to be let go, and so do one's faults."""

    def __init__(self, client, diary, stages=2):
        self._client, self._diary, self._stages = client, diary, stages
        graph, values = {}, {}
        for layer in range(20 * stages - 10):
            for i in range(WIDTH):
                reads = [("step", layer - 1, (i + j) % WIDTH) for j in (-1, 0, 1) if layer]
                key, label = ("step", layer, i), f"{layer}/{i}"
                graph[key] = (step, diary, f"stage-{layer // 20}", label, *reads)
                values[key] = blend(label, SIZE, *map(values.get, reads))
        outputs = list(graph)[-WIDTH:]
        self.tasks, self._expected = len(graph), [values[key] for key in outputs]
        self.job = client.submit(graph, outputs)

    def run_stage(self, stage, until_safe=True):
        self._diary.open(f"stage-{stage}")
        eventually(lambda: any(run.key[1] >= 20 * (stage + 1) for run in self._diary.runs()))
        if until_safe:
            eventually(lambda: self._view().exposed_seconds < 10 * SECONDS)

    def _view(self):
        return self._client.status().cluster.graphs[0]

    def finish(self):
        """Gives the share of the tasks that were started again."""
        self._diary.open(*(f"stage-{stage}" for stage in range(self._stages)))
        right = list(self.job.result(PATIENCE)) == self._expected
        assert right, "the answer differs from a serial run's"
        return len(self._diary.runs()) / self.tasks - 1


@pytest.fixture
def store(tmp_path):
    return tmp_path / "store"


def packs_in(store):
    return sorted(store.glob("*/*/*.pack"))


def contents(store):
    return [x for x in store.glob("*/*") if x.name != MARKER and not x.match("state-*")]


def is_empty(store):
    return not contents(store)


def kill(rig, workers):
    for worker in workers:
        worker.freeze()
    for worker in workers:
        worker.kill()
    for worker in workers:
        rig.await_state(worker, "gone")


def test_half_of_the_workers_are_lost_and_then_all_and_little_is_rerun(rig, store):
    rig.start(4, AMPLE, f"--checkpoint-dir={store}")
    work = Work(rig.client, rig.diary, stages=3)
    work.run_stage(0)
    kill(rig, rig.workers[:2])
    work.run_stage(1)
    assert len(packs_in(store)) <= 4 * 4, "old packs are deleted while the graph runs"
    kill(rig, rig.workers[2:])
    rig.add_workers(2)
    assert work.finish() <= 0.1
    assert rig.count("values restored") >= WIDTH
    eventually(lambda: is_empty(store))


def flip_a_byte_of_each_value(pack, _):
    data = bytearray(pack.read_bytes())
    for at in range(SIZE // 2, len(data), SIZE):
        data[at] ^= 1
    pack.write_bytes(data)


def replace_with_a_pipe(pack, _):
    """Opening it never returns, as on a store that has hung."""
    pack.unlink()
    os.mkfifo(pack)


DAMAGE = {
    "flipped": flip_a_byte_of_each_value,
    "missing": lambda pack, _: pack.unlink(),
    "cut short": lambda pack, _: os.truncate(pack, pack.stat().st_size - 1),
    "swapped": lambda pack, other: pack.write_bytes(other),
    "hung": replace_with_a_pipe,
}


@pytest.mark.parametrize(
    "damage", [pytest.param(x, marks=[pytest.mark.slow] * (x != "flipped")) for x in DAMAGE]
)
def test_a_bad_pack_is_only_lost_data(rig, store, damage):
    rig.start(2, BRIEF if damage == "hung" else AMPLE, f"--checkpoint-dir={store}")
    work = Work(rig.client, rig.diary)
    work.run_stage(0)
    kill(rig, rig.workers)
    packs = packs_in(store)
    contents = [pack.read_bytes() for pack in packs]
    for pack, other in zip(packs, contents[1:] + contents[:1], strict=True):
        DAMAGE[damage](pack, other)
    workers = rig.add_workers(2)
    assert work.finish() > 0.5
    assert rig.count("values not restored") and not rig.count("values restored")
    eventually(lambda: is_empty(store))
    os.kill(workers[0].pid, signal.SIGINT)
    assert workers[0].process.wait(PATIENCE) == 0


@pytest.mark.slow
def test_a_full_store_only_costs_time_and_is_used_again_when_it_has_room(rig, store, rerun):
    namespace = "unshare", "--map-root-user", "--mount"
    if subprocess.run([*namespace, "true"]).returncode:
        pytest.skip("this machine allows no mount namespace")
    if rerun(*namespace):
        return
    store.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "store", store], check=True)
    (store / "ballast").write_bytes(bytes((8 << 20) - SIZE // 2))
    rig.start(3, AMPLE, f"--checkpoint-dir={store}")
    work = Work(rig.client, rig.diary, stages=4)
    work.run_stage(0)  # whose cut other workers must take instead
    assert rig.count("packs not saved") and not rig.count("packs saved")
    eventually(lambda: not [x for folder in contents(store) for x in folder.glob("*")])
    kill(rig, rig.workers[:1])
    (store / "ballast").unlink()
    work.run_stage(1)
    work.run_stage(2)
    assert packs_in(store)
    assert work.finish() <= 0.1
    eventually(lambda: is_empty(store))


def test_a_folder_that_cannot_be_made_is_reported_and_stops_no_graph(rig, store):
    store.touch()
    rig.start(1, AMPLE, f"--checkpoint-dir={store}/below-a-file")
    assert str(store) in rig.client.status().driver.checkpoint_error
    assert rig.client.get({"x": (abs, -1)}, "x") == 1


def test_workers_keep_their_values_if_storage_is_away_during_a_restart(rig, store, tmp_path):
    rig.start(2, AMPLE, f"--checkpoint-dir={store}/packs")
    noise = rig.client.persist(dask.delayed(os.urandom)(SIZE))
    drawn = noise.compute()
    for away in (True, False):
        rig.scheduler.kill()
        if away:
            store.rename(tmp_path / "unmounted")
            store.touch()
        else:
            store.unlink()
            (tmp_path / "unmounted").rename(store)
        rig.start_scheduler()
        assert noise.compute() == drawn
        assert bool(rig.client.status().driver.checkpoint_error) == away
    work = Work(rig.client, rig.diary)
    work.run_stage(0, until_safe=False)
    eventually(lambda: packs_in(store / "packs"))
    work.finish()
    assert rig.count("workers joined") == 2


def test_no_run_that_could_see_a_new_folder_outlasts_the_restart(rig, diary, store):
    rig.start(1)
    job = rig.client.submit({"gate": (diary.wait, "open", 7)}, "gate")
    first = rig.started("gate")
    rig.restart(f"--checkpoint-dir={store}")
    assert rig.started("gate", 2).worker == first.worker
    diary.open("open")
    assert job.result(PATIENCE) == 7


def test_tasks_cannot_reach_packs_and_no_scheduler_leaves_any(rig, store):
    rig.start(2, AMPLE, f"--checkpoint-dir={store}", NO_STATE)
    Work(rig.client, rig.diary).run_stage(0)
    if not confinement.probe()[1]:
        rig.add_worker("--slots=8")
        folder = str(packs_in(store)[0].parent)
        pack = shutil.copy(packs_in(store)[-1], f"{folder}/kept")  # which no newer cut removes
        opens = [(pack, "rb"), (pack, "wb"), (f"{folder}/x", "w")]
        for attempt in partial(os.listdir, folder), *(partial(open, *x) for x in opens):
            with pytest.raises(TaskError, match=r"PermissionError|FileNotFoundError"):
                rig.client.get({"x": (attempt,)}, "x")
        assert os.path.getsize(pack)
    neighbour = store / "tidegraph-of-another-cluster" / "1-1"
    neighbour.mkdir(parents=True)

    rig.scheduler.kill()
    assert packs_in(store)
    rig.start_scheduler()
    eventually(lambda: contents(store) == [neighbour])

    rig.client = rig.connect()
    running = Work(rig.client, rig.diary)
    eventually(lambda: packs_in(store))
    assert not running.job.done()
    os.kill(rig.scheduler.pid, signal.SIGTERM)
    assert rig.scheduler.process.wait(PATIENCE) == 0
    assert list(store.iterdir()) == [neighbour.parent]
    rig.start_scheduler()


def test_a_scheduler_that_has_lost_its_state_leaves_no_packs(rig, store):
    rig.start(2, AMPLE, f"--checkpoint-dir={store}")
    Work(rig.client, rig.diary).run_stage(0)
    rig.scheduler.kill()
    assert packs_in(store)
    shutil.rmtree(rig.cluster_file.with_suffix(".json.private") / "state")
    shutil.rmtree(*store.glob("*/state-*"))
    rig.command("give-up", store)
    rig.start_scheduler()
    eventually(lambda: not contents(store))


def test_a_local_cluster_takes_a_folder_and_leaves_it_empty(tmp_path, store):
    with LocalCluster(2, checkpoint_dir=store) as cluster, Client(cluster) as client:
        work = Work(client, Diary(tmp_path))
        work.run_stage(0)
        assert list(store.rglob("*.pack"))
        cluster.close()
    assert not list(store.iterdir())
