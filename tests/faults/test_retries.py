"""A failed job is kept through deaths and restarts, for its user alone, and in nobody's way."""

import subprocess
import sys
import time

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import zarr

from tests.faults.rig import AMPLE, PATIENCE
from tests.support import folders
from tests.support.tasks import tree_sum
from tests.support.waiting import eventually
from tidegraph import CannotRetry, TaskError
from tidegraph.client.connection import Patience
from tidegraph.protocol.job_ids import parse_job_id
from tidegraph.protocol.jobs import Attach, Retry
from tidegraph.protocol.wire import AskRecipe
from tidegraph.runtime.executor.files.recording import unrecorded

pytestmark = pytest.mark.slow


def chunks(folder, count, length=1000, seconds=0.0):
    """The last is bad until ``mended`` exists."""

    def load(number):
        if number == count - 1 and not (folder / "mended").exists():
            raise OSError("bad file")
        time.sleep(seconds)
        with unrecorded(), open(folder / "loads", "a") as runs:
            runs.write(".")
        return np.full(length, number + 1.0)

    parts = [dask.delayed(load)(number) for number in range(count)]
    return da.stack([da.from_delayed(part, (length,), float) for part in parts])


def failed(job):
    with pytest.raises(TaskError, match="bad file"):
        job.result(PATIENCE)
    return job


