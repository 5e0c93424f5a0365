"""T88, and what its fix must not break: an earlier one corrupted data."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress

import dask
import dask.array as da
import numpy as np
import pytest
import zarr

from tests.bugs.marks import expect
from tests.client.test_unseen_fences import WRITERS
from tests.faults.rig import BRIEF, NO_SPARES, PATIENCE
from tests.support import folders
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError
from tidegraph.filesystem import anchors
from tidegraph.runtime.executor.files.recording import unrecorded

pytestmark = pytest.mark.slow

LATER = """
import sys, dask.array as da, tidegraph, zarr
with tidegraph.LocalCluster(1) as cluster, tidegraph.Client(cluster):
    target = zarr.open_array(sys.argv[1])
    print(flush=True)
    da.store(da.full(2, int(sys.argv[2]), chunks=1), target)
"""


@pytest.fixture
def client():
    with LocalCluster(1, slots=2) as cluster, Client(cluster) as own:
        yield own


@pytest.mark.parametrize(("held", "later"), [([1], 2), ([0, 1], 0)], ids=["F19", "F20"])
@pytest.mark.parametrize("make", [folders.sticky, folders.crowded])
def test_another_clusters_later_write_prevails(client, tmp_path, make, held, later):
    def load(block, block_id):
        while block_id[0] in held and not (tmp_path / "go").exists():
            time.sleep(0.01)
        return block

    target = zarr.create_array(out := tmp_path / "out", shape=2, chunks=1, dtype=int)
    make(out)
    ones = da.ones(2, chunks=1, dtype=int).map_blocks(load, meta=np.empty(0, int))
    job = client.submit(da.store(ones, target, compute=False))
    eventually(lambda: 0 in held or list(out.glob("c/0")), PATIENCE)
    command = [sys.executable, "-c", LATER, out, str(later)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as second:
        second.stdout.readline()
        with suppress(subprocess.TimeoutExpired):
            second.wait(5)  # which is its chance to overtake
        (tmp_path / "go").touch()
        job.result(PATIENCE)
    assert second.returncode == 0 and target[:].tolist() == [later, later]


def test_a_program_that_runs_again_after_a_lost_write_sees_no_fence(client, tmp_path):
    def count_hidden(block):
        with suppress(FileExistsError), unrecorded():
            (tmp_path / "crashed").mkdir()
            os.replace = lambda *names, **places: (
                os.kill(os.getpid(), signal.SIGKILL)
                if os.path.isfile(names[0])
                else os.rename(*names, **places)
            )
        return block * int(subprocess.check_output("ls -A | wc -l", shell=True, cwd=out))

    target = zarr.create_array(out := tmp_path / "out", shape=1, dtype=int)
    da.store(da.ones(1, dtype=int).map_blocks(count_hidden, meta=np.empty(0, int)), target)
    expect(target[0] == 1, f"it counted {target[0]} entries")


def recount(rig, kind, harm, *, is_chained=False, spared=0):
    """Harm a worker as it syncs a draft. Gives what a program before that write then counts."""

    def count_hidden(*_):
        def stall(descriptor, sync=os.fsync):
            path = os.readlink(f"/proc/self/fd/{descriptor}")
            is_draft = ".tidegraph-" in path and os.path.isfile(path) and "claim" not in path
            if is_draft and next(drafts) >= spared:
                with unrecorded():
                    (signs / "stalled").mkdir(exist_ok=True)
                time.sleep(PATIENCE)
            sync(descriptor)

        with suppress(FileExistsError), unrecorded():
            (signs / "counted").mkdir()
            os.fsync, drafts = stall, itertools.count()
            return 7
        count = subprocess.check_output("find | grep .tidegraph | wc -l", shell=True, cwd=out)
        (signs / "count").write_bytes(count)
        return 7

    rig.start(1, BRIEF, NO_SPARES)
    (out := (signs := rig.folder) / "out").mkdir()
    first = WRITERS["csv"](out / "a", 1, compute=False) if is_chained else ()
    write = WRITERS[kind](out / "b", dask.delayed(count_hidden)(first), compute=False)
    job = rig.client.submit(dask.delayed(list)([write]))
    eventually((signs / "stalled").exists, PATIENCE)
    getattr(rig.workers[0], harm)()
    rig.add_worker()
    job.result(PATIENCE)
    return int((signs / "count").read_text())


@pytest.mark.parametrize("kind", ["store", "csv", "one csv"])
@pytest.mark.parametrize(("harm", "is_chained"), [("kill", False), ("freeze", True)])
def test_a_program_sees_no_draft_of_a_lost_worker(rig, kind, harm, is_chained):
    assert recount(rig, kind, harm, is_chained=is_chained) == 0


def test_a_program_that_runs_again_after_a_finished_write_sees_no_fence(rig):
    expect(recount(rig, "csv", "kill", spared=1) == 0, "it is listed")


@pytest.mark.parametrize(
    "command",
    [
        "ls -A out | wc -l",
        "cd out && find . -mindepth 1 | wc -l",
        "tar czf a.tgz -C out . && tar tf a.tgz | sort",
        "cp -a out copy && find copy | sort",
        "ls out | wc -l; find out -name '*.nc' | wc -l; ls -A | wc -l; ls -a out",
        "tar cf a.tar --exclude '.tide*' out; tar cf b.tar -C out c; tar xf b.tar -C out",
        "mkdir more && cp -r more out 2>&1",
    ],
)
def test_no_usual_program_counts_or_copies_a_fence(client, tmp_path, command):
    def printed(top, **how):
        def run(_):
            top.with_suffix(".log").write_bytes(
                subprocess.check_output(command, shell=True, cwd=top)
            )
            return np.array([1])

        array = zarr.create_array(out := top / "out", shape=2, chunks=1, dtype=int)
        folders.crowded(out)
        first = da.store(da.ones(1, dtype=int), array, regions=(slice(0, 1),), compute=False)
        second = da.from_delayed(dask.delayed(run)(first), (1,), int)
        da.store(second, array, regions=(slice(1, 2),), **how)
        return top.with_suffix(".log").read_text()

    assert printed(tmp_path / "ours") == printed(tmp_path / "serial", scheduler="sync")


def test_programs_beside_live_writers_take_none_of_their_drafts(client, tmp_path):
    def run_program(block, _):
        return block + subprocess.call("true")

    first = WRITERS["store"](tmp_path / "a", 1, compute=False)
    after = da.from_delayed(dask.delayed(lambda _: np.int64(0))(first), (), int)
    target = zarr.create_array(tmp_path / "b", shape=600, chunks=1, dtype=int)
    da.store(da.arange(600, chunks=2).map_blocks(run_program, after, dtype=int), target)
    assert target[:].tolist() == list(range(600))


def test_a_worker_that_numbers_files_by_their_paths_notices_a_folder_made_again(tmp_path):
    def mount_by_sshfs():
        anchors._signs = lambda descriptor: [os.readlink(f"/proc/self/fd/{descriptor}"), "", ""]
        return 1

    def make_again(_):
        with unrecorded():  # as if on another machine
            shutil.rmtree(out)
            out.mkdir()
        return 2

    (out := tmp_path / "out").mkdir()
    with LocalCluster(1, slots=1) as cluster, Client(cluster), suppress(TaskError):
        first = WRITERS["csv"](out / "a", dask.delayed(mount_by_sshfs)(), compute=False)
        WRITERS["csv"](out / "b", dask.delayed(make_again)(first))
        expect(len(os.listdir(out)) == 4, "it succeeded without its first files")
