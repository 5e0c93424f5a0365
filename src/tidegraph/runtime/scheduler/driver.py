"""Step the scheduler's core once a turn of the event loop, and do what it says."""

import asyncio
import logging
import math
import os
import socket
import time
from collections import defaultdict
from collections.abc import Mapping
from functools import partial

import msgspec
import psutil

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.eventlog import LoggedCore
from tidegraph.net.clusterfile import ClusterFile
from tidegraph.net.connections import Listener
from tidegraph.net.extensions import Switchboard
from tidegraph.net.handshake import Door, Identity
from tidegraph.net.sessions import Sessions
from tidegraph.net.tls import listening_context
from tidegraph.protocol.names import split_graph_id
from tidegraph.protocol.scheduler_io import (
    Dismiss,
    Expel,
    ForgetGraph,
    Probe,
    SchedulerInstruction,
    ToClient,
    ToWorker,
    WakeAt,
)
from tidegraph.protocol.wire import DriverView, StatusReport, Uploaded
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.disk import Disk
from tidegraph.runtime.scheduler.graphs import Graphs
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.members import Members
from tidegraph.runtime.scheduler.outbox import Rotation
from tidegraph.runtime.scheduler.postponing import Postponer
from tidegraph.runtime.scheduler.relay import Relay
from tidegraph.runtime.scheduler.stalls import StallMeter

logger = logging.getLogger(__name__)

_TIMER_GRAIN = 0.001  # the loop's timers count whole milliseconds


