"""The scheduler as a process: started, frozen, killed and started again."""

import asyncio
import contextlib
import signal
import subprocess
import sys

import msgspec
import pytest

from tests.scheduler.scripted import Crowd, running
from tests.support.loops import on_loop, until
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.users import add_user
from tidegraph.net.failures import ClusterFileError
from tidegraph.protocol.wire import AskStatus

MAIN = """
import sys
from pathlib import Path
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.runtime.scheduler import SchedulerConfig
from tidegraph.runtime.scheduler import run_scheduler

settings = SchedulerSettings(lease=float(sys.argv[2]))
run_scheduler(SchedulerConfig(Path(sys.argv[1]), settings=settings))
"""


@contextlib.asynccontextmanager
async def process(path, lease=15.0):
    def epoch():
        return ClusterFile.read(path).epoch if path.exists() else 0

    before = epoch()
    with subprocess.Popen([sys.executable, "-c", MAIN, path, str(lease)]) as child:
        try:
            await until(lambda: epoch() > before)
            yield child
        finally:
            child.kill()


@on_loop
async def test_everyone_comes_back_to_a_restarted_scheduler(tmp_path):
    path = tmp_path / "cluster.json"
    async with contextlib.aclosing(Crowd(path)) as crowd:
        async with process(path):
            first = ClusterFile.read(path)
            worker = await crowd.worker()
            client = await crowd.client(crowd.copy("ada.json", add_user(path, "ada")))
        async with process(path) as child:
            second = ClusterFile.read(path)
            assert (second.address, second.credential) == (first.address, first.credential)
            await until(lambda: len(worker.welcomes) == len(client.welcomes) == 2)
            assert worker.ends == ["the scheduler has restarted"]
            assert await client.result(await client.submit([b"again"])) == [b"again"]

            child.terminate()
            await until(lambda: client.ends[1:] == ["the scheduler has shut down"])
            assert child.wait() == 0


@pytest.mark.parametrize(
    ("lease", "seconds"), [(2.0, 5), pytest.param(15.0, 60, marks=pytest.mark.slow)]
)
@on_loop
async def test_a_frozen_scheduler_costs_no_worker_client_or_link(tmp_path, lease, seconds):
    path = tmp_path / "cluster.json"
    async with process(path, lease) as child, contextlib.aclosing(Crowd(path)) as crowd:
        worker, client = await crowd.worker(), await crowd.client()
        child.send_signal(signal.SIGSTOP)
        graph = await client.submit([b"meanwhile"])
        await asyncio.sleep(seconds)
        child.send_signal(signal.SIGCONT)
        assert await client.result(graph) == [b"meanwhile"]
        await asyncio.sleep(0.5)
        assert (await client.ask(AskStatus)).result.driver.longest_stall > seconds - 1
        assert not (worker.ends or client.ends or worker.links or client.links)


@on_loop
async def test_the_epoch_grows_even_if_the_clock_was_set_back(tmp_path):
    async with running(tmp_path) as (driver, crowd):
        future = driver.cluster.epoch + 10**6
    msgspec.structs.replace(driver.cluster, epoch=future).write(crowd.path)
    async with running(tmp_path) as (driver, _):
        assert driver.cluster.epoch == future + 1


@on_loop
async def test_a_second_scheduler_does_not_take_a_running_ones_file(tmp_path):
    async with process(tmp_path / "cluster.json"):
        with pytest.raises(ClusterFileError, match="still running"):
            async with running(tmp_path):
                pass


@pytest.mark.parametrize(
    ("listen", "tls", "encrypted"),
    [("127.0.0.1:0", None, False), ("0.0.0.0:0", None, True), ("0.0.0.0:0", False, False)],
)
@on_loop
async def test_encryption_is_the_default_off_loopback(tmp_path, listen, tls, encrypted):
    async with running(tmp_path, listen=listen, advertise="localhost", tls=tls) as (driver, crowd):
        assert (driver.cluster.tls is not None) == encrypted
        assert (await crowd.client()).welcomes
