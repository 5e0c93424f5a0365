"""Everything the scheduler knows, and the few operations that all its parts share."""

from array import array
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass

from tidegraph.core.scheduler.model.columns import StateColumn
from tidegraph.core.scheduler.model.graph import Graph, Stop
from tidegraph.core.scheduler.model.parties import NEVER, Client, Finishing, Stopping, User, Worker
from tidegraph.core.scheduler.model.plan import Pool
from tidegraph.core.scheduler.model.results import Batch
from tidegraph.core.scheduler.model.tasks import AHEAD
from tidegraph.core.scheduler.tuning import ARRIVAL_SECONDS, TICKS_PER_LEASE
from tidegraph.protocol.control import (
    Assign,
    Cancel,
    Manner,
    Peers,
    Release,
    Running,
    SchedulerMessage,
)
from tidegraph.protocol.jobs import CallFailed, Ending, GraphFailed, JobMessage
from tidegraph.protocol.names import OUTPUT
from tidegraph.protocol.scheduler_io import Backlog, SchedulerInstruction, SchedulerSettings
from tidegraph.protocol.views import DeathView


@dataclass
class Detached:
    """A finished or failed graph that waits for a client to collect it."""

    user: User
    expires: float
    failure: GraphFailed | None


@dataclass
class Dataset:
    """See ``safety.publishing``."""

    graph: int
    readers: dict[str, int]
    size: int


