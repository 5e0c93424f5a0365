"""Step the scheduler's core once a turn of the event loop, and do what it says."""

import asyncio
import logging
import math
import os
import socket
import time
from collections.abc import Callable, Collection, Mapping
from contextlib import AbstractAsyncContextManager
from functools import partial
from pathlib import Path

import msgspec
import psutil

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.eventlog import LoggedCore, retention
from tidegraph.eventlog.layout import Resumed
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.handshake import Door, Identity
from tidegraph.net.auth.tls import listening_context
from tidegraph.net.connections import Listener
from tidegraph.net.mux.transports import Multiplexer
from tidegraph.net.sockets import is_proxy_for, split_address
from tidegraph.net.stream.sessions import Sessions
from tidegraph.protocol.control import Ping, Save
from tidegraph.protocol.names import Record, split_graph_id
from tidegraph.protocol.scheduler_io import (
    Bequeathed,
    BequestsUnread,
    CancelRequested,
    DeleteFiles,
    DeletePacks,
    Dismiss,
    Durable,
    Expel,
    ForgetGraph,
    Probe,
    Restarted,
    SchedulerInstruction,
    SchedulerStimulus,
    Shelve,
    SpoolFailed,
    SyncScope,
    ToClient,
    ToWorker,
    Unread,
    WakeAt,
)
from tidegraph.protocol.wire import BlobPiece, DriverView, Mark, StatusReport, Uploaded
from tidegraph.runtime.checkpoints.buckets import Bucket, root_in
from tidegraph.runtime.checkpoints.drain_packs import Bequests
from tidegraph.runtime.checkpoints.folders import Folders
from tidegraph.runtime.checkpoints.packs import PackName
from tidegraph.runtime.checkpoints.places import Place, SharedFolder
from tidegraph.runtime.checkpoints.sweeper import Sweeper
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.jobs.record import shown_name
from tidegraph.runtime.scheduler.jobs.registry import Jobs
from tidegraph.runtime.scheduler.loop_sharing import TurnSharing
from tidegraph.runtime.scheduler.sessions.begun import BegunFiles
from tidegraph.runtime.scheduler.sessions.cache_writes import CacheLogs
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.members import Members
from tidegraph.runtime.scheduler.sessions.outbox import Outbox
from tidegraph.runtime.scheduler.sessions.postponing import Postponer
from tidegraph.runtime.scheduler.sessions.refuge import Refuge
from tidegraph.runtime.scheduler.sessions.relay import Relay
from tidegraph.runtime.scheduler.sessions.shelves import Shelves
from tidegraph.runtime.scheduler.sessions.stored import StoredBlobs
from tidegraph.runtime.scheduler.sessions.turns import Turns
from tidegraph.runtime.scheduler.sessions.workers import WorkerSession
from tidegraph.runtime.scheduler.stalls import StallMeter
from tidegraph.runtime.scheduler.state import stakes
from tidegraph.runtime.scheduler.state.folder import StateError, StateFolder
from tidegraph.runtime.scheduler.state.ledger import Note
from tidegraph.runtime.scheduler.state.mirror import NoMirror
from tidegraph.runtime.scheduler.state.overtaking import Overtaking
from tidegraph.runtime.scheduler.state.recovery import Recovered, keeping_it_on_error
from tidegraph.runtime.scheduler.state.room import kept_free
from tidegraph.runtime.scheduler.state.writer import NoState, StateWriter
from tidegraph.runtime.scheduler.storage.disk import Disk
from tidegraph.runtime.scheduler.storage.graphs import GraphData, Graphs

logger = logging.getLogger(__name__)

_TIMER_GRAIN = 0.001  # the loop's timers count whole milliseconds
_WITNESS_SECONDS = 0.7


class Outdated(StateError):
    """A worker or a client has shown that the state which was resumed is an old copy."""


