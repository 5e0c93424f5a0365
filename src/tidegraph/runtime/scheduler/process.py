"""Start a scheduler: take over the cluster file, listen, and run until told to stop."""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import socket
import sys
import time
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from tidegraph.net.auth.clusterfile import (
    Certificates,
    ClusterFile,
    make_private_folder,
    private_folder,
    real_name,
    workers_file,
    write_private,
)
from tidegraph.net.auth.credentials import ADMIN, WORKER, Credential
from tidegraph.net.auth.tls import generate_certificate
from tidegraph.net.auth.users import prepare_list
from tidegraph.net.failures import ClusterFileError
from tidegraph.net.sockets import (
    is_loopback,
    is_wildcard,
    join_address,
    listen,
    raise_file_limit,
    split_address,
)
from tidegraph.runtime.checkpoints.folders import Folders, make_root, root_of
from tidegraph.runtime.scheduler import heap, standby
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.driver import Driver, Outdated, Service
from tidegraph.runtime.scheduler.sessions.shelves import kept_lacking, storage_in_use
from tidegraph.runtime.scheduler.state import (
    former,
    recovery,
    register,
    relocation,
    renewal,
    roster,
    stakes,
)
from tidegraph.runtime.scheduler.state.files import About, filed_data
from tidegraph.runtime.scheduler.state.folder import Forestalled, StateError, StateFolder
from tidegraph.runtime.scheduler.state.ledger import Ledger
from tidegraph.runtime.scheduler.state.marks import Marks
from tidegraph.runtime.scheduler.state.mirror import NoMirror
from tidegraph.runtime.scheduler.state.recovery import Recovered
from tidegraph.runtime.scheduler.state.roll_call import RollCall

logger = logging.getLogger(__name__)

_FAREWELL_SECONDS = 0.02  # for the last frames to reach the kernel
_SWITCH_SECONDS = 0.0005  # a sync's thread waits so long for the GIL, after each of its 20 calls


def run(config: SchedulerConfig, services: Sequence[Service]) -> None:
    raise_file_limit()
    uvloop.run(_serve(config, services))


@contextlib.asynccontextmanager
async def scheduler(
    config: SchedulerConfig,
    services: Sequence[Service] = (),
    before_loading: Callable[[], None] = lambda: None,
) -> AsyncIterator[Driver]:
    """A scheduler on the running loop. It leaves signals and the heap alone."""
    async with contextlib.AsyncExitStack() as stack:
        previous, state_folder = await _take_over(config, stack)
        before_loading()
        found = await relocation.locate(config.cluster_file, config.state_dir)
        sock = stack.enter_context(_listen(config, None if found.is_copy else previous))
        claimed = state_folder.latest() if state_folder else None
        cluster = _next_cluster(config, previous, sock, claimed[0] if claimed else 0)
        cluster = renewal.inherit(config.cluster_file, cluster, state_folder, is_new=not previous)
        roll = RollCall(config, cluster, found, has_run=bool(previous and previous.epoch))
        cluster = await roll.look()
        roll.before_reading()
        relocation.settle(config.cluster_file, found)
        claimed_at, recovered, mirror = time.monotonic(), None, roll.mirror()
        if state_folder is None:
            roll.before_starting_afresh()
        else:
            recovered = _recover(config.cluster_file, state_folder, mirror, previous, cluster, roll)
            cluster = renewal.settle(
                config.cluster_file, cluster, recovered.ledger if recovered else None
            )
            lease = recovered.core.settings.lease if recovered else config.settings.lease
            if lease != config.settings.lease:
                logger.warning("the lease stays at %g s, since workers still count on it", lease)
            config = _with_settings(config, durable=True, overtaking=True, lease=lease)
            config = _with_settings(config, refuge=config.drain_space)
        folders, problem = None, ""
        try:
            folders = await _checkpoint_folders(config, cluster, recovered, roll)
        except OSError as error:
            problem = f"{error}; there will be none until the scheduler is restarted"
            logger.error("cannot keep checkpoints on storage: %s", problem)
            config = _with_settings(config, storage_away=True)
        if folders is not None:
            stack.push_async_callback(folders.close, partial(_is_last, config, cluster))
            config = _with_settings(config, storage=True)
            if mirror.root is None:
                (mirror := roll.mirror(is_storage_made=True)).claim()
        if config.checkpoint_bucket:
            config = _with_settings(config, storage=True)
        await roll.record(has_storage=folders is not None)
        owners = [graph.owner for graph in recovered.ledger.jobs()] if recovered else []
        prepare_list(config.cluster_file, owners)
        # The default mirror is hidden with the whole of the cluster's folder on storage.
        hidden = mirror.root and (mirror.root if config.state_mirror else mirror.root.parent)
        copies = await former.other_copies(config.cluster_file, config.state_dir, hidden)
        config = replace(config, copies=copies, originals=sorted(roll.originals))
        config = _with_settings(config, shelves=bool(folders or state_folder))
        driver = Driver(config, cluster, sock, folders, state_folder, recovered, mirror)
        driver.checkpoint_error = problem
        stack.push_async_callback(asyncio.sleep, _FAREWELL_SECONDS)
        stack.callback(driver.close)
        await driver.start(recovered, claimed_at, roll.given_up_roots())
        for keeper in _roster_keepers(config.cluster_file, state_folder, mirror):
            following = roster.follow(config.cluster_file, keeper)
            stack.callback(asyncio.create_task(following).cancel)
        for service in services:
            await stack.enter_async_context(service(driver))
        if driver.state.is_superseded():  # while we were frozen
            await driver.stopped
        _publish(config.cluster_file, previous, cluster)
        driver.open()
        logger.info(
            "scheduler at %s, epoch %d, %s",
            cluster.address,
            cluster.epoch,
            "encrypted" if cluster.tls else "not encrypted",
        )
        try:
            yield driver
        except Outdated as error:
            assert state_folder is not None
            mirror.disown()
            recovery.give_up(state_folder, str(error))
            raise
        await driver.hand_over()
        is_clean = state_folder and not (driver.state.lapse or driver.stopped.exception())
        if is_clean and not (stakes.detached_jobs(driver.core) or driver.state.is_superseded()):
            register.note_idle(config.cluster_file)


