"""The parts of a worker that outlive an incarnation: its port, its signals and its dialing."""

import asyncio
import contextlib
import logging
import math
import os
import signal
import socket
import weakref
from collections.abc import Coroutine
from dataclasses import replace
from functools import partial
from typing import Any, Final

import uvloop

from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.credentials import Principal, Role
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.connections import Listener
from tidegraph.net.failures import Rejected
from tidegraph.net.sockets import (
    is_proxy_for,
    is_wildcard,
    join_address,
    listen,
    raise_file_limit,
    split_address,
)
from tidegraph.net.stream.dialer import worker_dialer
from tidegraph.net.transfer.server import TransferServer
from tidegraph.protocol.wire import (
    Roster,
    SchedulerToWorker,
    Unconfined,
    Welcome,
    WorkerHello,
    Writable,
)
from tidegraph.runtime.confinement import Policy
from tidegraph.runtime.confinement.shelter import FORMER_SECONDS
from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.worker import allowance, descriptors, guarding, own_mounts
from tidegraph.runtime.worker.bequeathing import Bequeather
from tidegraph.runtime.worker.child import adopt_orphans
from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.incarnation import LAST_SAVE_SECONDS, Incarnation
from tidegraph.runtime.worker.log_folder import log_folder
from tidegraph.runtime.worker.memory import machine_memory
from tidegraph.runtime.worker.protection import Protection
from tidegraph.runtime.worker.remains import Remains
from tidegraph.version import library_versions

logger = logging.getLogger(__name__)

STOP_SIGNALS: Final = frozenset({signal.SIGTERM, signal.SIGINT})


GAVE_UP: Final = os.EX_TEMPFAIL
"""The exit status of a worker that has left because no executor would start."""

_REJECTED_SECONDS: Final = 2.0  # time for a restarting scheduler to write its new credentials
_EXIT_SECONDS: Final = 5.0
_LEAVING_SECONDS: Final = 0.1  # between looks at whether the grace is over


def run_worker(config: WorkerConfig) -> int:
    """Be a worker until drained or interrupted, and give an exit status.

    SIGTERM starts a drain, and SIGINT stops at once. A scheduler that is down is waited for.
    """
    raise_file_limit()
    adopt_orphans()
    config = replace(config, memory_limit=config.memory_limit or machine_memory()).anchored()
    return uvloop.run(_Worker(config).run())