class Driver:
    """One epoch of a scheduler. Services may read ``core`` and ``status()``, and call ``stop``."""

    def __init__(
        self,
        config: SchedulerConfig,
        cluster: ClusterFile,
        sock: socket.socket,
        folders: Folders | None = None,
        state_folder: StateFolder | None = None,
        recovered: Recovered | None = None,
        mirror: NoMirror | None = None,
    ) -> None:
        self._mirror = mirror = mirror or NoMirror()
        self._loop = asyncio.get_running_loop()
        self.disk = Disk(config.spool_dir, config.spool_memory)
        if state_folder is not None:
            self.disk.leaves = partial(kept_free, state_folder.root, self.weigh)
        self.config = config
        self.cluster = cluster
        self.origin = recovered.ledger.origin if recovered else cluster.epoch
        for logs in filter(None, (config.log.folder, config.log.ship_to)):
            retention.note_state(Path(logs), state_folder.root if state_folder else None)
        resumed = None
        if recovered is not None:
            resumed = Resumed(recovered.core, self.origin, sum(recovered.ledger.steps.values()))
        self.logged = LoggedCore(
            SchedulerCore, config.settings, cluster.epoch, config.log, self.weigh, resumed
        )
        self.core = self.logged.core
        # The core's time goes on from where a predecessor left it.
        self._clock_offset = self.core.now - time.monotonic() if recovered else 0.0
        self.dashboard = self.dashboard_certificate = ""  # set by the service that serves it
        self.checkpoint_error = ""  # why there are no ``folders``, though some were asked for
        self.stopped: asyncio.Future[None] = self._loop.create_future()

        self.inbox = Inbox(self._turn_soon, takes_notes=state_folder is not None)
        self.graphs = Graphs(self.disk, self._do_without, folders)
        self.stored = StoredBlobs(self.graphs, cluster.epoch, self.inbox.note, self._once_durable)
        self.state = NoState()
        if state_folder is not None:
            self.state = StateWriter(
                state_folder,
                mirror,
                config.cluster_file,
                cluster,
                self.core,
                self.graphs,
                recovered,
                self._turn_soon,
                self._fail,
            )
            self.logged.also_to = lambda *step: self.state.append(self._notes, *step)
        self._keeper: Folders | Sweeper | None = folders  # of the packs
        place: Place | None = SharedFolder(folders.root) if folders else None
        if config.checkpoint_bucket:
            place = bucket = Bucket(root_in(config.checkpoint_bucket, cluster.seals))
            self._keeper = Sweeper(
                bucket, self.origin, recovered.ledger.graphs if recovered else ()
            )
        self._bequests: Bequests | None = None
        if place and state_folder:
            keys, lease = cluster.seals.packs, config.settings.lease
            self._bequests = Bequests(place, self.origin, keys, lease, self._turn_soon)
        self._notes: list[Note] = []  # of the step that is being taken
        self._paused = state_folder is not None  # until it is open

        self.outbox = Outbox(self.graphs)
        workers: dict[int, WorkerSession] = {}
        self.relay = Relay(workers, partial(views.is_responsive, self.core), cluster.epoch)
        kept_in = state_folder.path if state_folder else None
        self._shelves = Shelves(
            self.core,
            self.origin,
            cluster.seals.shelves,
            self.relay,
            self.inbox.post,
            folders,
            config.checkpoint_dir,
            kept_in,
            mirror,
            config.originals,
        )
        self._refuge = Refuge(
            self.core, self.origin, cluster.seals.shelves, self.relay, self._shelves.kept
        )
        self.jobs = Jobs(
            config, self.origin, self.core, self._tell_worker, self.state.is_superseded
        )
        self.turns = Turns(
            cluster,
            self.origin,
            config.settings.lease,
            self.core,
            self.inbox,
            self.state,
            self.graphs,
        )
        self.files = BegunFiles(
            self.core,
            self.inbox,
            self.state,
            workers,
            lambda n: self.members.clients.get(n),
            cluster.epoch,
            config.log,
            lambda: self._context.mounts.is_spread,
        )
        self._context = Context(
            cluster,
            self.origin,
            self.core,
            self.inbox,
            self.state,
            self.outbox,
            self.disk,
            self.graphs,
            self.stored,
            self.jobs,
            self.relay,
            self._shelves,
            self._refuge,
            self.turns,
            self.files,
            CacheLogs(self.inbox.note),
            workers,
            self.status,
            self.logged.save_names,
            self._forget_refused_graphs,
            lambda worker, grace: workers[worker].drain(grace),
        )
        self.members = Members(config, self._context, workers)

        self._sock = sock
        self._listener: Listener | None = None
        self._sessions = Sessions(cluster.epoch, self.members.begin)
        self._sharing = TurnSharing(lambda: self._sessions.pacer.pieces + self.outbox.pieces)
        self._sessions.pacer.behind = self.inbox.is_behind
        self._sessions.pacer.backlog = self.inbox.backlog
        self._sessions.pacer.in_turn = self.inbox.post
        self._sessions.witnessed = self._consider_mark
        certificate = cluster.tls.scheduler if cluster.tls else None
        self._multiplexer = Multiplexer(certificate, self._needs_multiplexer)
        self.outbox.behind = self._multiplexer.is_behind
        self._stalls = StallMeter()
        self._started = time.monotonic()
        self._steps = 0
        self._postponer = Postponer(self.core)
        self._overtaking = Overtaking(self.core)
        self._durably_heard: dict[int, float] = {}  # by worker, as of the last durable tick
        self._turn_due = False
        self._gather_until = 0.0
        self._wake_at = math.inf
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at = math.inf
        self._ticker: asyncio.Task[None] | None = None

    async def start(
        self, recovered: Recovered | None, claimed_at: float, given_up: Collection[Path]
    ) -> None:
        """Return once this epoch is part of the state on disk."""
        if not isinstance(self.state, StateWriter):
            return
        if recovered is not None:
            with keeping_it_on_error(recovered.path.parent):
                await self._restore_graphs(recovered)
            self.turns.restore(recovered.ledger)
            self.files.restore(recovered.ledger)
            self._context.cache_logs.restore(recovered.ledger)
            for user, draws in recovered.ledger.draws.items():
                for draw in draws.values():
                    self.graphs.first_to_draw(user, draw)
        await self.state.begin()
        if recovered is not None:
            losses = await self._shelves.lost_with(given_up)
            self._step(self._now(), [Restarted(self.config.settings), *losses])
            self.members.restore(recovered.ledger, self._sessions, claimed_at)
        synced = self._loop.create_future()
        self.state.hold()
        self.state.in_turn(lambda: synced.set_result(None))
        await asyncio.wait([synced, self.stopped], return_when=asyncio.FIRST_COMPLETED)
        if self.stopped.done():
            self.stopped.result()
        self._shelves.remove_leftovers()
        self._shelves.check_copies()

    async def _restore_graphs(self, recovered: Recovered) -> None:
        entries = recovered.ledger.jobs()
        graphs = {g.id: self.graphs.create(g.id, g.tasks, g.owner, g.user) for g in entries}
        stored = [entry for entry in recovered.ledger.graphs.values() if entry.digest]
        # A client may have been told of one, and have yet to repeat the graph that names it.
        graphs |= {x.id: self.stored.begin(x, self.config.client_wait) for x in stored}
        for message in recovered.user_data():
            graphs[message.graph].add(message)
            if isinstance(message, BlobPiece) and message.key_names:
                self.logged.save_names(message.graph, message.blob, message.data)
            elif isinstance(message, BlobPiece):
                self.stored.added(message)
            if self.disk.is_behind() or self.disk.failure:
                await self.disk.keep_up()
        await self.disk.keep_up(fully=True)
        for entry in stored:
            if not entry.whole:
                self.stored.spool_failed(entry.id, OSError("the state folder lacks its data"))
        for entry in entries:
            self.stored.name(graphs[entry.id])
            if entry.whole:
                continue
            if stakes.has_kept_values(self.core, entry.id):
                self._leave_bare(graphs[entry.id], stakes.unkept_calls(self.core, entry.id))
            else:
                self.graphs.spool_failed(entry.id, OSError("the state folder lacks its data"))
        self.jobs.resume([graphs[entry.id] for entry in entries if entry.whole])

    def _once_durable(self, action: Callable[[], None]) -> None:
        """Do this when all that is in the inbox is."""
        self.inbox.post(lambda: self.state.once_synced(action))

    def _do_without(self, data: GraphData) -> None:
        """Its spool has failed."""
        if stakes.has_kept_values(self.core, data.id) and self.core.graphs[data.id].tally.done:
            self._leave_bare(data, stakes.calls_from(self.core, data.id, len(data.recipes)))
        else:
            self.inbox.post(SpoolFailed(data.id))

    def _leave_bare(self, data: GraphData, lost_calls: list[int]) -> None:
        logger.warning("graph %d keeps its values, but cannot make them again", data.id)
        data.broken = data.is_bare = True
        if lost_calls:
            self.inbox.post(SpoolFailed(data.id, lost_calls))

    def open(self) -> None:
        # Anyone may know that a resumed state is an old copy, so all have time to dial first.
        resumed = self.origin != self.cluster.epoch
        self._ticker = self._loop.create_task(self._tick(_WITNESS_SECONDS if resumed else 0.0))
        if isinstance(self._keeper, Sweeper):
            self._keeper.start(lambda graph: graph in self.core.graphs, self._if_in_charge)
        tls, address = self.cluster.tls, self.cluster.address
        door = Door(
            self.members.key_of,
            lambda: Identity(self.cluster.epoch),
            listening_context(tls.scheduler) if tls else None,
            address if is_proxy_for(split_address(address)[0], self._sock.getsockname()[0]) else "",
        )
        greet, divert = self._sessions.greet, self._multiplexer.adopt
        self._listener = Listener(self._sock, door, greet, divert=divert)

    def _if_in_charge(self, action: Callable[[], None]) -> None:
        """Do this once all steps are durable, unless there is a successor, who knows more."""
        self.state.once_synced(lambda: None if self.state.is_superseded() else action())

    def _needs_multiplexer(self) -> bool:
        arriving = self._listener.strangers if self._listener else 0
        return len(self.members.workers) + arriving > self.config.direct_connections

    def stop(self) -> None:
        if not self.stopped.done():
            self.stopped.set_result(None)

    def _fail(self, error: Exception) -> None:
        if not self.stopped.done():
            self.stopped.set_exception(error)
        self.state.close()

    def _consider_mark(self, mark: Mark | None) -> bool:
        """Gives whether the state is kept although it lacks what this mark's holder has seen."""
        if mark is None or not self.state.is_outdated_by(mark):
            return False
        assert isinstance(self.state, StateWriter)
        old = {n for n, entry in self.state.ledger.graphs.items() if entry.epoch <= mark.epoch}
        if old.issuperset(stakes.confirmed_jobs(self.core, self.graphs)):
            self._sessions.hang_up()
            self._fail(Outdated("it is an old copy, as a worker or a client has shown"))
            return False
        doomed = [n for n in old if stakes.is_unfinished(self.core, n)]
        logger.error(
            "the state was once put back from an old copy. It is kept for the jobs that were "
            "confirmed since, but %d unfinished graphs from that copy are cancelled",
            len(doomed),
        )
        for graph in doomed:
            self.inbox.post(CancelRequested(graph))
        return True

    async def hand_over(self) -> None:
        """Stop cleanly. With a snapshot and no steps after it, another release can resume."""
        self._hang_up()
        if isinstance(self.state, StateWriter) and not self.stopped.exception():
            await self.state.take_snapshot()

    def _hang_up(self) -> None:
        self.stop()
        if self._listener is not None:
            self._listener.close()
            self._listener = None
        if self.config.state_dir is not None:
            self._sessions.hang_up()
        self._sessions.end_all("the scheduler has shut down")

    def close(self) -> None:
        self._hang_up()
        self.state.close()
        self._shelves.close()
        self._refuge.close()
        if self._bequests is not None:
            self._bequests.close()
        self.turns.close()
        self._multiplexer.close()
        if self._ticker is not None:
            self._ticker.cancel()
        self._stalls.close()
        self.jobs.close(lost=self.config.state_dir is None)
        for data in self.graphs:
            self.graphs.forget(data.id)
            if self._keeper is not None and self.config.state_dir is None:
                self._keeper.remove(data.id)
        if isinstance(self._keeper, Sweeper):
            self._keeper.close()
        self.outbox.deliveries.clear()
        self.logged.close()
        self.files.close()
        self.disk.close()

    def weigh(self) -> int:
        """About how many bytes the core's graphs take."""
        return self.core.footprint

    def status(self) -> StatusReport:
        process = DriverView(
            epoch=self.cluster.epoch,
            pid=os.getpid(),
            address=self.cluster.address,
            log_dir=self.config.log_dir,
            log_error=self.logged.problem or "",
            uptime=time.monotonic() - self._started,
            memory=psutil.Process().memory_info().rss,
            spooled=sum(data.size for data in self.graphs),
            stored=self.stored.size,
            longest_stall=self._stalls.longest,
            recent_stall=self._stalls.recent,
            steps=self._steps,
            received=_by_name(self._context.received),
            sent=_by_name(self.outbox.sent),
            worker_pids={w.id: w.hello.pid for w in self.members.workers.values() if w.is_here()},
            worker_labels={number: w.hello.label for number, w in self.members.workers.items()},
            worker_counters=dict(self._context.worker_counters),
            stranded=self.disk.stranded,
            unconfined=self.members.unconfined(),
            unwatched=self.members.unwatched(),
            lacking=self._context.mounts.sentences(),
            multiplexer_pid=self._multiplexer.pid,
            checkpoint_error=self._storage_error(),
            dashboard=self.dashboard,
            dashboard_certificate=self.dashboard_certificate,
            origin=self.origin,
            state_dir=str(self.config.state_dir or ""),
            state_error=self._state_error(),
        )
        cluster = views.status(self.core)
        for graph in cluster.graphs:
            self.jobs.fill_in(graph)
        for graph in cluster.failed:
            data = self.graphs.get(graph.graph)
            graph.name = shown_name(data.description) if data and data.description else ""
        return StatusReport(cluster, process)

    def _storage_error(self) -> str:
        own = self._keeper.problem if self._keeper else self.checkpoint_error
        if own or not (unable := [x for x in self.members.workers.values() if x.storage_problem]):
            return own
        others = f" and {len(unable) - 1} more" * (len(unable) > 1)
        return f"worker {unable[0].id}{others} cannot use it: {unable[0].storage_problem}"

    def _state_error(self) -> str:
        if (state := self.state).stands_still():
            return f"{state.lapse}; all work waits for that, so that no detached job is lost"
        copies = self._mirror.problem or self._shelves.problem
        return state.lapse or state.problem or state.shortage() or copies

    def _tell_worker(self, worker: int, message: Record) -> None:
        if (session := self.members.workers.get(worker)) is not None:
            session.send([message])

    def _forget_refused_graphs(self, client: int) -> None:
        """No ``ForgetGraph`` comes for a departed client's graphs that the core never took."""
        for graph in self.graphs.submitted_by(client):
            if views.owner(self.core, graph) is None:
                self.state.in_turn(partial(self._forget, graph))
        self.state.in_turn(partial(self._announce_if_ended, client))

    def _now(self) -> float:
        return time.monotonic() + self._clock_offset

    def _turn_soon(self) -> None:
        if self._turn_due:
            return
        self._turn_due = True
        if (wait := self._gather_until - self._now()) > _TIMER_GRAIN:
            self._loop.call_later(wait, self._turn)
        else:
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        self._turn_due = False
        if self.stopped.done() or self._paused:
            return
        if not self.state.may_step(self._overtaking.barriers > 0, self._has_drains):
            return
        if self._bequests is not None and self.core.workers and self._bequests.must_wait():
            return
        if self._steps and self.logged.rotate_if_due(self._now()):
            # A fork is slow, and so is the step after it. Look at the sockets in between.
            self._turn_soon()
            return
        if self._sharing.must_wait(self._now()):
            self._turn_due = True
            self._loop.call_later(_TIMER_GRAIN, self._turn)
            return
        try:
            stimuli, self._notes, actions = self.inbox.take()
            front = 1 if self.inbox else 0  # a ``Backlog`` stays first
            if stimuli and self._bequests and self._bequests.may_lack_some:
                stimuli.insert(front, BequestsUnread())
            for bequest in self._bequests.take() if self._bequests else ():
                name = bequest.name
                if not self.state.is_outdated_by(bequest.mark):  # or its names may be reused
                    stimuli.insert(front, Bequeathed(name.graph, name.pack, bequest.assignments))
                actions.append(partial(self._close_bequest, name))
            now = self._now()
            if now >= self.core.tick_at and (unread := self._unread_workers()):
                stimuli.append(Unread(unread))
            if stimuli or self._notes or now >= self._wake_at:
                self._step(now, stimuli)
                self._sharing.stepped(now, self._now(), expects_more=self.outbox.expects_more())
        except Exception as error:
            # Half a step may have happened. Carrying on could give a wrong answer.
            logger.critical("the scheduler's core failed; its event log can reproduce this")
            self._fail(error)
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

    def _unread_workers(self) -> list[int]:
        links = ((x.id, x.stream.link) for x in self.members.workers.values())
        held = self._sessions.pacer.held()
        return [worker for worker, link in links if link in held] if held else []

    def _misses_workers(self) -> bool:
        core = self.core
        has_lost = any(core.now < x.time + core.settings.lease for x in core.deaths.values())
        return has_lost or bool(core.silent) or any(g.copies.missing for g in core.awake.values())

    def _close_bequest(self, name: PackName) -> None:
        assert self._keeper is not None and self._bequests is not None
        self._keeper.adopt(name.graph)
        if views.owner(self.core, name.graph) is None:
            self.state.once_synced(partial(self._keeper.remove, name.graph))
        self.state.once_synced(partial(self._bequests.remove_note, name))

    def _has_drains(self) -> bool:
        return any(worker.is_draining() for worker in self.members.workers.values())

    def _step(self, now: float, stimuli: list[SchedulerStimulus]) -> None:
        if now >= self._wake_at:
            self._wake_at = math.inf
        self._steps += 1
        instructions = self.logged.step(now, stimuli)
        if instructions and type(timer := instructions[-1]) is WakeAt:
            self._wake_at = timer.time
        if self.core.pinged_at == now and not self.state.lapse:
            heard = {number: w.heard for number, w in self.core.workers.items()}
            self.state.once_synced(partial(setattr, self, "_durably_heard", heard))
        self._dispatch(instructions)
        self.jobs.may_end.update(self.core.settled)
        self.turns.stepped()
        self.files.review()

    def _dispatch(self, instructions: list[SchedulerInstruction]) -> None:
        """Carry out each part of a step as soon as what it rests on is durable."""
        state, overtaking = self.state, self._overtaking
        scope = next((x for x in instructions[:2] if type(x) is SyncScope), None)
        is_late = state.is_stalled or state.is_overdue()
        if not (scope or is_late or state.is_holding()):
            self._carry_out(instructions)
            return
        is_barrier = state.is_stalled or (scope is not None and scope.everything)
        early, has_more = overtaking.add(instructions, is_barrier)
        if scope or (is_late and has_more):
            state.hold()
        if state.is_stalled:
            early = overtaking.rescue()
        self._carry_out(list(map(self._limit_lease, early)) if is_late else list(early))
        state.in_turn(lambda: self._carry_out(overtaking.take()))
        if scope and scope.graphs:
            state.in_turn(partial(self.inbox.post, Durable(scope.graphs)))

    def _limit_lease(self, orders: ToWorker) -> ToWorker:
        """A worker forgets the reports that it made before its lease began."""
        heard = self._durably_heard.get(orders.worker, 0.0)
        limited = [Ping(x.sent, heard, x.needed) if type(x) is Ping else x for x in orders.messages]
        return ToWorker(orders.worker, limited)

    def _carry_out(self, instructions: list[SchedulerInstruction]) -> None:
        # A session may have ended while the stimulus that says so is still in the inbox.
        workers, clients = self.members.workers, self.members.clients
        self._postponer.begin_step(len(instructions), views.leisure(self.core) > _TIMER_GRAIN)
        for instruction in instructions:
            if type(instruction) is ToWorker:
                if (worker := workers.get(instruction.worker)) is not None:
                    self._prepare_storage(instruction)
                    self._postponer.send(worker, instruction.messages)
                continue
            match instruction:
                case ToClient() if instruction.client in clients:
                    clients[instruction.client].forward(instruction.messages)
                case ForgetGraph():
                    self._forget(instruction.graph)
                case DeleteFiles():
                    self._delete_files(instruction.graph)
                case DeletePacks():
                    self.state.once_synced(partial(self._delete_packs, instruction))
                case Shelve():
                    self._shelves.save(instruction)
                case Probe() if instruction.worker in workers:
                    workers[instruction.worker].probe()
                case Dismiss() if instruction.worker in workers:
                    workers[instruction.worker].dismiss(instruction.reason)
                case Expel() if instruction.client in clients:
                    clients[instruction.client].end(instruction.reason)

    def _prepare_storage(self, order: ToWorker) -> None:
        if self._keeper is not None:
            for message in order.messages:
                if type(message) is Save:
                    self._keeper.hurry(message.graph)

    def _delete_packs(self, order: DeletePacks) -> None:
        self._refuge.delete(order.packs)
        if self._keeper is not None:
            self._keeper.delete_packs(order.graph, order.packs)

    def _forget(self, graph: int) -> None:
        self.jobs.forget(graph)
        if data := self.graphs.get(graph):
            self.stored.release(data)
        self.graphs.forget(graph)
        self._delete_files(graph)
        self.outbox.deliveries.pop(graph, None)
        self.logged.release_names(graph)
        self._announce_if_ended(split_graph_id(graph)[0])

    def _delete_files(self, graph: int) -> None:
        self.state.once_synced(partial(self._shelves.remove, graph))
        self.state.once_synced(partial(self._refuge.remove, graph))
        if self._keeper is not None:
            self.state.once_synced(partial(self._keeper.remove, graph))

    def _announce_if_ended(self, client: int) -> None:
        if client not in self.members.clients and not self.graphs.has_any_of(client):
            self._context.cache_logs.forget(client)
            for worker in self.members.workers.values():
                worker.client_ended(client)

    def _set_alarm(self, now: float) -> None:
        """Arrange the next turn. An alarm that is early does no harm, so it is left as it is."""
        if self.inbox or self._wake_at <= now:
            self._turn_soon()
        elif self._wake_at < self._alarm_at:
            if self._alarm is not None:
                self._alarm.cancel()
            self._alarm_at = self._wake_at
            delay = max(self._wake_at - self._now(), _TIMER_GRAIN)
            self._alarm = self._loop.call_later(delay, self._ring)

    def _ring(self) -> None:
        self._alarm, self._alarm_at = None, math.inf
        self._turn_soon()

    async def _tick(self, delay: float) -> None:
        if self._paused:
            await asyncio.sleep(delay)
            self._paused = False
            self._turn_soon()
        seconds = min(1.0, self.config.settings.lease / 15)
        while True:
            await asyncio.sleep(seconds)
            self.members.tick(seconds)
            self.relay.tick()
            self.turns.tick(seconds)
            self.files.survey()
            self.stored.sweep(self.members.clients)
            self.state.tick()
            if self.disk.stranded or self.state.shortage():
                self._context.free_disk()
            self._shelves.tick()
            if self._bequests is not None:
                self._bequests.tick(misses_workers=self._misses_workers())
            self._sessions.reassure()
            self._multiplexer.tick()
            self.logged.catch_up(self._now())


Service = Callable[[Driver], AbstractAsyncContextManager[object]]
"""Something that shares the scheduler's event loop while it runs, such as a dashboard."""


def _by_name(counts: Mapping[type, int]) -> dict[str, int]:
    # Only uploads are sent without being decoded again.
    return {
        (Uploaded if kind is msgspec.Raw else kind).__name__: count
        for kind, count in counts.items()
    }