async def _take_over(
    config: SchedulerConfig, stack: contextlib.AsyncExitStack
) -> tuple[ClusterFile | None, StateFolder | None]:
    """Make sure that no other scheduler is running, and lock the state folder."""
    previous = None if config.standby else await _previous_cluster(config.cluster_file)
    make_private_folder(config.cluster_file)
    if config.state_dir is None:
        return previous, None
    folder = stack.enter_context(contextlib.closing(StateFolder(config.state_dir)))
    if config.standby:
        await standby.await_turn(folder, config.cluster_file, config.settings.lease)
        previous = _read_cluster(config.cluster_file)  # and no waiting, from here to the claim
    elif not folder.try_lock():
        raise StateError(
            f"another scheduler is using {folder.root}. Stop it first, or use --standby, "
            "which also takes over from one that is frozen"
        )
    return previous, folder


def _recover(
    cluster_file: Path,
    folder: StateFolder,
    mirror: NoMirror,
    previous: ClusterFile | None,
    cluster: ClusterFile,
    roll: RollCall,
) -> Recovered | None:
    began, marks = time.monotonic(), Marks(cluster_file, cluster, mirror)
    last_epoch = marks.sign(previous.epoch, 0) if previous else None
    with recovery.keeping_it_on_error(folder.root):
        try:
            about = About.of(cluster)
            state = recovery.claim_and_recover(
                folder, cluster.epoch, about, marks, last_epoch, mirror, roll.before_starting_afresh
            )
        except FileNotFoundError:
            folder.check()  # most likely, another standby has taken the state meanwhile
            raise
        for keeper in _roster_keepers(cluster_file, folder, mirror):
            roster.recover(cluster_file, keeper)
    if state is not None and state.ledger.jobs() and previous and previous.tls != cluster.tls:
        was, flag = ("", "--tls") if previous.tls else ("not ", "--no-tls")
        raise StateError(
            f"the cluster was {was}encrypted, and changing that would shut out the workers and "
            f"clients of the graphs in {folder.root}. Start with {flag} until those have ended"
        )
    if state is not None:
        if marks.outdates(marks.in_mirror(), state.ledger):
            roll.before_dropping_steps()
        lacking = kept_lacking(state.core, folder.path)
        lacking += [x for x in filed_data(state.ledger) if not os.path.exists(f"{state.path}/{x}")]
        roll.before_resuming(stakes.detached_jobs(state.core), lacking)
        logger.info(
            "resuming %d graphs and %d workers, which took %.1f s to read from %s",
            len(state.ledger.jobs()),
            len(state.ledger.workers),
            time.monotonic() - began,
            folder.root,
        )
    return state


def _roster_keepers(cluster_file: Path, state: StateFolder | None, mirror: NoMirror) -> list[Path]:
    """A state in the private folder would be lost or restored with the list itself."""
    keepers = [mirror.root] if mirror.root else []
    if state and not state.root.resolve().is_relative_to(private_folder(cluster_file).resolve()):
        keepers.append(state.path)
    return keepers


