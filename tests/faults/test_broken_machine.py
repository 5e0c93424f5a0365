"""A machine whose Python is broken, so that executors cannot start, or lacks some calls."""

import os
import subprocess
import sys

import pytest

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster

# Executors are the only processes that are given a hash seed of 0.
SABOTAGE = """
import os
if os.environ.get("PYTHONHASHSEED") == "0" and os.path.exists({flag!r}):
    os._exit(1)
"""


def test_a_worker_that_can_run_nothing_leaves_and_its_tasks_go_elsewhere(tmp_path, monkeypatch):
    broken = tmp_path / "broken"
    broken.touch()
    (tmp_path / "sitecustomize.py").write_text(SABOTAGE.format(flag=str(broken)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    with LocalCluster(workers=1) as cluster, Client(cluster) as client:
        job = client.submit({"x": (sum, [1, 2])}, "x")
        eventually(lambda: not cluster.worker_pids)
        broken.unlink()
        cluster.add_workers(1)
        assert job.result(60) == 3


# What conda-forge's Python 3.13 lacks, since it is built for an old C library.
AS_CONDA = """
import fcntl, os, signal
for module in (fcntl, os, signal):
    for name in dir(module):
        if name.startswith(("memfd_", "MFD_", "RWF_", "pidfd_")) or "_SEAL" in name:
            delattr(module, name)
def preadv(fd, buffers, offset, flags=0, read=os.preadv):
    if flags:
        raise NotImplementedError("preadv2: flags unavailable on this platform")
    return read(fd, buffers, offset)
os.preadv = preadv
"""
SPILLS = """
import dask.array as da, tidegraph
with tidegraph.LocalCluster(1, memory_limit="500MB") as cluster, tidegraph.Client(cluster):
    kept = da.arange(8 * 10**7, chunks=10**6).persist()
    assert kept[::10**6].compute().sum() == 3160 * 10**6
    assert kept.compute()[-1] == 8 * 10**7 - 1
"""


@pytest.mark.slow
def test_a_python_that_was_built_for_old_systems_runs_graphs(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(AS_CONDA)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    subprocess.run([sys.executable, "-c", SPILLS], check=True, timeout=120)
