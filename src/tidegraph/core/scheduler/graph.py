"""One submitted graph, as columns: no Python object for a task that is merely waiting.

A task is *active* from when its result is wanted until it is ``DONE``. Two counters drive it:

``needed[t]``
    Active readers of t, plus one for each reason to keep it regardless (an output, a pin, a
    checkpoint). It is exact. At zero the value is released and the task becomes ``ABSENT``.
``missing[t]``
    Inputs of a waiting task that are not ``DONE``. It is only a lower bound: losing a value
    does not visit its readers, which may be a million. Instead the graph is marked ``damaged``,
    after which each task's inputs are looked at again just before it is assigned.

Everything unusual ends the same way: the task goes on ``reviews``, and ``repair.review`` later
works out from the columns what it needs. That stack is worked off in slices.

An assigned task pins its inputs' assignments and keeps them even if the scheduler loses those
values, since its worker may have copies. If a recomputed input then turns out different, the
rollback cancels it.
"""

from array import array
from collections import OrderedDict
from typing import Final

from tidegraph.core.scheduler.bulk import StateColumn
from tidegraph.core.transitions import Table
from tidegraph.protocol.jobs import GraphFailed, Submit

WAITING: Final = 0
ROOT: Final = 1
READY: Final = 2
UNCHECKED: Final = 3
PARKED: Final = 4
AHEAD: Final = 5
ASSIGNED: Final = 6
DONE: Final = 7
ABSENT: Final = 8

TASK_TABLE: Final = Table(
    "task",
    {
        WAITING: "waiting",
        ROOT: "root",
        READY: "ready",
        UNCHECKED: "unchecked",
        PARKED: "parked",
        AHEAD: "ahead",
        ASSIGNED: "assigned",
        DONE: "done",
        ABSENT: "absent",
    },
    {
        (ROOT, ASSIGNED): "its turn comes",
        (ROOT, UNCHECKED): "an import that is an output",
        (ROOT, DONE): "an import that only stands for its source",
        (ROOT, READY): "set aside for a worker",
        (WAITING, READY): "last input finishes",
        (WAITING, AHEAD): "its worker is making its last inputs",
        (WAITING, PARKED): "an input's holder is silent",
        (READY, ASSIGNED): "a worker has room",
        (READY, UNCHECKED): "an input is in doubt",
        (AHEAD, ASSIGNED): "last input finishes",
        (AHEAD, DONE): "finishes with its inputs",
        (AHEAD, UNCHECKED): "handed back, lost or rolled back",
        (ASSIGNED, DONE): "finishes",
        (ASSIGNED, UNCHECKED): "handed back, retried, lost or rolled back",
        (UNCHECKED, WAITING): "an input does not exist",
        (UNCHECKED, READY): "its inputs exist",
        (UNCHECKED, PARKED): "an input's holder is silent",
        (PARKED, UNCHECKED): "the holder speaks or dies",
        (DONE, ABSENT): "released, lost or rolled back",
        (ABSENT, UNCHECKED): "needed again",
    },
)

BYTES_PER_TASK: Final = 84
BYTES_PER_EDGE: Final = 8


class User:
    def __init__(self, name: str, weight: float) -> None:
        self.name = name
        self.weight = weight
        self.clock = 0.0  # slot time received, over weight
        self.graph_clock = 0.0  # where the clock of this user's last-served graph stood
        self.served_at = 0.0  # in its turn
        self.relieved_at = 0.0  # out of its turn
        self.relieved = False  # its latest work was given out of turn
        self.allowance = 0  # slot time that it may have out of turn
        self.busy_micros = 0


class Load:
    """Unfinished assignments: of a worker, or of one graph on one worker."""

    def __init__(self) -> None:
        self.runs = 0
        self.ahead = 0  # those that still wait for another of them
        self.micros = 0  # their estimated duration

    def add(self, runs: int, ahead: int, micros: int) -> None:
        self.runs += runs
        self.ahead += ahead
        self.micros += micros


