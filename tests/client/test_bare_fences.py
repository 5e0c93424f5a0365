"""A folder that can have no permit shows no fence either, and no cluster undoes another's write."""

import contextlib
import contextvars
import errno
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import pandas as pd
import pytest
import zarr

from tests.client.test_concealed_fences import WRITERS, array, counter, leftovers, opened, rows
from tests.faults.rig import PATIENCE, Rig
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import Client, TaskError
from tidegraph.client.holding import holding
from tidegraph.errors import CannotRetry, GraphLost
from tidegraph.graph.writes import sites

pytestmark = pytest.mark.filterwarnings(
    "ignore:Consolidated", "ignore::tidegraph.UnsavedResultsWarning"
)


@pytest.fixture
def no_attributes(monkeypatch):
    """As on NFS 3. Workers find none, since the client sets none."""

    def unsupported(*_, **__):
        raise OSError(errno.ENOTSUP, "Operation not supported")

    for name in ("getxattr", "setxattr", "listxattr", "removexattr"):
        monkeypatch.setattr(os, name, unsupported)


def leave_room(monkeypatch, count):
    def limited(path, name, *args, original=os.setxattr):
        if len({name, *os.listxattr(path)}) > count:
            raise OSError(errno.ENOSPC, "No space left on device")
        original(path, name, *args)

    monkeypatch.setattr(os, "setxattr", limited)


def contents(top):
    return {path: path.is_file() and path.read_bytes() for path in top.rglob("*")}


def rewrite(top, like):
    """What another cluster's writer would leave, had it seen no claim."""
    time.sleep(0.011)  # for a kernel's coarsest clock to tick
    shutil.copytree(like, top, dirs_exist_ok=True, copy_function=shutil.copyfile)
    return contents(top)


@pytest.mark.parametrize(
    ("folder", "kind"),
    [
        *(("no attributes", kind) for kind in WRITERS),
        *((x, kind) for x in ("sticky", "full", "nearly full") for kind in ("one csv", "xarray")),
    ],
)
def test_programs_count_what_they_would_serially(
    client, tmp_path, monkeypatch, request, folder, kind
):
    def run(top, write=WRITERS[kind]):
        top.mkdir(0o1700 if folder == "sticky" else 0o700)
        before, between = logs = top.with_suffix(".before"), top.with_suffix(".between")
        write(top / "a", counter(top, before)())
        number = counter(top, between)(write(top / "a", 1, compute=False))
        dask.compute(write(top / "b", number, compute=False))
        return [x.read_text() for x in logs], sorted(x.relative_to(top) for x in top.rglob("*"))

    if folder == "no attributes":
        request.getfixturevalue("no_attributes")
    elif folder != "sticky":  # a fence takes three, and its staging folder one more
        leave_room(monkeypatch, 0 if folder == "full" else 3)
    ours = run(tmp_path / "ours")
    assert not leftovers(tmp_path)
    client.close()
    with dask.config.set(scheduler="sync"):
        assert ours == run(tmp_path / "serial")


@pytest.mark.parametrize("when", ["before", "between"])
@pytest.mark.parametrize("kind", ["csv", "one csv", "hdf", "store"])
def test_a_graph_fails_and_leaves_alone_what_was_written_since_its_call(
    client, tmp_path, no_attributes, kind, when
):
    write, out, newer = WRITERS[kind], tmp_path / "out", tmp_path / "newer"
    out.mkdir(), newer.mkdir()
    write(newer / "a", 2)
    first = when == "between" and write(out / "first", 1, compute=False)
    wait = waits_for(gate := tmp_path / "gate", started := tmp_path / "started")
    job = client.submit(write(out / "a", dask.delayed(wait)(first), compute=False))
    eventually(started.exists, PATIENCE)
    theirs = rewrite(out, newer)
    gate.touch()
    with pytest.raises(TaskError, match="another cluster"):
        job.result(PATIENCE)
    with pytest.raises(CannotRetry):
        job.retry()
    assert {x: data for x, data in contents(out).items() if ".tidegraph-" not in str(x)} == theirs


@pytest.mark.parametrize("kind", ["csv", "one csv"])
@pytest.mark.parametrize(
    "clients",
    [{"kind": "nfs", "inode": 0}, {"host": "another", "boot": "another"}],
    ids=["no mount", "its own disk"],
)
def test_a_worker_that_has_another_folder_at_that_path_writes_nothing(
    client, tmp_path, monkeypatch, kind, clients
):
    monkeypatch.setattr(sites, "of", lambda folder, of=sites.of: of(folder)._replace(**clients))
    tmp_path.chmod(0o1700)
    with pytest.raises(TaskError, match="was not written"):
        WRITERS[kind](tmp_path / "a", 1)
    assert not os.listdir(tmp_path)


def test_a_call_writes_no_more_in_a_store_that_was_replaced_while_it_waited(client, tmp_path):
    (out := tmp_path / "out").mkdir(0o1700)

    def replace():
        time.sleep(0.011)
        (out / "a/.zgroup").write_text('{"zarr_format": 2}')
        return 1

    with pytest.raises(GraphLost), holding(trees=[f"{out}/a"], store=f"{out}/a", for_graph=True):
        group = zarr.open_group(out / "a", mode="w", zarr_format=2)
        dask.delayed(lambda: os.listdir(out))().compute()
        group.attrs["first"] = 1
        dask.delayed(replace)().compute()
        straggler = contextvars.copy_context()  # as one of Zarr's threads has
        group.attrs["second"] = 2
    with pytest.raises(GraphLost):
        straggler.run(group.attrs.update, third=3)
    assert dict(zarr.open_group(out / "a").attrs) == {"first": 1}


