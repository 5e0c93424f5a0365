"""A machine on which executors cannot start, because its Python is broken."""

import os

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
