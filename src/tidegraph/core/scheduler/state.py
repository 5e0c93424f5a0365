"""Everything the scheduler knows, and the few operations that all its parts share."""

from collections import Counter
from typing import Final

from tidegraph.core.scheduler.bulk import StateColumn
from tidegraph.core.scheduler.graph import Graph, Load, User
from tidegraph.protocol.control import (
    Assign,
    Peer,
    Peers,
    Release,
    Replicate,
    SchedulerMessage,
    Status,
)
from tidegraph.protocol.jobs import Ending, GraphFailed, JobMessage
from tidegraph.protocol.scheduler_io import (
    ForgetGraph,
    SchedulerInstruction,
    SchedulerSettings,
    WorkerJoined,
)
from tidegraph.protocol.views import DeathView

NEVER: Final = float("inf")
TICKS_PER_LEASE: Final = 15

# Work assigned ahead, for each slot. In a large cluster it is longer, so that refills, which cost
# the scheduler more than tasks do, come no more often than it can afford.
WINDOW_MICROS: Final = 40_000
WINDOW_MICROS_PER_SLOT: Final = 400
# Unfinished assignments in the whole cluster bound how many reports can queue at the scheduler,
# and so how long a small graph's report waits its turn.
CLUSTER_RUNS: Final = 20_000
# While small graphs come among large ones, that wait matters more than the last bit of throughput.
PROMPT_CLUSTER_RUNS: Final = 3000
PROMPT_SECONDS: Final = 60.0
MIN_RUNS_PER_SLOT: Final = 32
MAX_RUNS_PER_SLOT: Final = 1024
MANY_SLOTS: Final = 128
BRIEF_WINDOW_MICROS: Final = 20_000  # too soon over for any of it to be worth moving


class Worker:
    def __init__(self, joined: WorkerJoined, now: float) -> None:
        self.id = joined.peer.worker
        self.peer = joined.peer
        self.slots = joined.slots
        self.memory_limit = joined.memory_limit
        self.status = Status.ACTIVE
        self.linked = True
        self.silent_ticks = 0
        self.heard = joined.sent  # its clock, at its last sign of life
        self.round_trip = 0.0
        self.round_trips = 0  # a few of them, in microseconds
        self.lag = 0.0  # how late its last answer was, if too late; see ``lateness``
        self.memory = 0
        self.spilled = 0
        self.load = Load()
        self.finished = 0
        self.progress_at = now
        self.retraction = 0  # the ticket of an unanswered ``Retract``
        self.retract_after = 0.0
        self.buddy = 0  # where its values are being copied to, and for how many more bytes
        self.buddy_bytes = 0
        self.returned_at = -NEVER  # when it last handed tasks back
        self.peers_known = 0  # it has been told of every live worker up to this one


class Client:
    def __init__(self, client: int, user: User) -> None:
        self.id = client
        self.user = user
        self.last_graph = 0


class Detached:
    """A finished or failed graph that waits for a client to collect it."""

    def __init__(self, user: User, expires: float, failure: GraphFailed | None) -> None:
        self.user = user
        self.expires = expires
        self.failure = failure