class Driver:
    """One epoch of a scheduler. Services may read ``core`` and ``status()``, and call ``stop``."""

    def __init__(self, config: SchedulerConfig, cluster: ClusterFile, sock: socket.socket) -> None:
        self._loop = asyncio.get_running_loop()
        self.disk = Disk(config.spool_dir, config.spool_memory)
        self.config = config
        self.cluster = cluster
        self.log_dir = str(config.log.folder.absolute()) if config.log.folder else ""
        self.logged = LoggedCore(
            SchedulerCore, config.settings, cluster.epoch, config.log, self.weigh
        )
        self.core = self.logged.core
        self.dashboard = self.dashboard_certificate = ""  # set by the service that serves it
        self.stopped: asyncio.Future[None] = self._loop.create_future()

        self.inbox = Inbox(self._turn_soon)
        self.graphs = Graphs(self.disk, self.inbox.post)
        self.members = Members(self)
        self.relay = Relay(self.members.workers, partial(views.is_responsive, self.core))
        self.rotation = Rotation()
        self.received: defaultdict[type, int] = defaultdict(int)
        self.sent: defaultdict[type, int] = defaultdict(int)

        self._sock = sock
        self._listener: Listener | None = None
        self._sessions = Sessions(cluster.epoch, self.members.begin)
        self._sessions.pacer.behind = self.inbox.is_behind
        certificate = cluster.tls.scheduler if cluster.tls else None
        self._switchboard = Switchboard(certificate, self._is_crowded)
        self.rotation.behind = self._switchboard.is_behind
        self._stalls = StallMeter()
        self._started = time.monotonic()
        self._steps = 0
        self._postponer = Postponer(self.core)
        self._turn_due = False
        self._gather_until = 0.0
        self._wake_at = math.inf
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at = math.inf
        self._ticker = self._loop.create_task(self._tick())

    def open(self) -> None:
        tls = self.cluster.tls
        door = Door(
            self.members.key_of,
            lambda: Identity(self.cluster.epoch),
            listening_context(tls.scheduler) if tls else None,
        )
        greet, divert = self._sessions.greet, self._switchboard.adopt
        self._listener = Listener(self._sock, door, greet, divert=divert)

    def _is_crowded(self) -> bool:
        arriving = self._listener.strangers if self._listener else 0
        return len(self.members.workers) + arriving > self.config.direct_connections

    def stop(self) -> None:
        if not self.stopped.done():
            self.stopped.set_result(None)

    def close(self) -> None:
        self.stop()
        if self._listener is not None:
            self._listener.close()
        self._sessions.end_all("the scheduler has shut down")
        self._switchboard.close()
        self._ticker.cancel()
        self._stalls.close()
        for data in self.graphs:
            self.graphs.forget(data.id)
        self.logged.close()
        self.disk.close()

    def weigh(self) -> int:
        """About how many bytes the core's graphs take."""
        return self.core.footprint

    def status(self) -> StatusReport:
        process = DriverView(
            epoch=self.cluster.epoch,
            pid=os.getpid(),
            address=self.cluster.address,
            log_dir=self.log_dir,
            log_error=self.logged.problem or "",
            uptime=time.monotonic() - self._started,
            memory=psutil.Process().memory_info().rss,
            spooled=sum(data.size for data in self.graphs),
            longest_stall=self._stalls.longest,
            recent_stall=self._stalls.recent,
            steps=self._steps,
            received=_by_name(self.received),
            sent=_by_name(self.sent),
            worker_pids={number: w.hello.pid for number, w in self.members.workers.items()},
            worker_labels={number: w.hello.label for number, w in self.members.workers.items()},
            worker_counters=dict(self.members.worker_counters),
            stranded=self.disk.stranded,
            switchboard_pid=self._switchboard.pid,
            dashboard=self.dashboard,
            dashboard_certificate=self.dashboard_certificate,
        )
        return StatusReport(views.status(self.core), process)

    def forget_refused_graphs(self, client: int) -> None:
        """No ``ForgetGraph`` comes for a departed client's graphs that the core never took."""
        for data in self.graphs:
            if split_graph_id(data.id)[0] == client and views.owner(self.core, data.id) is None:
                self._forget(data.id)

    def _turn_soon(self) -> None:
        if self._turn_due:
            return
        self._turn_due = True
        if (wait := self._gather_until - time.monotonic()) > _TIMER_GRAIN:
            self._loop.call_later(wait, self._turn)
        else:
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        self._turn_due = False
        if self.stopped.done():
            return
        if self._steps and self.logged.rotate_if_due(time.monotonic()):
            # A fork is slow, and so is the step after it. Look at the sockets in between.
            self._turn_soon()
            return
        try:
            stimuli, actions = self.inbox.take()
            now = time.monotonic()
            if stimuli or now >= self._wake_at:
                if now >= self._wake_at:
                    self._wake_at = math.inf
                self._steps += 1
                self._carry_out(self.logged.step(now, stimuli))
        except Exception as error:
            # Half a step may have happened. Carrying on could give a wrong answer.
            logger.critical("the scheduler's core failed; its event log can reproduce this")
            self.stopped.set_exception(error)
            return
        # A step costs as much as several reports. While a large cluster has work queued, reports
        # that trickle in are left to gather, unless there is already more to do.
        unhurried = not (self.inbox or self._wake_at <= now)
        self._gather_until = now + views.leisure(self.core) if unhurried else 0.0
        self._set_alarm(now)
        for action in actions:
            try:
                action()
            except Exception:
                logger.exception("a query failed")

    def _carry_out(self, instructions: list[SchedulerInstruction]) -> None:
        # A session may have ended while the stimulus that says so is still in the inbox.
        workers, clients = self.members.workers, self.members.clients
        self._postponer.begin_step(len(instructions), views.leisure(self.core) > _TIMER_GRAIN)
        for instruction in instructions:
            if type(instruction) is ToWorker:
                if (worker := workers.get(instruction.worker)) is not None:
                    self._postponer.send(worker, instruction.messages)
                continue
            match instruction:
                case WakeAt():
                    self._wake_at = instruction.time
                case ToClient() if instruction.client in clients:
                    clients[instruction.client].forward(instruction.messages)
                case ForgetGraph():
                    self._forget(instruction.graph)
                case Probe() if instruction.worker in workers:
                    workers[instruction.worker].probe()
                case Dismiss() if instruction.worker in workers:
                    workers[instruction.worker].dismiss(instruction.reason)
                case Expel() if instruction.client in clients:
                    clients[instruction.client].end(instruction.reason)

    def _forget(self, graph: int) -> None:
        self.graphs.forget(graph)
        self.logged.release_names(graph)

    def _set_alarm(self, now: float) -> None:
        """Arrange the next turn. An alarm that is early does no harm, so it is left as it is."""
        if self.inbox or self._wake_at <= now:
            self._turn_soon()
        elif self._wake_at < self._alarm_at:
            if self._alarm is not None:
                self._alarm.cancel()
            self._alarm_at = self._wake_at
            delay = max(self._wake_at - time.monotonic(), _TIMER_GRAIN)
            self._alarm = self._loop.call_later(delay, self._ring)

    def _ring(self) -> None:
        self._alarm, self._alarm_at = None, math.inf
        self._turn_soon()

    async def _tick(self) -> None:
        seconds = min(1.0, self.config.settings.lease / 15)
        while True:
            await asyncio.sleep(seconds)
            self.members.tick(seconds)
            self._sessions.reassure()
            self._switchboard.tick()
            self.logged.catch_up(time.monotonic())


def _by_name(counts: Mapping[type, int]) -> dict[str, int]:
    # Only uploads are sent without being decoded again.
    return {
        (Uploaded if kind is msgspec.Raw else kind).__name__: count
        for kind, count in counts.items()
    }