@pytest.mark.parametrize("is_watched", [True, False])
def test_another_clusters_writer_waits_for_a_client_on_its_machine_and_ousts_any_other_job(
    cluster, tmp_path, is_watched
):
    wait, target = waits_for(gate := tmp_path / "gate"), opened(out := tmp_path / "out")
    out.chmod(0o1700)
    store = da.store(array(dask.delayed(wait)()), target, compute=False)
    script = f"""if True:
        import pathlib, zarr
        from tidegraph.graph.writes.claims import Claims, rivals
        def outlast(watch, fences, *args, original=rivals.Watch.outlast):
            if fences:
                pathlib.Path({str(waiting := tmp_path / "waiting")!r}).touch()
            return original(watch, fences, *args)
        rivals.Watch.outlast = outlast
        (claims := Claims()).add({str(out)!r}, "")
        claims.take(None)
        zarr.open_array({str(out)!r})[:] = [0, 2]
        claims.close()
    """
    with ThreadPoolExecutor() as threads, Client(cluster) as first, Client(cluster) as second:
        job = first.submit(store, detach=True)
        if not is_watched:
            first.close()
        rival = threads.submit(subprocess.run, [sys.executable, "-c", script], check=True)
        eventually(lambda: rival.done() or (is_watched and waiting.exists()), PATIENCE)
        gate.touch()
        failure = threads.submit(second.job(job.id).result, PATIENCE).exception()
        rival.result(PATIENCE)
        second.job(job.id).cancel()
    assert failure is None if is_watched else "another cluster" in str(failure)
    assert target[:].tolist() == [0, 2]


@pytest.mark.parametrize("kind", ["regions", "names"])
def test_what_a_graph_has_not_claimed_may_be_written_meanwhile(
    client, tmp_path, no_attributes, kind
):
    def write(n, number):
        if kind == "names":
            return rows(number).to_csv([f"{out}/{x}.csv" for x in (n, n + 2)], compute=False)
        return da.store(array(number)[:1], target, regions=(slice(n, n + 1),), compute=False)

    target = opened(out := tmp_path / "out")
    job = client.submit(write(0, dask.delayed(waits_for(gate := tmp_path / "gate"))()))
    client.submit(write(1, 2)).result(PATIENCE)
    target.attrs["units"] = "K"
    gate.touch()
    job.result(PATIENCE)
    found = [pd.read_csv(path).n[0] for path in sorted(out.glob("*.csv"))]
    assert (found if kind == "names" else target[:].tolist() * 2) == [1, 2, 1, 2]


def test_a_graph_may_write_a_file_twice_and_a_task_change_one_that_is_done(
    client, tmp_path, no_attributes
):
    def edit(*_):
        subprocess.run(["sed", "-i", "s/n/m/", tmp_path / "done-0.csv"], check=True)
        return 2

    def append(number):
        return rows(number).to_hdf(tmp_path / "a.h5", "t", append=True, compute=False)

    done = rows(1).to_csv(f"{tmp_path}/done-*.csv", compute=False)
    append(dask.delayed(edit)(done, append(1))).compute()
    assert pd.read_hdf(tmp_path / "a.h5").n.tolist() == [1, 1, 2, 2]


@pytest.mark.parametrize("has_written", [False, True])
def test_a_failed_job_is_retried(client, tmp_path, no_attributes, has_written):
    count = counter(out := tmp_path / "out", log := tmp_path / "missing" / "log")
    last = array(count(has_written and dask.delayed(waits_for(out / "c/0"))()))
    whole = da.concatenate([array(7)[:1], last[1:]]) if has_written else last
    job = client.submit(da.store(whole, opened(out), compute=False))
    with pytest.raises(TaskError):
        job.result(PATIENCE)
    log.parent.mkdir()
    job.retry().result(PATIENCE)
    assert (has_written or log.read_text() == "2 1") and opened(out)[:].tolist() == [7, 7]


def test_a_retry_is_refused_while_its_folder_has_no_room_for_its_permit(
    client, tmp_path, monkeypatch
):
    count = counter(out := tmp_path / "out", log := tmp_path / "missing" / "log")
    job = client.submit(da.store(array(count()), opened(out), compute=False))
    with contextlib.suppress(TaskError):
        job.result(PATIENCE)
    log.parent.mkdir()
    with monkeypatch.context() as patch, pytest.raises(CannotRetry, match="no room"):
        leave_room(patch, 0)
        job.retry()
    job.retry().result(PATIENCE)
    assert log.read_text() == "2 1"


@pytest.mark.slow
def test_a_graph_knows_its_own_files_after_a_restart(tmp_path, no_attributes):
    wait = waits_for(gate := tmp_path / "gate", started := tmp_path / "started")
    first = da.store(array(5), target := opened(tmp_path / "out"), compute=False)
    second = da.store(array(dask.delayed(wait)(first)), target, compute=False)
    with Rig(tmp_path) as rig:
        rig.start(1)
        job = rig.client.submit(second)
        eventually(started.exists, PATIENCE)
        rig.restart()
        gate.touch()
        job.result(PATIENCE)
    assert target[:].tolist() == [1, 1] and not leftovers(tmp_path / "out")
