"""What is left of T88, and what a fix of it must not break: its last one corrupted data."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import dask.array as da
import numpy as np
import pytest
import zarr

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster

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
def test_another_clusters_later_write_prevails_in_a_sticky_folder(client, tmp_path, held, later):
    def load(block, block_id):
        while block_id[0] in held and not (tmp_path / "go").exists():
            time.sleep(0.01)
        return block

    target = zarr.create_array(out := tmp_path / "out", shape=2, chunks=1, dtype=int)
    out.chmod(0o1700)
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


@open_bug("T88: a lost writer's draft keeps the fence in sight (F27)")
def test_a_program_that_runs_again_after_a_lost_write_sees_no_fence(client, tmp_path):
    def count_hidden(block):
        with suppress(FileExistsError):
            (tmp_path / "crashed").mkdir()
            os.replace = lambda *names: (
                os.kill(os.getpid(), signal.SIGKILL)
                if os.path.isfile(names[0])
                else os.rename(*names)
            )
        return block * int(subprocess.check_output("ls -A | wc -l", shell=True, cwd=out))

    target = zarr.create_array(out := tmp_path / "out", shape=1, dtype=int)
    da.store(da.ones(1, dtype=int).map_blocks(count_hidden, meta=np.empty(0, int)), target)
    expect(target[0] == 1, f"it counted {target[0]} entries")