class Graph:
    def __init__(self, submit: Submit, user: User, client: int, state: StateColumn) -> None:
        self.id = submit.graph
        self.submit = submit
        self.user = user
        self.client = client  # 0 once it has gone
        self.footprint = submit.tasks * BYTES_PER_TASK + submit.edges * BYTES_PER_EDGE
        self.submitted_at = 0.0
        self.admitted = False
        self.running = False  # the structure is whole and checked
        self.closed = False
        self.failure: GraphFailed | None = None
        self.spooled = 0  # tasks below this have recipes

        # Structure. Task t's inputs are inputs[input_start[t]:input_start[t + 1]].
        self.input_start = array("i", [0])
        self.inputs = array("i")
        self.reader_start = array("i", [0])
        self.readers = array("i")
        self.group = array("H")
        self.flags = bytearray()
        self.roots = array("i")
        self.outputs = array("i")
        self.wide: set[int] = set()  # tasks with too many inputs or readers for a plain loop
        self.build_phase = 0
        self.build_cursor = 0

        # Progress.
        self.state = state
        self.missing = array("i")
        self.needed = array("i")
        self.assignment = array("q")
        self.holder = array("i")  # runs it, or has the main copy
        self.size = array("q")
        self.fingerprint = array("Q")  # 0 until it has run, and again after a rollback
        self.charged = array("i")  # the estimate that it added to its worker's load
        self.lineage = array("i")  # see ``checkpoints``
        self.backup = array("i")  # see ``backups``
        self.outputs_left = 0
        self.announce = True  # tell the client when no output is left
        self.collecting = False  # the client has been told, and has not asked again

        # Queues. Together they hold exactly the READY tasks.
        self.next_root = 0
        self.shared: list[int] = []
        self.local: dict[int, list[int]] = {}  # by the worker that would suit them best
        self.oversized: list[int] = []  # too big for some workers; see ``needs_memory``
        self.queued = 0
        self.tips: dict[int, int] = {}  # by worker: where assigning ahead ran out of room
        self.oldest_active = 0
        self.roots_allowed = 0  # however far behind the oldest active task is
        self.weigh_lead_at = 0.0
        self.loads: dict[int, Load] = {}  # for every live worker that has heard of this graph
        self.estimates = [0] * submit.groups  # microseconds; 0 until measured
        self.typical = 0
        self.clock = 0.0
        self.served_at = 0.0
        self.held_bytes = 0
        self.bulky = False  # has made a value worth following
        self.home: array[int] | None = None  # see ``bands``; empty if it has none
        self.quick = False  # a message about a task costs more than running it anywhere

        # Replicas, by task and then worker; true once confirmed. The main copy is not listed.
        self.copies: dict[int, dict[int, bool]] = {}
        self.spreading: set[int] = set()  # large, and wanted everywhere
        self.protected: set[int] = set()  # must have a second copy
        self.pinned: set[int] = set()  # kept for as long as the graph lives
        self.checkpoint_from = float("inf")
        self.checkpoints: OrderedDict[int, int] = OrderedDict()  # their bytes, oldest first
        self.checkpoint_bytes = 0
        self.churned_bytes = 0  # of checkpoints taken when there was no room for more
        self.behind: dict[int, list[int]] = {}  # the checkpoints that one is made from
        self.unprotected: list[int] = []  # no worker could take a copy; try again later
        self.backed_up = False  # some value has had a backup
        self.newer = array("i")  # finished since the last tick
        self.older = array("i")  # and in the tick before
        self.exposed = array("i")  # may deserve a backup now

        # Repair.
        self.damaged = False
        self.reviews = array("i")
        self.lapsed = array("i")  # lost, and left until their readers' turn; some since remade
        self.put_off_at = -1.0  # when a task last had to wait for other repairs
        self.parked: list[int] = []
        self.departed: set[int] = set()  # dead or draining, and not yet swept for
        self.sweep_cursor = -1  # how far the search for dead and draining holders has come
        self.rollback = array("i")
        self.stopping: dict[int, int] = {}  # ticket: the worker that owes a ``Stopped``
        self.mismatches: dict[int, int] = {}
        self.bounces: dict[tuple[int, int], int] = {}  # by task, and the holder that failed it
        self.attempts: dict[int, int] = {}
        self.crashes: dict[int, int] = {}
        self.granted: set[int] = set()
        self.needs_memory: dict[int, int] = {}
        self.task_retries = dict(submit.task_retries)

        # Persistence. A *link* is an import that never runs: its readers read the source's value.
        self.imports: dict[int, tuple[Graph, int]] = {}
        self.links: set[int] = set()
        self.sources: dict[int, Graph] = {}
        self.importers: dict[int, Graph] = {}
        self.watchers: dict[int, list[tuple[Graph, int]]] = {}  # parked on one of our outputs
        self.sealed: set[int] = set()  # outputs that another graph has seen
        self.doubted: dict[int, int] = {}  # sealed and rolled back: the fingerprint to match

        self.done = 0
        self.recomputed = 0
        self.busy_micros = 0
        self.recomputed_micros = 0

    def inputs_of(self, task: int) -> "array[int]":
        return self.inputs[self.input_start[task] : self.input_start[task + 1]]

    def readers_of(self, task: int) -> "array[int]":
        return self.readers[self.reader_start[task] : self.reader_start[task + 1]]

    def reader_count(self, task: int) -> int:
        return self.reader_start[task + 1] - self.reader_start[task]

    @property
    def fenced(self) -> bool:
        """During a rollback nothing is assigned, announced or imported."""
        return bool(self.rollback or self.stopping)

    @property
    def halted(self) -> bool:
        """Whether nothing may be assigned.

        A client that is collecting may already have its answer. Remaking an output that has been
        lost since could repeat a write behind its back, so that waits until the client asks.
        """
        return self.collecting or self.fenced

    @property
    def needs_repair(self) -> bool:
        return bool(self.reviews or self.rollback or self.exposed) or self.sweep_cursor >= 0

    def unassigned(self) -> int:
        return self.queued + len(self.roots) - self.next_root