class Cluster:
    # The simulator substitutes a subclass that counts each move.
    state_column = StateColumn
    must_hold_all = False  # beside ``must_sync``: see ``SyncScope.everything``
    bequests_unread_at = -NEVER  # the time of the latest step that had a ``BequestsUnread``
    restart_assignment = 0  # values up to this may be in packs that workers wrote unasked
    sheltered_bytes = 0  # of all graphs' packs in the refuge
    active_ticks = 0  # at which some worker was accepting work
    dormant_bytes = 0
    first_expiry = -NEVER  # no record in ``detached`` expires sooner
    begun: tuple[int, ...] = ()  # in this step: see ``SyncScope.graphs``

    def __init__(self, settings: SchedulerSettings) -> None:
        self.settings = settings
        self.tick_seconds = settings.lease / TICKS_PER_LEASE
        self.now = 0.0
        self.heard_at = 0.0  # all that had reached the driver by then has been recorded
        self.arrivals: list[tuple[int, float]] = []  # since then: as in ``Backlog``, and when
        self.ticked_at = self.pinged_at = -NEVER
        self.tick_at = NEVER
        self.wake_at = NEVER
        self.drains_at = NEVER  # when to look at what draining workers hold, if no tick will
        self.last_assignment = 0
        self.last_before_stall = 0  # the last assignment that has waited through a stall of ours
        self.excusing_until = 0.0  # a timeout that the stall caused is heard of by then
        self.answered = self.own_lag = 0.0  # the latest ping to have had an answer, and how soon
        self.last_ticket = 0
        self.restart_ticket = 0  # packs up to this may be on storage that is no longer used
        self.finished = 0
        self.counters: Counter[str] = Counter()

        self.workers: dict[int, Worker] = {}
        self.environments: list[dict[str, str]] = []  # of workers: versions, by library
        # By incarnation. Entry 0 stands for values that need no worker.
        self.responsive = bytearray(b"\x01")
        self.leaving = bytearray(1)  # dead or draining: values must move off it
        self.silent: set[int] = set()
        self.accepting: dict[int, Worker] = {}
        self.roster = 0  # counts the changes to that
        self.slots = 0  # of accepting workers
        self.memory_limit = 0  # likewise
        self.returning: dict[int, dict[int, array[int]]] = {}  # see ``safety.restart``
        self.resume_at = -NEVER  # when to go on without those
        self.deaths: dict[int, DeathView] = {}  # the most recent
        self.sizes_gone: dict[int, float] = {}  # when a worker with so much memory last went
        self.returned_at = -NEVER  # when any worker last handed tasks back
        self.small_graph_at = -NEVER  # when one last came while a large one was running

        self.users: dict[str, User] = {}
        self.clients: dict[int, Client] = {}
        self.graphs: dict[int, Graph] = {}
        self.detached: dict[int, Detached] = {}
        self.datasets: dict[tuple[str, str], Dataset] = {}  # by user and name
        self.footprint = 0

        # Graphs that safety has something left to do for, by what that is.
        self.unrecorded: dict[int, Batch] = {}  # oldest first; see ``policy.gathering``
        self.admitting: dict[int, Graph] = {}
        self.building: dict[int, Graph] = {}
        self.repairing: dict[int, Graph] = {}
        self.changed: dict[int, Graph] = {}  # may be complete, failed or closed

        # Each graph is in one of these. See ``safety.resting``.
        self.awake: dict[int, Graph] = {}
        self.dormant: dict[int, int] = {}  # with the bytes that it held then; the longest first

        self.working: dict[int, Graph] = {}  # have work, or had at the last tick; only a guide

        # News for policy.
        self.touched: dict[int, Worker] = {}  # its load or condition has changed
        self.stirred: dict[int, Graph] = {}  # it has fresh tasks, exposed values or a bill
        self.unblocked: dict[int, Graph] = {}  # whatever held its tasks back may have passed

        # Policy's.
        self.pool = Pool()
        self.runnable: dict[int, Graph] = {}
        self.cutting: dict[int, Graph] = {}  # may be due for a cut

        # What the current step has decided so far.
        self.budget = 0
        self.must_sync = False  # a restart could not undo it
        self.blank_orders: dict[int, list[tuple[Worker, Assign]]] = {}  # by graph
        self.settled: list[int] = []  # graphs that may have ended, or been announced
        self.gone: list[int] = []
        self.reachability_changed = False
        self.admission_due = False
        self.filled = False  # some worker has become full, and policy has yet to look
        self.to_workers: dict[int, list[SchedulerMessage]] = {}
        self.to_clients: dict[int, list[JobMessage]] = {}
        self.instructions: list[SchedulerInstruction] = []
        self.afterwards: list[SchedulerInstruction] = []  # these follow the step's messages

    @property
    def is_on_hold(self) -> bool:
        """Whether workers are still coming back after a restart, so that nothing is decided."""
        return bool(self.returning) and self.now < self.resume_at

    def rouse(self, g: Graph) -> None:
        if g.id in self.dormant:
            self.dormant_bytes -= self.dormant.pop(g.id)
            self.awake[g.id] = g

    def expire(self, record: Detached, when: float) -> None:
        record.expires, self.first_expiry = when, min(when, self.first_expiry)

    def absence(self, g: Graph) -> int:
        """The ticks left for a worker that was given up to bring its values back."""
        return max(0, g.copies.absence_until - self.active_ticks)

    def note_backlog(self, backlog: Backlog) -> None:
        self.arrivals.append((backlog.arrived, self.now))
        if heard := bisect_right(self.arrivals, (backlog.taken, NEVER)):
            self.heard_at = self.arrivals[heard - 1][1]
            del self.arrivals[:heard]

    def stall_of(self, w: Worker) -> float:
        """For how long it has finished nothing. Reports that are unread do not count."""
        return max(0.0, self.heard_at - w.progress_at)

    def note_arrival(self) -> None:
        if self.is_on_hold:
            self.resume_at = self.now + ARRIVAL_SECONDS

    def await_sync(self, g: Graph) -> None:
        """Its runs would wait for the disk, and so would every later run of their workers."""
        if self.settings.overtaking:
            g.unsynced += 1
            self.begun += (g.id,)

    def next_ticket(self) -> int:
        self.last_ticket += 1
        if not self.last_ticket % (1 << 15):  # a restart skips twice as many
            self.must_sync = self.must_hold_all = True
        return self.last_ticket

    def outbox(self, worker: int) -> list[SchedulerMessage]:
        messages = self.to_workers.get(worker)
        if messages is None:
            messages = self.to_workers[worker] = []
        return messages

    def tell_client(self, client: int, message: JobMessage) -> None:
        if client:
            self.to_clients.setdefault(client, []).append(message)

    def introduce(self, w: Worker, g: Graph) -> None:
        """Prepare a worker for a message about this graph that names other workers.

        Telling every worker of every join as it happened would take a number of messages
        quadratic in the size of the cluster.
        """
        newest = len(self.responsive) - 1
        if w.peers_known != newest:
            peers = []
            for other in reversed(self.workers.values()):
                if other.id <= w.peers_known:
                    break
                if other is not w:
                    peers.append(other.peer)
            self.outbox(w.id).append(Peers(peers))
            self.budget -= len(peers) // 16
            w.peers_known = newest
        g.load_on(w.id)

    def release(self, worker: int, g: Graph, assignments: list[int]) -> None:
        if worker not in self.workers:
            return
        messages = self.outbox(worker)
        last = messages[-1] if messages else None
        if type(last) is Release and last.graph == g.id:
            last.assignments.extend(assignments)
        else:
            messages.append(Release(g.id, assignments))

    def cancel(self, worker: int, g: Graph, assignments: list[int], manner: Manner) -> None:
        """Whatever could meet these runs waits for the answer. See ``safety.stopping``."""
        messages = self.outbox(worker)
        last = messages[-1] if messages and manner == Manner.STOP else None
        if type(last) is Cancel and (last.graph, last.manner) == (g.id, manner):
            last.assignments.extend(assignments)
        else:
            messages.append(last := Cancel(g.id, self.next_ticket(), assignments, manner))
        if manner != Manner.KILL:
            finishing = g.user.finishing.setdefault((g.id, worker), Finishing())
            finishing.ticket = last.ticket
            finishing.slots = min(finishing.slots + len(assignments), self.workers[worker].slots)
        if manner == Manner.STOP:
            last.forced = sorted(g.repairs.forced)
            stop = g.repairs.stops.setdefault(worker, Stop())
            stop.ticket, stop.is_redundant = last.ticket, stop.is_redundant and not assignments
            g.user.stopping.setdefault(g.id, Stopping(g.client, self.now))
        if manner != Manner.STOP or not g.submit.separate:  # a cancelled call never runs again
            g.repairs.stopping[last.ticket] = worker

    def charge(self, w: Worker, g: Graph, runs: int, ahead: int, micros: int) -> None:
        w.load.add(runs, ahead, micros)
        g.loads[w.id].add(runs, ahead, micros)
        if runs:
            user = g.user
            before = user.runs.pop(w.id, 0)
            if before + runs:
                user.runs[w.id] = before + runs
            most = user.allotted.get(w.id, w.slots)
            user.slots += min(before + runs, most) - min(before, most)
        if runs <= 0:
            self.touched[w.id] = w

    def schedule_review(self, g: Graph, task: int) -> None:
        g.repairs.reviews.append(task)
        self.repairing[g.id] = g

    def fail(
        self,
        g: Graph,
        ending: Ending,
        task: int = -1,
        assignment: int = 0,
        amount: int = 0,
        cause: GraphFailed | None = None,
    ) -> None:
        """Doom a graph. The gate ignores it from now on, and it is removed as soon as can be.

        Among separate calls, and once a graph is persisted, only the task that is named is doomed,
        with what waits for it. A suspended graph has failed already, and keeps that cause. Of one
        that is on trial, only the trial fails.
        """
        failure = GraphFailed(g.id, ending, task, assignment, amount, cause)
        if g.submit.separate and g.running and task >= 0 and task not in g.lending.imports:
            self.drop(g, failure)
        elif g.trial.unread and task >= 0 and g.failure is None:
            g.trial.failure = g.trial.failure or failure
            self.changed[g.id] = g
        elif g.is_persisted and task in g.lending.links:
            self.drop_readers(g, failure)
        elif g.is_persisted and task >= 0:
            self.drop(g, failure)
        elif g.failure is None:
            g.failure = g.setback.summary() if g.setback.is_suspended else failure
            self.changed[g.id] = g

    def drop(self, g: Graph, failure: GraphFailed) -> None:
        """Its task will never have a value again. See ``repair.review``."""
        if (task := failure.task) not in g.lending.dropped:
            g.lending.dropped[task] = failure
            self.must_sync |= not g.submit.separate
            is_wanted = g.flags[task] & OUTPUT or task in g.lending.released
            if is_wanted and not (g.submit.separate and g.repairs.was_replaced(task)):
                self.tell_client(g.client, CallFailed(g.id, failure))
            self.schedule_review(g, task)

    def drop_readers(self, g: Graph, failure: GraphFailed) -> None:
        """Those that wait for its task. One that could start has the old value."""
        for task in g.readers_of(failure.task):
            if g.state[task] <= AHEAD:
                self.drop(g, GraphFailed(g.id, Ending.SOURCE_LOST, task, cause=failure.origin))

    def sources(self, g: Graph, task: int) -> list[int]:
        """Workers that have a finished task's value, and are answering. The sick come last."""
        first, second = g.copies.backups
        listed = [g.holder[task], *(x for x in (first[task], second[task]) if x > 0)]
        if caches := g.copies.caches.get(task):
            listed += [worker for worker, confirmed in caches.items() if confirmed]
        found = list(filter(self.responsive.__getitem__, listed))
        if self.pool.emptying and len(found) > 1:
            found.sort(key=self.pool.emptying.__contains__)
        return found

    def running(self, or_finishing: bool = False) -> list[tuple[Worker, Graph, Running]]:
        """What workers last said that they were executing, less what has ended since."""
        return [
            (w, g, run)
            for w in self.workers.values()
            for run in w.running
            if (g := self.graphs.get(run.graph)) is not None
            if g.is_running(run, w.id) or (or_finishing and g.is_finishing(run, w.id))
        ]