def _is_last(config: SchedulerConfig, cluster: ClusterFile) -> bool:
    """Whether this scheduler leaves nothing to resume, and has no successor yet."""
    if config.state_dir is not None:
        return False
    exists = config.cluster_file.exists()
    return not exists or ClusterFile.read(config.cluster_file).epoch <= cluster.epoch


def _with_settings(config: SchedulerConfig, **changes: object) -> SchedulerConfig:
    return replace(config, settings=msgspec.structs.replace(config.settings, **changes))


def _publish(path: Path, previous: ClusterFile | None, cluster: ClusterFile) -> None:
    """Nobody is admitted before the new epoch is on disk, so no two schedulers share one."""
    write_private(workers_file(path), cluster.issue(WORKER))
    cluster.write(real_name(path))
    for failure in cluster.redirect_issued(path, previous.address if previous else ""):
        logger.warning("an issued file may be out of date: %s", failure)


async def _checkpoint_folders(
    config: SchedulerConfig, cluster: ClusterFile, recovered: Recovered | None, roll: RollCall
) -> Folders | None:
    if config.checkpoint_dir is None:
        return None
    if problem := roll.storage_problem():
        raise OSError(problem)
    in_use = set[Path]()
    if recovered and not roll.is_storage_given_up():
        in_use = storage_in_use(recovered.core)
        if stakes.has_precious_packs(recovered.core):
            in_use |= roll.used_storage()
    root = await make_root(root_of(config.checkpoint_dir, cluster.seals), in_use)
    ledger = recovered.ledger if recovered else Ledger(cluster.epoch)
    folders = Folders(root, ledger.origin, config.settings.checkpoint_seconds / 2, ledger.graphs)
    folders.mark_root()
    return folders


async def _serve(config: SchedulerConfig, services: Sequence[Service]) -> None:
    while True:
        # An old state would give out names that have been used, so nothing of it can be kept.
        with contextlib.suppress(Outdated, *[Forestalled] * config.standby):
            # Collections would take most of the time that a large state takes to load.
            async with scheduler(config, [_owning_the_process, *services], gc.disable) as driver:
                await driver.stopped
            return


@contextlib.asynccontextmanager
async def _owning_the_process(driver: Driver) -> AsyncIterator[None]:
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, driver.stop)
    heap.map_large_blocks()
    sys.setswitchinterval(_SWITCH_SECONDS)
    collector = asyncio.create_task(heap.collect_when_cheap(driver.weigh, driver.core.graphs))
    try:
        yield
    finally:
        collector.cancel()


async def _previous_cluster(path: Path) -> ClusterFile | None:
    if (previous := _read_cluster(path)) is None or not await standby.is_answering(previous):
        return previous
    raise ClusterFileError(f"the scheduler of {path} is still running, at {previous.address}")


def _read_cluster(path: Path) -> ClusterFile | None:
    if not path.exists() or not path.stat().st_size:
        return None
    if path.stat().st_uid != os.getuid():
        raise ClusterFileError(f"{path} belongs to another user, who may know its secrets")
    previous = ClusterFile.read(path)
    if previous.credential.principal != ADMIN:
        raise ClusterFileError(f"{path} is an analyst's or a worker's file, not a scheduler's")
    return previous


def _listen(config: SchedulerConfig, previous: ClusterFile | None) -> socket.socket:
    host, port = split_address(config.listen)
    if port or previous is None:
        return listen(host, [port])
    # Analysts hold copies of the address, which stay good if the port does.
    return listen(host, [split_address(previous.address)[1], 0])


def _next_cluster(
    config: SchedulerConfig, previous: ClusterFile | None, sock: socket.socket, last: int
) -> ClusterFile:
    bound, port = sock.getsockname()[:2]
    asked, _ = split_address(config.listen)
    host = config.advertise or (socket.gethostname() if is_wildcard(bound) else asked)
    tls = None
    kept = previous.tls if previous else None  # which every issued file pins
    if config.tls or (config.tls is None and (kept or not is_loopback(bound))):
        tls = kept or Certificates(
            generate_certificate("scheduler"), generate_certificate("worker")
        )
    return ClusterFile(
        join_address(host, port),
        previous.credential if previous else Credential.generate(),
        tls,
        # The files guard against a clock that was set back, and the clock against lost files.
        max(previous.epoch + 1 if previous else 1, last + 1, int(time.time())),
        join_address(host, port),
        previous.inherited if previous else msgspec.UNSET,
    )
