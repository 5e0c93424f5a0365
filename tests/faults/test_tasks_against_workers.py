"""A task that keeps taking workers down is named, and no client can make a worker leave."""

import asyncio
import os
import shutil
import signal
import subprocess
import threading
import time

import numpy as np
import psutil
import pytest

from tests.faults.rig import AMPLE, NO_STATE, PATIENCE
from tests.faults.test_broken_machine import SABOTAGE
from tests.support.waiting import eventually
from tidegraph import TaskError
from tidegraph.net.auth.users import add_user
from tidegraph.net.transfer import fetcher
from tidegraph.net.transfer.frames import MOST_VALUES, TransferError
from tidegraph.protocol.control import Peer
from tidegraph.runtime.worker.memory import private_bytes

pytestmark = pytest.mark.slow

# A bug in the worker, which one task's result sets off.
FLAW = """
import sys
if "worker" in sys.orig_argv:
    from tidegraph.runtime.worker import incarnation as i
    def upload(self, order, real=i.Incarnation._upload):
        assert not any(b"poison" in self.memory[x] for x in order.assignments)
        real(self, order)
    i._PERFORM[i.io.Upload] = upload
"""


def test_a_task_that_breaks_each_worker_is_named_and_its_neighbour_is_not(
    rig, diary, tmp_path, monkeypatch
):
    (tmp_path / "site").mkdir()
    (tmp_path / "site" / "sitecustomize.py").write_text(FLAW)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=os.pathsep)
    rig.start()
    rig.add_worker("--slots=2")
    innocent = rig.client.submit({"innocent": (diary.wait, "open", 7)}, "innocent")
    rig.started("innocent")
    with pytest.raises(TaskError, match="odd"):
        rig.client.submit({"odd": (str.lower, "POISON")}, "odd").result(30)
    diary.open("open")
    assert innocent.result(PATIENCE) == 7
    del rig.client  # the audit would object to the tracebacks


def test_a_task_that_gets_each_worker_killed_for_memory_is_named(rig):
    def hog():
        held = []
        while True:
            held.append(b"x" * 5_000_000)
            time.sleep(0.005 if len(held) < 200 else 10)

    def contain():
        """As a kernel would, a little before the worker's own limit."""
        while not over.wait(0.005):
            if worker := next((w for w in rig.workers if w.process.poll() is None), None):
                family = psutil.Process(worker.pid).children(recursive=True)
                if sum(private_bytes(pid) for pid in [worker.pid, *(p.pid for p in family)]) > 6e8:
                    worker.kill()
                    rig.launch_worker("--memory-limit=620MB")
                    kills.append(worker)

    rig.start()
    rig.add_worker("--memory-limit=620MB")
    over, kills = threading.Event(), []
    (kernel := threading.Thread(target=contain)).start()
    try:
        with pytest.raises(TaskError, match=r"hog.*memory"):
            rig.client.submit({"hog": (hog,)}, "hog").result(60)
    finally:
        over.set()
        kernel.join()
    del rig.client


@pytest.mark.parametrize("check", [True, False], ids=["raises", "returns half"])
def test_a_run_whose_subprocess_got_a_notice_of_preemption_does_not_count(rig, tmp_path, check):
    def work():
        command = ["sh", "-c", f"mkfifo {tmp_path}/begun && exec sleep 60; echo 7"]  # not undone
        return int(subprocess.run(command, check=check, capture_output=True).stdout or 0)

    rig.start(1)
    job = rig.client.submit({"work": (work,)}, "work")
    eventually((tmp_path / "begun").exists)
    rig.workers[0].signal(signal.SIGTERM)
    rig.workers[0].process.wait(PATIENCE)
    rig.add_worker()
    assert job.result(PATIENCE) == 7


def test_a_worker_outlasts_its_folder(rig, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    rig.start(0, AMPLE, NO_STATE)
    worker = rig.add_worker(within=("env", f"--chdir={scratch}"))
    rig.client.submit(shutil.rmtree, scratch).result(PATIENCE)
    assert rig.connect().submit(abs, -1).result(20) == 1
    assert rig.connect().submit(abs, -2).result(20) == 2
    rig.restart()  # so that it joins as new
    rig.client = rig.connect()
    assert rig.client.submit(abs, -3).result(20) == 3
    assert worker.process.poll() is None


def test_a_worker_that_gives_up_says_so_in_its_status(rig, tmp_path, monkeypatch):
    (tmp_path / "site").mkdir()
    (tmp_path / "site" / "sitecustomize.py").write_text(SABOTAGE.format(flag=str(tmp_path)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=os.pathsep)
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    rig.start()
    assert rig.launch_worker().process.wait(PATIENCE) == os.EX_TEMPFAIL


def test_many_clients_leave_a_worker_descriptors_to_work_with(rig):
    rig.start()
    worker = rig.add_worker(within=("prlimit", "--nofile=256"))
    kept = rig.client.map(np.ones, range(10_000, 10_150))
    rig.client.gather(kept)
    for _ in range(60):
        assert rig.connect().submit(np.ones, 12_500).result(30).sum() == 12_500
    assert "Too many open files" not in rig.messages()
    assert worker.process.poll() is None
    del rig.client


def test_a_long_request_is_refused_and_one_within_the_limit_is_answered(rig, monkeypatch):
    async def ask(count: int):
        own = fetcher.Fetcher(issued.worker_ticket(), origin, fetcher.PrivateMemory(origin))
        try:
            return await own.fetch(Peer(view.worker, view.address, view.host), range(count), 30)
        finally:
            own.close()

    rig.start(1)
    (issued := add_user(rig.cluster_file, "ada")).write(rig.folder / "ada.json")
    ada = rig.connect(rig.folder / "ada.json")
    kept = [ada.submit(bytes, 10_000) for _ in range(20)]
    ada.gather(kept)
    view, origin = rig.view(rig.workers[0]), rig.client.status().driver.origin
    assert len(asyncio.run(ask(MOST_VALUES))) == len(kept)
    monkeypatch.setattr(fetcher, "MOST_VALUES", 2 * MOST_VALUES)
    with pytest.raises(TransferError, match="closed"):
        asyncio.run(ask(MOST_VALUES + 1))
    ada.close()