class SchedulerState:
    # The simulator substitutes a subclass that checks each move.
    state_column = StateColumn

    def __init__(self, settings: SchedulerSettings) -> None:
        self.settings = settings
        self.tick_seconds = settings.lease / TICKS_PER_LEASE
        self.now = 0.0
        self.last_assignment = 0
        self.last_before_stall = 0  # the last assignment that has waited through a stall of ours
        self.excusing_until = 0.0  # a timeout that the stall caused is heard of by then
        self.last_ticket = 0
        self.finished = 0
        self.counters: Counter[str] = Counter()

        self.workers: dict[int, Worker] = {}
        # By incarnation. Entry 0 stands for values that need no worker.
        self.responsive = bytearray(b"\x01")
        self.leaving = bytearray(1)  # dead or draining: values must move off it
        self.silent: set[int] = set()
        self.accepting: dict[int, Worker] = {}
        self.slots = 0  # of accepting workers
        self.memory_limit = 0  # likewise
        self.window_micros = WINDOW_MICROS
        self.runs_per_slot = MAX_RUNS_PER_SLOT
        self.prompt_until = -NEVER
        self.bearable_lag = 0.0  # a worker that answers later than this is given no tasks
        # Accepting workers by load, and those whose load or local queue changed in this step.
        self.idle: dict[int, Worker] = {}
        self.roomy: dict[int, Worker] = {}
        self.loaded: dict[int, Worker] = {}
        self.touched: dict[int, Worker] = {}
        self.deaths: dict[int, DeathView] = {}  # the most recent
        self.targets: list[Worker] | None = None  # ``accepting`` as a list, made when needed
        self.replica_cursor = 0
        self.returned_at = -NEVER  # when any worker last handed tasks back

        self.users: dict[str, User] = {}
        self.user_clock = 0.0
        self.relief = 0  # slot time that may yet be given out of turn, to all users together
        self.clients: dict[int, Client] = {}
        self.graphs: dict[int, Graph] = {}
        self.detached: dict[int, Detached] = {}
        self.footprint = 0
        # Graphs with something left to do, by what that is.
        self.admitting: dict[int, Graph] = {}
        self.building: dict[int, Graph] = {}
        self.repairing: dict[int, Graph] = {}
        self.lapsing: dict[int, Graph] = {}
        self.runnable: dict[int, Graph] = {}
        self.changed: dict[int, Graph] = {}  # may be complete, failed or closed

        self.tick_at = NEVER
        self.balance_at = NEVER
        self.wake_at = NEVER
        self.full_ticks = 0

        # What the current step has decided so far.
        self.budget = 0
        self.crowded = False  # there are enough graphs of quick tasks to go round the workers
        self.held_back = False  # a worker with room was refused a task that it may get later
        self.blank_orders: dict[int, list[tuple[Worker, Assign]]] = {}  # by graph
        self.gone: list[int] = []
        self.reachability_changed = False
        self.admission_due = False
        self.forgotten: list[ForgetGraph] = []
        self.to_workers: dict[int, list[SchedulerMessage]] = {}
        self.to_clients: dict[int, list[JobMessage]] = {}
        self.instructions: list[SchedulerInstruction] = []

    def next_ticket(self) -> int:
        self.last_ticket += 1
        return self.last_ticket

    def outbox(self, worker: int) -> list[SchedulerMessage]:
        messages = self.to_workers.get(worker)
        if messages is None:
            messages = self.to_workers[worker] = []
        return messages

    def tell_client(self, client: int, message: JobMessage) -> None:
        if client:
            self.to_clients.setdefault(client, []).append(message)

    def introduce(self, w: Worker, g: Graph) -> Load:
        """Prepare a worker for a message about this graph that names other workers.

        Telling every worker of every join as it happened would take a number of messages
        quadratic in the size of the cluster.
        """
        newest = len(self.responsive) - 1
        if w.peers_known != newest:
            peers: list[Peer] = []
            for other in reversed(self.workers.values()):
                if other.id <= w.peers_known:
                    break
                if other is not w:
                    peers.append(other.peer)
            self.outbox(w.id).append(Peers(peers))
            self.budget -= len(peers) // 16
            w.peers_known = newest
        load = g.loads.get(w.id)
        if load is None:
            load = g.loads[w.id] = Load()
        return load

    def release(self, worker: int, g: Graph, assignments: list[int]) -> None:
        if worker not in self.workers:
            return
        messages = self.outbox(worker)
        last = messages[-1] if messages else None
        if type(last) is Release and last.graph == g.id:
            last.assignments.extend(assignments)
        else:
            messages.append(Release(g.id, assignments))

    def replicate(self, w: Worker, g: Graph, task: int, source: int, surplus: bool) -> None:
        self.introduce(w, g)
        messages = self.outbox(w.id)
        order = messages[-1] if messages else None
        if not (type(order) is Replicate and order.graph == g.id and order.surplus == surplus):
            order = Replicate(g.id, [], [], [], [], surplus)
            messages.append(order)
        order.tasks.append(task)
        order.assignments.append(g.assignment[task])
        order.holders.append(source)
        order.sizes.append(g.size[task])

    def charge(self, w: Worker, g: Graph, runs: int, ahead: int, micros: int) -> None:
        w.load.add(runs, ahead, micros)
        g.loads[w.id].add(runs, ahead, micros)
        if runs > 0:
            self.classify(w)
        else:
            self.touched[w.id] = w  # classified once, when the step comes to dispatch

    def has_room(self, w: Worker) -> bool:
        """Is it worth a message? A window is refilled when half empty, not after every task."""
        load = w.load
        return (
            load.runs - load.ahead < w.slots
            or load.runs < 2 * w.slots
            or (2 * load.micros <= self.window(w) and 2 * load.runs <= self.runs_per_slot * w.slots)
        )

    def size_windows(self) -> None:
        self.window_micros = max(WINDOW_MICROS, WINDOW_MICROS_PER_SLOT * self.slots)
        runs = PROMPT_CLUSTER_RUNS if self.now < self.prompt_until else CLUSTER_RUNS
        share = runs // max(1, self.slots)
        self.runs_per_slot = max(MIN_RUNS_PER_SLOT, min(MAX_RUNS_PER_SLOT, share))

    def gathers(self, g: Graph) -> bool:
        """Should a graph's ready tasks go to whoever has room, rather than be shared out?

        Dividing quick tasks only multiplies messages if other graphs will keep the workers busy,
        or if there are far more slots than the scheduler could keep busy with such tasks.
        """
        large = self.slots >= MANY_SLOTS
        brief = self.runs_per_slot * g.typical <= BRIEF_WINDOW_MICROS
        return g.quick and (self.crowded or (large and brief))

    def window(self, w: Worker) -> int:
        return max(self.window_micros, w.round_trips) * w.slots

    def passes_over(self, w: Worker) -> bool:
        return w.lag > self.bearable_lag

    def classify(self, w: Worker) -> None:
        name = w.id
        spare = w.load.runs - w.load.ahead - w.slots
        accepting = name in self.accepting
        wanted = accepting and not self.passes_over(w)
        if wanted and spare < 0:
            self.idle[name] = w
            self.roomy.pop(name, None)
        else:
            self.idle.pop(name, None)
            if wanted and self.has_room(w):
                self.roomy[name] = w
            else:
                self.roomy.pop(name, None)
        if accepting and spare > 0:
            self.loaded[name] = w
        else:
            self.loaded.pop(name, None)

    def offer(self, g: Graph) -> None:
        """Whatever held back a graph's ready tasks may have passed: offer them again."""
        self.runnable[g.id] = g
        for worker in (*g.local, *g.tips):
            if worker in self.accepting:
                self.touched[worker] = self.accepting[worker]

    def record_loss(self, worker: int, values: int = 0, runs: int = 0) -> None:
        if death := self.deaths.get(worker):
            death.lost_values += values
            death.lost_runs += runs

    def schedule_review(self, g: Graph, task: int) -> None:
        g.reviews.append(task)
        self.repairing[g.id] = g

    def fail(
        self, g: Graph, ending: Ending, task: int = -1, assignment: int = 0, amount: int = 0
    ) -> None:
        """Doom a graph. The gate ignores it from now on, and it is removed later in the step."""
        if g.failure is None:
            g.failure = GraphFailed(g.id, ending, task, assignment, amount)
            self.changed[g.id] = g
