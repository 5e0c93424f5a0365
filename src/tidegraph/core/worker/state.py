"""Everything a worker knows: runs, values, and the operations under way for them.

A *run* is one assignment that the scheduler still wants. A *value* is a result, here or wanted
here. Both are named by assignment, so neither ever changes its meaning: a fetch cannot turn into
an execution, and a late outcome finds nothing under its name.

What the scheduler wants is kept apart from what is happening. A cancelled run leaves ``runs`` at
once, but stays in its slot's batch until the executor is heard from.

Invariants, which the simulator audits:

* A value exists while the scheduler counts on it (``lane`` is set) or a run reads it.
* Every waiting run waits for a local run, a fetch, a load, a grant, or for memory that a
  staged run will free. There is no state for "input missing": such a run is handed back.
* A pinned value is never evicted, so a run's count of missing inputs only falls.
"""

from collections import Counter, deque
from typing import Final

from tidegraph.core.transitions import Table
from tidegraph.protocol.control import (
    Directory,
    Failed,
    Finished,
    Peer,
    Returned,
    Slice,
    Status,
    WorkerMessage,
)
from tidegraph.protocol.worker_io import WorkerInstruction, WorkerSettings

NEVER: Final = float("inf")

DEFERRED: Final = 0
GATHERING: Final = 1
READY: Final = 2
ASKING: Final = 3
RUNNING: Final = 4
ENDED: Final = 5

RUN_TABLE: Final = Table(
    "run",
    {
        DEFERRED: "deferred",
        GATHERING: "gathering",
        READY: "ready",
        ASKING: "asking",
        RUNNING: "running",
        ENDED: "ended",
    },
    {
        (DEFERRED, GATHERING): "memory for its inputs",
        (DEFERRED, READY): "its inputs are here",
        (DEFERRED, ENDED): "handed back or cancelled",
        (GATHERING, READY): "last input arrives",
        (GATHERING, RUNNING): "joins its inputs' batch",
        (GATHERING, ENDED): "handed back or cancelled",
        (READY, RUNNING): "a slot is free",
        (READY, ASKING): "at most once",
        (READY, ENDED): "handed back or cancelled",
        (ASKING, RUNNING): "granted",
        (ASKING, ENDED): "handed back or cancelled",
        (RUNNING, READY): "skipped",
        (RUNNING, GATHERING): "skipped with its input",
        (RUNNING, ENDED): "finished, failed or cancelled",
    },
)

UNMADE: Final = 0
REMOTE: Final = 1
WANTED: Final = 2
FETCHING: Final = 3
MEMORY: Final = 4
DISK: Final = 5
LOADING: Final = 6
GONE: Final = 7

VALUE_TABLE: Final = Table(
    "value",
    {
        UNMADE: "unmade",
        REMOTE: "remote",
        WANTED: "wanted",
        FETCHING: "fetching",
        MEMORY: "memory",
        DISK: "disk",
        LOADING: "loading",
        GONE: "gone",
    },
    {
        (UNMADE, MEMORY): "its run finishes",
        (UNMADE, GONE): "its run ends otherwise",
        (REMOTE, WANTED): "a reader is staged, or a replica ordered",
        (REMOTE, GONE): "unwanted or unreachable",
        (WANTED, FETCHING): "fetch starts",
        (WANTED, GONE): "unwanted or unreachable",
        (FETCHING, MEMORY): "arrives",
        (FETCHING, WANTED): "fetch fails",
        (FETCHING, GONE): "unwanted or unreachable",
        (MEMORY, DISK): "spilled",
        (MEMORY, GONE): "released",
        (DISK, LOADING): "a reader is staged",
        (DISK, GONE): "released or damaged",
        (LOADING, MEMORY): "loaded",
        (LOADING, DISK): "its readers end before the load begins",
        (LOADING, GONE): "released or damaged",
    },
)