def run(rig, *arguments):
    command = [sys.executable, "-m", "tidegraph", *arguments, f"--cluster-file={rig.cluster_file}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)


def test_a_job_and_a_future_go_on_after_a_death_and_a_restart(rig):
    rig.start(3)
    client, x = rig.client, chunks(rig.folder, 40)
    job = failed(client.submit((x - x.mean(axis=0)).max(), keep_going=True))
    future = failed(client.submit(lambda y: y.sum().compute(scheduler="sync"), x[-1]))
    rig.workers[0].kill()
    rig.restart()
    eventually(lambda: client._connection.waiting is False and len(client.nthreads()) == 2, 60)
    assert "its own client only" in run(rig, "status").stdout
    with pytest.raises(OSError, match="bad file"):
        client.recreate_error_locally(job)
    (rig.folder / "mended").touch()
    client.retry([job, future])
    rig.restart()
    assert (job.result(PATIENCE), future.result(PATIENCE)) == (19.5, 40_000)


@pytest.mark.parametrize("rechunks", [1, 3])
def test_a_task_is_recreated_though_the_rechunk_that_it_read_is_lost(rig, rechunks):
    def fit(block):
        if block.max() == 1_599_999:
            raise OSError("bad file", block.sum(axis=1).tolist())
        return block

    rig.start(1)
    x = da.arange(1_600_000.0, chunks=40_000).reshape(1600, 1000).rechunk((1600, 25))
    if rechunks > 1:
        x = abs(abs(x).rechunk((20, 1000))).rechunk((1600, 25))
    job = failed(rig.client.submit(x.map_blocks(fit, meta=x._meta).sum()))
    rig.workers[0].kill()
    eventually(lambda: not rig.client.nthreads(), PATIENCE)
    with pytest.raises(OSError, match="bad file") as caught:
        rig.client.recreate_error_locally(job)
    expected = np.arange(1_600_000.0).reshape(1600, 1000)[:, -25:].sum(axis=1)
    assert caught.value.args[1] == expected.tolist()


def test_what_is_kept_is_insured_against_a_death(rig):
    rig.start(2)
    job = failed(rig.client.submit(chunks(rig.folder, 40, seconds=0.05).sum(), keep_going=True))
    eventually(lambda: not rig.client.status().cluster.failed[0].exposed_seconds, PATIENCE)
    rig.workers[0].kill()
    (rig.folder / "mended").touch()
    assert job.retry().result(PATIENCE) == 820_000
    assert len((rig.folder / "loads").read_text()) == 40


@pytest.mark.parametrize("change", ["", "deleted", "edited"])
def test_a_late_retry_minds_only_its_own_files_in_their_folder(rig, change):
    def load(number):
        diary.wait("night", None)
        return pd.DataFrame({"n": [int((folder / f"in-{number}").read_text())]})

    rig.start(1)
    diary = rig.diary
    (folder := rig.folder / "project").mkdir()
    (folder / "in-0").write_text("0")
    with rig.connect() as evening:
        frame = dd.from_delayed(list(map(dask.delayed(load), range(2))), meta={"n": "i8"})
        write = frame.to_csv(f"{folder}/out-*.csv", compute=False)
        name = evening.submit(write, detach=True, keep_going=True).id
    rig.diary.open("night")
    eventually(lambda: rig.client.status().cluster.failed, PATIENCE)
    time.sleep(0.3)  # anything sooner passes for the job's own
    (folder / "in-1").write_text("1")
    if change:
        getattr(folder / "out-0.csv", "unlink" if change == "deleted" else "touch")()
    retry = run(rig, "retry", name, "--wait")
    assert ("written since" in retry.stderr, retry.returncode) == (bool(change),) * 2, retry.stderr
    assert (folder / "out-1.csv").exists() == (not change)
    rig.client.job(name).cancel()


@pytest.mark.parametrize("is_written", [False, True])
def test_a_detached_job_is_retried_next_morning(rig, is_written):
    rig.start(2)
    path = rig.folder / "out.zarr"
    with rig.connect() as evening:
        store = chunks(rig.folder, 20).to_zarr(path, compute=False)
        gated = dask.delayed(rig.diary.wait)("night", None)
        job = evening.submit(store, gated, detach=True, keep_going=True, name="nightly").id
    rig.diary.open("night")
    eventually(lambda: rig.client.status().cluster.failed, PATIENCE)
    rig.workers[0].kill()
    rig.restart()
    assert "can be retried" in (shown := run(rig, "status").stdout) and "nightly" in shown
    assert run(rig, "retry", "9.9").returncode == 1
    (rig.folder / "mended").touch()
    if is_written:
        time.sleep(0.3)  # anything sooner passes for the job's own
        zarr.open_array(path)[0] = 7
        refusal = run(rig, "retry", job)
        assert refusal.returncode == 1 and "written since" in refusal.stderr
        failed(rig.client.job(job))
    else:
        assert run(rig, "retry", job).returncode == 0
        rig.restart()
        rig.client.job(job).result(PATIENCE)
        assert zarr.open_array(path)[:, 0].tolist() == list(range(1, 21))
    assert len((rig.folder / "loads").read_text()) == 20 - is_written
    rig.client.job(job).cancel()
    assert not [x for own in rig.folder.rglob("out.zarr") for x in folders.leftovers(own)]


def test_another_analyst_can_neither_see_nor_retry_it(rig):
    rig.start(1)
    for name in ("ada", "bo"):
        rig.command("user", "add", name)
    ada, bo = (rig.connect(rig.folder / f"{name}.json") for name in ("ada", "bo"))
    job = failed(ada.submit(chunks(rig.folder, 2).sum(), detach=True))
    graph = parse_job_id(job.id)[1]
    assert not bo.status().cluster.failed and bo._connection.ask(AskRecipe, graph, 0).error
    assert ada._connection.ask(AskRecipe, graph, 0).result is not None

    async def trespass(session):
        session.send(Attach(graph), Retry(graph, 1))

    bo._connection.call(trespass, Patience())
    bo.status()
    assert ada.status().cluster.failed and not rig.count("graphs retried")
    job.cancel()


def test_what_is_kept_gives_way_to_its_users_cap(rig):
    rig.start(1, 3)
    rig.command("user", "add", "ada")
    rig.command("user", "cap", "ada", "--memory=10MB")
    ada = rig.connect(rig.folder / "ada.json")
    job = failed(ada.submit(chunks(rig.folder, 6, 100_000), keep_going=True))
    future = failed(
        ada.submit(lambda _, y: y.compute(), ada.submit(np.ones, 10**5), chunks(rig.folder, 1))
    )
    kept = ada.persist(da.random.random(1_200_000, chunks=-1))
    eventually(
        lambda: sum(user.held_bytes for user in ada.status().cluster.users) < 10**7, PATIENCE
    )
    assert kept.max().compute() < 1
    del kept
    (rig.folder / "mended").touch()
    assert job.retry().result(PATIENCE).sum() == 2_100_000
    with pytest.raises(CannotRetry, match="no room"):
        future.retry()


def test_what_is_kept_gives_way_in_the_schedulers_memory(rig):
    rig.start(1, AMPLE, "--memory-budget=1800kB")  # room for one large graph
    graph, key, total = tree_sum(12_000)
    job = rig.client.submit({**graph, "last": (divmod, key, 0)}, "last")
    with pytest.raises(ZeroDivisionError):
        job.result(PATIENCE)
    assert rig.client.submit(graph, key).result(PATIENCE) == total
    with pytest.raises(CannotRetry):
        job.retry()