class _Worker:
    def __init__(self, config: WorkerConfig) -> None:
        self.holdings: Incarnation | None = None
        self._config = config
        self._protection = Protection(config)
        self._remains = Remains()
        self._remains_saver: Bequeather | None = None  # the latest incarnation's, which it outlives
        self._leave_at = math.inf
        self._policy = Policy()
        self._storage: set[str] = set()  # that is watched
        self._guards: set[asyncio.Task[None]] = set()
        self._roster: set[str] = set()  # the latest, from any incarnation
        self._gaps: list[str] = []
        self._servers: weakref.WeakKeyDictionary[TransferServer, Principal]
        self._servers = weakref.WeakKeyDictionary()
        self._analysts: set[str] = set()  # those who are not revoked
        self._closing: set[asyncio.Task[object]] = set()
        self._has_joined = False
        self._complaint = ""
        self._rejected_at: float | None = None

    async def run(self) -> int:
        loop = asyncio.get_running_loop()
        self._status: asyncio.Future[int] = loop.create_future()
        loop.add_signal_handler(signal.SIGTERM, self._drain)
        loop.add_signal_handler(signal.SIGINT, self._stop)
        loop.set_exception_handler(self._callback_failed)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
        try:
            if not await self._open_port():
                return self._status.result()
        except OSError as error:
            logger.error("Cannot start a worker: %s", error)
            return 1
        self._dialer = worker_dialer(self._config.cluster_file, self)
        status = await self._status
        self._dialer.retire()  # or it could join as new while its executors are ending
        self._end_incarnation()
        if self._closing:
            await asyncio.wait(self._closing, timeout=_EXIT_SECONDS)
        for guard in self._guards:
            guard.cancel()
        if self._policy.protects_paths:
            guarding.end_strays([])
        self._protection.close()
        await self._dialer.close()
        self._listener.close()
        return status

    async def _open_port(self) -> bool:
        """Wait for the cluster file, and listen. False if told to stop first."""
        config = self._config
        while not config.cluster_file.exists():
            self._complain(f"{config.cluster_file} does not exist yet")
            if (await asyncio.wait([self._status], timeout=0.1))[0]:
                return False
        cluster = ClusterFile.read(config.cluster_file)
        host = config.host or _route_to(cluster.address)
        sock = listen(host, range(config.ports[0], config.ports[1] + 1))
        advertised = config.advertise or (_route_to(cluster.address) if is_wildcard(host) else host)
        self._address = join_address(advertised, sock.getsockname()[1])
        self._alias = self._address if is_proxy_for(advertised, sock.getsockname()[0]) else ""
        door = cluster.worker_door(self._identity, self._is_welcome, self._alias)
        self._listener = Listener(sock, door, self._serve, max_strangers=descriptors.strangers())
        return True

    def _change_locks(self, cluster: ClusterFile) -> None:
        self._cluster = cluster
        self._listener.door = cluster.worker_door(self._identity, self._is_welcome, self._alias)
        for server in list(self._servers):
            server.hang_up()

    def _identity(self) -> Identity:
        return Identity(self.holdings.epoch, self.holdings.worker) if self.holdings else Identity()

    def _is_welcome(self, principal: Principal) -> bool:
        return principal.role is not Role.ANALYST or principal.id in self._analysts

    def _heed(self, roster: Roster) -> None:
        self._analysts = set(roster.analysts)
        if self._policy.protects_paths and self._roster - self._analysts:
            self._guard(guarding.sweep(lambda: self.holdings.pids() if self.holdings else []))
        self._roster = self._analysts
        if self._analysts and not self._protection.has_analysts:
            self._protection.has_analysts = True
            is_bare = self._gaps and self._policy.protects_paths and not self._policy.mounts
            if is_bare or self._protection.is_untraced:
                self._protect_again()
        for server, principal in list(self._servers.items()):
            if not self._is_welcome(principal):
                server.hang_up()

    def _guard(self, work: Coroutine[Any, Any, None]) -> None:
        self._guards.add(task := asyncio.create_task(work))
        task.add_done_callback(self._guards.discard)

    def _protect_again(self) -> None:
        if self.holdings is None:
            return
        try:
            policy, gaps = self._protection.policy(self._welcome, self._log_folder)
            self.holdings.replace_executors(policy)
        except Exception as error:
            self._broke(error)
            return
        self._adopt(policy)
        if gaps != self._gaps:
            self._report_gaps(gaps)

    def _adopt(self, policy: Policy) -> None:
        if self._policy.mounts:  # so there may be processes that have an older one
            self._guard(guarding.hide_from_running(policy))
        if policy.protects_paths and not self._policy.protects_paths:
            self._guard(guarding.watch(self._look, self._protect_again))
        self._policy = policy
        for path in set(policy.storage) - self._storage:
            self._storage.add(path)
            self._guard(guarding.watch(partial(self._look_at, path), self._protect_again))

    def _look(self) -> set[object]:
        policy = self._policy
        issued = self._protection.issued_in_sight()
        names = *policy.data, *policy.read_only, *policy.sockets, *policy.in_sight(policy.hidden)
        return guarding.identities([*names, *issued])

    def _look_at(self, storage: str) -> set[object]:
        began, policy = clock(), self._policy
        found = guarding.identities(filter(os.path.exists, policy.in_sight([storage])))
        if storage != policy.checkpoints and clock() > began + FORMER_SECONDS / 2:
            found.add(began)  # executors may have started without hiding it
        return found

    def _serve(self, principal: Principal) -> TransferServer:
        reader = principal.id if principal.role is Role.ANALYST else ""
        server = TransferServer(self, reader, self._listener.watch_over)
        self._servers[server] = principal
        if len(self._servers) > (most := descriptors.callers()):
            self._close_idle(most)
        return server

    def _close_idle(self, most: int) -> None:
        """Whoever needs such a connection again will make another."""
        servers = [server for server in self._servers if server.is_open]
        idle = sorted((x for x in servers if x.idle_since), key=lambda server: server.idle_since)
        for server in idle[: max(len(servers) - most, 0)]:
            server.hang_up()

    def _drain(self) -> None:
        self._leave_within(float(self._config.drain_grace))

    def _leave_within(self, grace: float) -> None:
        """A drain outlasts its incarnation: any that joins after this only hands over remains."""
        self._leave_at = min(self._leave_at, clock() + grace)
        if self.holdings is not None:
            self.holdings.notice(grace)
        elif self._remains and not self._status.done():
            self._guard(self._leave_unless_joined())
        else:
            self._stop()

    async def _leave_unless_joined(self) -> None:
        assert self._remains_saver is not None
        saving = self._remains_saver.save()
        while self.holdings is None:
            if clock() >= self._leave_at + (0.0 if saving.done() else LAST_SAVE_SECONDS):
                self._stop()
                return
            await asyncio.sleep(_LEAVING_SECONDS)

    def _drained(self) -> None:
        self._stop(GAVE_UP if self.holdings is not None and self.holdings.gave_up else 0)

    def _stop(self, status: int = 0) -> None:
        if not self._status.done():
            self._status.set_result(status)

    def _end_incarnation(self) -> None:
        ending, self.holdings = self.holdings, None
        if ending is not None:
            task = asyncio.create_task(ending.close())
            self._closing.add(task)
            task.add_done_callback(self._closing.discard)
            for server in list(self._servers):
                server.hang_up()
            if ending.draining:
                self._leave_within(min(ending.grace_left, float(self._config.drain_grace)))

    def _broke(self, error: BaseException) -> None:
        """After a bug nothing here can be trusted, and the cluster knows how to lose a worker."""
        logger.error("The worker failed, and will join as new", exc_info=error)
        if self.holdings is not None:
            self._dialer.restart(f"the worker failed: {error!r}")

    def _callback_failed(self, loop: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
        error = context.get("exception")
        if isinstance(error, Exception) and "handle" in context:
            self._broke(error)
        else:
            loop.default_exception_handler(context)

    def _complain(self, complaint: str) -> None:
        if complaint != self._complaint:
            self._complaint = complaint
            logger.info("Waiting for the scheduler: %s", complaint)

    # The dialer's handler.

    def hello(self) -> WorkerHello:
        config = self._config
        return WorkerHello(
            self._address,
            config.machine_name,
            config.slots,
            config.memory_limit,
            clock(),
            os.getpid(),
            library_versions(),
            config.label,
            config.resources,
            own_mounts.describe(config.spill_dir),
        )

    def joined(self, welcome: Welcome) -> None:
        if self._status.done():
            return
        assert self._dialer.cluster is not None
        self._complaint = ""
        cluster = self._dialer.cluster
        self._change_locks(cluster)
        self._analysts = set()
        try:
            log = replace(self._config.log, folder=log_folder(self._config, welcome))
            config = replace(self._config, log=log)
            policy, gaps = self._protection.policy(welcome, log.folder)
            holdings = Incarnation(
                config, self._dialer, welcome, policy, self._remains, self._drained, self._broke
            )
        except Exception as error:
            is_bug = not isinstance(error, OSError)
            logger.error("Cannot start a worker: %s", error, exc_info=is_bug)
            if not self._has_joined:  # one that has worked before tries again when its lease ends
                self._stop(1)
            return
        self.holdings, self._has_joined = holdings, True
        logger.info("Joined as worker %d, at %s", welcome.id, self._address)
        self._welcome, self._log_folder = welcome, log.folder
        self._adopt(policy)
        self._report_gaps(gaps)
        if self._remains_saver is not None:
            self._remains_saver.retire()
        self._remains_saver = holdings.remains_saver
        if self._leave_at < math.inf:
            holdings.notice(max(0.0, self._leave_at - clock()))

    def rejoined(self, welcome: Welcome) -> None:
        if self.holdings is None:
            self._dialer.restart("it has nothing to carry on with")
            return
        cluster = self._dialer.cluster or self._cluster
        if cluster.credential != self._cluster.credential:
            self._change_locks(cluster)
        elif cluster.tls != self._cluster.tls:
            self._dialer.restart("the cluster's encryption has changed")
            return
        self._complaint, gaps = "", self._gaps
        try:
            if _paths_in(welcome) != _paths_in(self._welcome):
                policy, gaps = self._protection.policy(welcome, self._log_folder)
                self.holdings.replace_executors(policy)
                self._adopt(policy)
            self.holdings.rejoin(welcome)
        except Exception as error:
            self._broke(error)
            return
        logger.info(
            "Worker %d carries on with the scheduler of epoch %d", welcome.id, welcome.epoch
        )
        self._welcome = welcome
        self._report_gaps(gaps)

    def _report_gaps(self, gaps: list[str]) -> None:
        policy = self._policy
        data = policy.data if policy.protects_paths else None
        closed = policy.read_only + policy.withheld
        self._dialer.send([Writable(os.geteuid(), data, closed, allowance.tops(policy))])
        if gaps or self._gaps:
            self._dialer.send([Unconfined(gaps)])
            if self._config.confine and gaps and gaps != self._gaps:
                logger.warning("Not confined: tasks can %s", "; and can ".join(gaps))
        self._gaps = gaps

    def received(self, messages: list[SchedulerToWorker]) -> None:
        if messages and type(messages[0]) is Roster:  # which travels alone
            self._heed(messages[0])
        elif self.holdings is not None:
            try:
                self.holdings.received(messages)
            except Exception as error:
                self._broke(error)

    def link_changed(self, up: bool) -> None:
        logger.info("The link to the scheduler is %s", "back" if up else "down")

    def ended(self, reason: str) -> None:
        if self.holdings is not None:
            logger.info("Worker %d is over: %s", self.holdings.worker, reason)
        self._end_incarnation()

    def dial_failed(self, error: OSError) -> None:
        self._complain(str(error))
        if self._has_joined or not isinstance(error, Rejected):
            self._rejected_at = None
        elif self._rejected_at is None:
            self._rejected_at = clock()
        elif clock() - self._rejected_at > _REJECTED_SECONDS and not self._status.done():
            logger.error("Cannot join the cluster: %s", error)
            self._stop(1)


def _paths_in(welcome: Welcome) -> tuple[str, ...]:
    logs = welcome.log_dir, welcome.log_ship_dir
    storage = welcome.checkpoint_dir, welcome.storage_setting, *welcome.former_storage
    return welcome.cluster_file, welcome.state_dir, *logs, *storage


def _route_to(address: str) -> str:
    """Our own address on the way to another. No packet is sent."""
    host, port = split_address(address)
    failure = OSError(f"no route to {address}")
    for family, kind, _, _, target in socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM):
        with contextlib.suppress(OSError), socket.socket(family, kind) as probe:
            probe.connect(target)
            return str(probe.getsockname()[0])
    raise failure