TO_GATHERING: Final = RUN_TABLE.into(GATHERING)
TO_READY: Final = RUN_TABLE.into(READY)
TO_ASKING: Final = RUN_TABLE.into(ASKING)
TO_RUNNING: Final = RUN_TABLE.into(RUNNING)
TO_ENDED: Final = RUN_TABLE.into(ENDED)
TO_WANTED: Final = VALUE_TABLE.into(WANTED)
TO_FETCHING: Final = VALUE_TABLE.into(FETCHING)
TO_MEMORY: Final = VALUE_TABLE.into(MEMORY)
TO_DISK: Final = VALUE_TABLE.into(DISK)
TO_LOADING: Final = VALUE_TABLE.into(LOADING)
TO_GONE: Final = VALUE_TABLE.into(GONE)


class Value:
    __slots__ = (
        "due",
        "holder",
        "lane",
        "name",
        "on_disk",
        "pins",
        "readers",
        "size",
        "slice",
        "spilling",
        "state",
        "task",
    )

    def __init__(self, name: int, state: int, size: int, holder: int) -> None:
        self.name = name
        self.state = state
        self.size = size
        self.holder = holder  # a hint, until it arrives
        self.readers: dict[int, Run] = {}
        self.pins = 0  # staged readers, for whose sake it stays in memory
        self.lane: Lane | None = None  # set while the scheduler counts on this copy
        self.task = -1
        self.due = 0  # as in ``Assign``, or its latest reader here if that is later
        self.on_disk = False
        self.spilling = False
        self.slice: Slice | None = None  # of a bundle, whose size is a guess until its holder says


class Run:
    __slots__ = (
        "arguments",
        "due",
        "flags",
        "gathering_at",
        "gathers",
        "inputs",
        "lane",
        "micros",
        "missing",
        "name",
        "need",
        "rank",
        "readers",
        "state",
        "task",
        "timeout",
    )

    def __init__(
        self,
        name: int,
        lane: "Lane",
        task: int,
        flags: int,
        arguments: list[int],
        inputs: list[Value],
    ) -> None:
        self.name = name
        self.lane = lane
        self.task = self.rank = task  # the lowest rank runs first
        self.flags = flags
        self.arguments = arguments  # names of its inputs, with 0 for None
        self.inputs = inputs
        self.state = DEFERRED
        self.missing = 0
        self.timeout = 0.0
        self.readers = self.micros = self.due = 0  # as in ``Assign``
        self.gathering_at = -NEVER  # the last ping at which its inputs were arriving
        self.gathers: dict[int, list[int]] | None = None  # of a merge, as in ``Execute``
        self.need: dict[str, float] | None = None  # of its own


class Lane:
    """One graph's share of this worker. Lanes take turns at the slots."""

    def __init__(self, graph: int) -> None:
        self.graph = graph
        self.ready: list[tuple[int, int]] = []  # a heap of (rank, run); ended runs linger
        self.owned: dict[int, Value] = {}
        self.batch_limit = 16
        self.is_quick = False  # its last batch had small values, and room for several runs
        self.passed_by = 0  # micros of the longest run that it has waited behind, if it is quick
        self.position = 0  # the task that finished last
        self.hold = 0.0  # for how long its results may go unreported
        self.gap = 0.0  # as in ``Assign``
        self.user = ""
        self.copied = False  # it has been given backups, which the scheduler might do without
        self.pin: dict[str, float] = {}  # as in ``Assign``
        self.timed = False  # some run has had a timeout
        self.directories: dict[int, Directory] = {}  # by assignment
        self.unwritten: list[Value] = []  # its newest splits: see ``memory.write_splits``
        self.unwritten_bytes = 0
        self.senior_since: dict[int, float] = {}  # by task: see ``crowding``
        self.halted = 0  # runs up to this one are handed back, unless they have started
        self.side_at = NEVER  # when it will have waited long enough: see ``side_slots``
        self.usual_micros = 0  # of a recent run that was not its executor's first
        self.bulky = False  # it has large values: see ``units``
        self.unit, self.retried, self.prompt = 0, False, False  # as in the latest ``Assign``


