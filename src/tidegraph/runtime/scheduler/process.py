"""Start a scheduler: take over the cluster file, listen, and run until told to stop."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import uvloop

from tidegraph.net import blocking
from tidegraph.net.clusterfile import Certificates, ClusterFile
from tidegraph.net.credentials import ADMIN, Credential
from tidegraph.net.failures import ClusterFileError
from tidegraph.net.sockets import (
    is_loopback,
    is_wildcard,
    join_address,
    listen,
    raise_file_limit,
    split_address,
)
from tidegraph.net.tls import generate_certificate
from tidegraph.runtime.scheduler import Service, heap
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.driver import Driver

logger = logging.getLogger(__name__)

_FAREWELL_SECONDS = 0.02  # for the last frames to reach the kernel


def run(config: SchedulerConfig, services: Sequence[Service]) -> None:
    raise_file_limit()
    uvloop.run(_serve(config, services))


@contextlib.asynccontextmanager
async def scheduler(
    config: SchedulerConfig, services: Sequence[Service] = ()
) -> AsyncIterator[Driver]:
    """A scheduler on the running loop. It leaves signals and the heap alone."""
    previous = _previous_cluster(config.cluster_file)
    async with contextlib.AsyncExitStack() as stack:
        sock = stack.enter_context(_listen(config, previous))
        cluster = _next_cluster(config, previous, sock)
        driver = Driver(config, cluster, sock)
        stack.push_async_callback(asyncio.sleep, _FAREWELL_SECONDS)
        stack.callback(driver.close)
        for service in services:
            await stack.enter_async_context(service(driver))
        # Nobody is admitted before the new epoch is on disk, so no two schedulers share one.
        cluster.write(config.cluster_file)
        driver.open()
        logger.info(
            "scheduler at %s, epoch %d, %s",
            cluster.address,
            cluster.epoch,
            "encrypted" if cluster.tls else "not encrypted",
        )
        yield driver


async def _serve(config: SchedulerConfig, services: Sequence[Service]) -> None:
    async with scheduler(config, [_owning_the_process, *services]) as driver:
        await driver.stopped


@contextlib.asynccontextmanager
async def _owning_the_process(driver: Driver) -> AsyncIterator[None]:
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, driver.stop)
    heap.map_large_blocks()
    collector = asyncio.create_task(heap.collect_when_cheap(driver.weigh))
    try:
        yield
    finally:
        collector.cancel()


def _previous_cluster(path: Path) -> ClusterFile | None:
    if not path.exists() or not path.stat().st_size:
        return None
    if path.stat().st_uid != os.getuid():
        raise ClusterFileError(f"{path} belongs to another user, who may know its secrets")
    previous = ClusterFile.read(path)
    if previous.credential.principal != ADMIN:
        raise ClusterFileError(f"{path} is an analyst's or a worker's file, not a scheduler's")
    try:
        sock, _ = blocking.dial(previous.address, previous.scheduler_ticket(), timeout=2.0)
    except OSError:
        return previous
    sock.close()
    raise ClusterFileError(f"the scheduler of {path} is still running, at {previous.address}")


def _listen(config: SchedulerConfig, previous: ClusterFile | None) -> socket.socket:
    host, port = split_address(config.listen)
    if port or previous is None:
        return listen(host, [port])
    # Analysts hold copies of the address, which stay good if the port does.
    return listen(host, [split_address(previous.address)[1], 0])


def _next_cluster(
    config: SchedulerConfig, previous: ClusterFile | None, sock: socket.socket
) -> ClusterFile:
    bound, port = sock.getsockname()[:2]
    asked, _ = split_address(config.listen)
    host = config.advertise or (socket.gethostname() if is_wildcard(bound) else asked)
    tls = None
    if config.tls or (config.tls is None and not is_loopback(bound)):
        tls = previous.tls if previous else None
        tls = tls or Certificates(generate_certificate("scheduler"), generate_certificate("worker"))
    return ClusterFile(
        join_address(host, port),
        previous.credential if previous else Credential.generate(),
        tls,
        # The file guards against a clock that was set back, and the clock against a lost file.
        max(previous.epoch + 1 if previous else 1, int(time.time())),
    )