class Slot:
    def __init__(self, index: int, extra: bool = False) -> None:
        self.index = index
        self.extra = extra  # it is only for users who have been lent one, or else a side slot
        self.side_user: str | None = None  # if its latest batch had it as one of ``side_slots``
        self.client = -1  # of that batch, whose executor it still has
        self.generation = 0
        self.batch: dict[int, Run] = {}  # sent to the executor and not yet reported
        self.current = 0  # the one of them that is under way, if that is known not to be the first
        self.client_since = 0.0  # when it last changed its client
        self.since = 0.0  # when that had its turn
        self.reserved: Run | None = None  # held for a run that awaits its grant
        self.memory = 0
        self.dying = False  # killed, and its end not yet reported
        self.has_leave = False  # its batch may have acted outside its process
        self.forced: tuple[int, ...] = ()  # cancelled runs that are to be killed even so
        self.killed_at_bytes = 0  # if it was killed for its size
        self.make_way_at = NEVER  # until when its run may keep the worker over its limit
        self.to_blame = 0  # the run that would then not have fitted even alone
        self.given_way = 0  # the senior run for whose sake the queue was handed back
        self.overran = 0  # the run that it was killed for taking too long over
        self.argument = 0  # or else, the size of the argument that that run wanted
        self.kill_at = NEVER  # when its run has had long enough to end by itself
        self.inspect_at = NEVER  # a swollen executor rests until then, to show if it leaked

    @property
    def is_finishing(self) -> bool:
        """It has a cancelled run that is not to be killed."""
        is_spared = self.kill_at == NEVER and not self.dying
        return is_spared and any(run.state == ENDED for run in self.batch.values())

    @property
    def unused(self) -> bool:
        return not (self.batch or self.reserved or self.dying or self.inspect_at != NEVER)

    @property
    def free(self) -> bool:
        return not (self.batch or self.extra) and self.unused


class Link:
    """What is wanted from one peer, and how fetching from it has been going."""

    def __init__(self, peer: Peer, patience: float) -> None:
        self.peer = peer
        # By graph, in turn: negated for bundles, and 0 for all backups. Unwanted values linger.
        self.queues: dict[int, list[Value]] = {}
        self.took_inputs = False  # in its latest turn, rather than a bundle or backups
        self.transfer: Transfer | None = None
        self.passing: Transfer | None = None  # a small one beside that
        self.failures = 0
        self.retry_at = -NEVER
        self.patience = patience
        self.relay_until = -NEVER
        self.relay_spell = 0.0

    def queued(self) -> list[Value]:
        return [value for queue in self.queues.values() for value in queue]


class Transfer:
    def __init__(
        self, name: int, link: Link, values: list[Value], relay: bool, started: float
    ) -> None:
        self.name = name
        self.link = link
        self.values = values
        self.relay = relay
        self.started = started
        self.size = 0
        self.is_hurried = False  # its link went out of turn


class WorkerState:
    # The simulator substitutes subclasses that check each move.
    run_type = Run
    value_type = Value

    def __init__(self, settings: WorkerSettings) -> None:
        self.settings = settings
        self.now = 0.0
        self.status = Status.ACTIVE
        self.lease_until = -NEVER
        self.last_assignment = 0
        self.last_operation = 0
        self.needed = False  # as in ``Ping``
        self.drain_at = NEVER  # while that puts a drain off
        self.has_remains = False
        self.exit_at = NEVER
        self.exited = False
        self.wake_at = NEVER
        self.counters: Counter[str] = Counter()

        self.runs: dict[int, Run] = {}
        self.deferred: dict[int, Run] = {}  # in order of assignment, so makers precede readers
        self.held: dict[int, Run] = {}  # ready, but waiting for room: see ``crowding``
        self.lanes: dict[int, Lane] = {}
        self.turns: dict[int, Lane] = {}  # lanes that may have a ready run, next turn first
        self.slots = [Slot(index) for index in range(settings.slots)]
        self.allotted: dict[str, int] = {}  # by user, as in ``Assign``
        self.extra: dict[int, int] = {}  # by graph, likewise
        self.resources: dict[str, float] = {}  # once some run has needed any
        self.collecting = 0, NEVER  # the run for which free slots are kept, and until when
        self.report_by = NEVER  # when the reports that are being held back must go
        self.unreported = 0  # bytes that those runs have stored or read, and a release may free
        self.hurried = False  # the last batch was a prompt lane's, and went out of turn
        self.side_at = NEVER  # the earliest of the lanes' that may have one
        self.lengthy: set[str] = set()  # users whose latest prompt runs were long
        self.tenure = self.tenure_until = 0.0  # see ``tenure``
        self.restarts: tuple[float, ...] = 0.0, 0.0, 0.0  # the seconds that the latest took
        self.wasted = self.wasted_at = 0.0  # seconds lately spent on restarts, as of then
        self.reported_at = -NEVER
        self.hurry_at = NEVER  # from when those reports go at once if work is running low
        self.low_water = 0  # they go once no more runs than this are left
        self.stopping: list[tuple[int, int, int]] = []  # graph, ticket, runs last named in ``but``

        self.values: dict[int, Value] = {}
        self.peers: dict[int, Peer] = {}
        self.links: dict[int, Link] = {}
        self.backlogged: dict[int, Link] = {}  # links with a queue and no transfer
        self.pressing: dict[int, None] = {}  # peers from which plain inputs may be wanted, in turn
        self.passable: dict[int, None] = {}  # likewise for small inputs, bundles among them
        self.links_tried: dict[int, bool] = {}  # these three are for the next ``Pong``
        self.fetched: dict[int, tuple[int, int]] = {}
        self.unreached: dict[int, None] = {}
        self.fetched_at = -NEVER  # when a fetch last ended
        self.transfers: dict[int, Transfer] = {}
        self.oversized: list[Value] = []  # bundles that proved large, and wait for memory

        self.gathering: set[int] = set()  # runs whose inputs were arriving at the last ping
        self.gathering_at = -NEVER  # the latest of any run's
        self.stored = 0  # bytes of values in memory
        self.incoming = 0  # bytes wanted, being fetched or being loaded
        self.pinned = 0
        self.spilled = 0
        self.disk = -1  # as in ``MemorySampled``
        self.overhead = self.spares = 0
        self.spillable: dict[int, Value] = {}  # in memory and unpinned, least recently used first
        self.surplus: dict[int, Value] = {}
        self.to_load: list[Value] = []
        self.spills: dict[int, list[Value]] = {}
        self.loads: dict[int, list[Value]] = {}
        self.disk_lag = self.spill_began = 0.0  # see ``Pong``
        self.quick_disk = False
        self.spill_retry_at = NEVER  # set while the disk is failing
        self.throttled_since = NEVER
        self.stalled = False  # new executors hang as they start
        self.pleading_since = NEVER  # over its limit, with a failing disk, and perhaps with backups
        self.starved_at = NEVER  # when deferred runs will have kept a slot idle for too long

        # For a restarted scheduler. See ``rejoining``.
        self.recent: deque[tuple[float, Finished | Failed | Returned]] = deque()
        self.settled = -NEVER  # earlier reports have been forgotten
        self.heard: list[float] = []  # from the latest pings

        # What the current step has decided so far.
        self.instructions: list[WorkerInstruction] = []
        self.reports: list[WorkerMessage] = []
        self.deleted: list[int] = []

    def lane(self, graph: int) -> Lane:
        lane = self.lanes.get(graph)
        if lane is None:
            lane = self.lanes[graph] = Lane(graph)
        return lane

    def next_operation(self) -> int:
        self.last_operation += 1
        return self.last_operation

    def memory_in_use(self) -> int:
        return self.stored + self.overhead + sum([slot.memory for slot in self.slots])
