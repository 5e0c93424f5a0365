"""One submitted graph, as columns: no Python object for a task that is merely waiting.

Two exact counters drive it:

``missing[t]``
    Inputs of a waiting task that are not ``DONE``. At zero it is ready.
``needed[t]``
    Active readers of t, plus one for each reason to keep it regardless (an output, a pin, a cut).
    At zero the value is released and the task becomes ``ABSENT``.

Everything unusual ends the same way: the task goes on ``reviews``, and ``repair.review`` later
works out from the columns what it needs. That stack is worked off in slices.

An assigned task pins its inputs' assignments and keeps them even if the scheduler loses those
values, since its worker may have copies. If a recomputed input then turns out different, the
rollback cancels it.
"""

from array import array
from dataclasses import dataclass, field
from typing import Final

import numpy as np
from msgspec.structs import replace

from tidegraph.core.scheduler.model.columns import Ints, Mask, StateColumn, ints, view
from tidegraph.core.scheduler.model.parties import NEVER, Load, Share, User
from tidegraph.core.scheduler.model.plan import Crew, Cuts, Profile, Queues, Room
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, RESTORING
from tidegraph.protocol.control import Directory, Manner, Running
from tidegraph.protocol.jobs import GraphFailed, Submit
from tidegraph.protocol.names import OUTPUT, SIDE_EFFECTS, SPLIT
from tidegraph.protocol.scheduler_io import FilesChanged

BYTES_PER_TASK: Final = 84
BYTES_PER_EDGE: Final = 8
NO_NEED: Final = -1  # in place of an index in ``Submit.needs``


def _ints() -> "array[int]":
    return array("i")


@dataclass(eq=False)
class Copies:
    """Where values are besides their holders, and why they are kept. See ``safety.copies``."""

    # Columns of workers, negated until they have confirmed. The scheduler counts on these.
    backups: "tuple[array[int], ...]" = field(default_factory=lambda: (_ints(), _ints()))
    backed_up: bool = False  # some value has had one
    # Of hot values, by task and then worker; true once confirmed. A worker may drop these.
    caches: dict[int, dict[int, bool]] = field(default_factory=dict)
    spreading: set[int] = field(default_factory=set)  # the large ones among them
    kept: bytearray = field(default_factory=bytearray)  # a column: the cuts that keep it
    pinned: set[int] = field(default_factory=set)  # kept, and always backed up
    refusals: dict[int, int] = field(default_factory=dict)  # their copies that never arrived
    exposed: "array[int]" = field(default_factory=_ints)  # to back up or restore, for policy
    doubled: bool = False  # every output is to have a backup. See ``safety.doubling``
    short: bool = False  # some may lack it
    awaited: set[int] = field(default_factory=set)
    awaited_since: float = 0.0  # when the last of their copies came
    lingering: set[int] = field(default_factory=set)  # copied, yet kept on a worker that drains
    moves: int = 0  # goes up when a copy is taken off the list while its value stays
    # See ``safety.reinstating``.
    missing: "dict[int, Missing]" = field(default_factory=dict)  # by task
    offered_until: dict[int, float] = field(default_factory=dict)  # so its pack is not tried
    absence_until: int = 0  # see ``Cluster.absence``
    # Shared storage.
    saved: "array[int]" = field(default_factory=_ints)  # a column of packs, once there are any
    packs: set[int] = field(default_factory=set)  # whose files may exist
    sheltered: dict[int, int] = field(default_factory=dict)  # the bytes of those in the refuge
    seen: dict[int, int] = field(default_factory=dict)  # by pack: the ticket that last found it
    sought: dict[int, float] = field(default_factory=dict)  # restoring: when a client last asked
    pack_lost_at: float = -NEVER  # when a value of it or of a reader was waited for in vain
    mounted_at: int = -1  # the ticket of the restart after which storage was seen to be there
    failed_saves: dict[int, int] = field(default_factory=dict)  # in a row, by draining worker
    saving: "dict[int, tuple[int, list[int], list[int]]]" = field(default_factory=dict)
    """By pack: the worker that is writing it, its tasks and their assignments."""


@dataclass
class Stop:
    """The runs that one worker has been told to stop, and has yet to say have ended."""

    ticket: int = 0  # of the latest order, whose answer covers the earlier ones
    tasks: set[int] = field(default_factory=set)
    is_redundant: bool = False  # they were all replaced, and an answer has since come without them


@dataclass(eq=False)
class Repairs:
    """What is left to mend. See ``safety.repair``."""

    reviews: "array[int]" = field(default_factory=_ints)
    parked: list[int] = field(default_factory=list)
    copied_out: list[int] = field(default_factory=list)  # from holders that are leaving
    sweep_cursor: int = -1  # how far the search for dead and draining holders has come
    pruning: bool = False  # some of the reviews may find tasks that no importer needs
    unneeded: list[int] = field(default_factory=list)  # to release once nothing is left to mend
    rollback: "array[int]" = field(default_factory=_ints)
    # The changed values that those come from, each with the height at which its part begins.
    changed: list[tuple[int, int]] = field(default_factory=list)
    stopping: dict[int, int] = field(default_factory=dict)  # ticket: who owes a ``Stopped``
    finishing: dict[int, set[int]] = field(default_factory=dict)  # by ticket: all that it awaits
    going_on: dict[int, list[int]] = field(default_factory=dict)  # as heard, until a rollback ends
    stops: dict[int, Stop] = field(default_factory=dict)  # by worker
    # Likewise, of runs that may have effects and were replaced while their workers were silent.
    replaced: dict[int, Stop] = field(default_factory=dict)
    forced: set[int] = field(default_factory=set)  # as in ``Cancel``

    @property
    def pending(self) -> bool:
        return bool(self.reviews or self.rollback or self.copied_out) or self.sweep_cursor >= 0

    @property
    def fenced(self) -> bool:
        """Nothing is assigned or imported until it is known which cancelled runs go on."""
        return bool(self.rollback) or len(self.stopping) > len(self.finishing)

    @property
    def undoing(self) -> bool:
        """Nothing is announced until those have ended too."""
        return bool(self.rollback or self.stopping)

    def was_replaced(self, task: int) -> bool:
        return any(task in stop.tasks for stop in self.replaced.values())

    def is_finishing(self, task: int) -> bool:
        return any(task in tasks for tasks in self.finishing.values())


@dataclass(eq=False)
class Attempts:
    """What is known of the few tasks that are not routine. See ``safety.reports``."""

    retries: dict[int, int]
    timeouts: dict[int, float]
    failures: dict[int, int] = field(default_factory=dict)
    crashes: dict[int, int] = field(default_factory=dict)
    mismatches: dict[int, int] = field(default_factory=dict)
    bounces: dict[tuple[int, int], int] = field(default_factory=dict)  # by task and failed holder
    own_faults: dict[tuple[int, int], int] = field(default_factory=dict)  # by task and reader
    # By task, and the graph and task of its input: the first reader and holder that fell out.
    accusations: dict[tuple[int, int, int], tuple[int, int]] = field(default_factory=dict)
    bounced_at: dict[tuple[int, int], float] = field(default_factory=dict)  # the first of those
    needs_memory: dict[int, int] = field(default_factory=dict)
    crowded: set[int] = field(default_factory=set)  # their runs are ``SENIOR``
    outgrown: set[int] = field(default_factory=set)  # their need is a guess: they ran out of it
    no_room: dict[int, int] = field(default_factory=dict)  # times that full workers handed it back
    unseen_on: dict[int, set[str]] = field(default_factory=dict)  # machines that lacked its data
    granted: set[int] = field(default_factory=set)
    asking: list[tuple[int, int]] = field(default_factory=list)  # for a grant, with assignments
    interrupted: set[int] = field(default_factory=set)
    writers: dict[int, FilesChanged] = field(default_factory=dict)  # until their results come
    has_written: bool = False  # there has been one of those
    has_destroyed: bool = False  # see ``FileDestroyed``
    destroyers: int = 0  # times since then that a run may have taken away what others had read
    losable_writes: bool = False  # a write has returned a value, so remaking that would repeat it

    def wait_anew_for_packs(self) -> None:
        self.bounced_at = {x: at for x, at in self.bounced_at.items() if x[1] >= 0}


@dataclass(eq=False)
class Setback:
    """Failed tasks that a user may yet have run again. See ``safety.suspending``."""

    failures: dict[int, GraphFailed] = field(default_factory=dict)  # by the task that waits
    is_final: bool = False  # one of those is ``at_most_once``
    is_suspended: bool = False
    lacks_room: bool = False  # so it is to make way as it is suspended
    mix_libraries: bool = False  # its user lets it go on where some have been added
    is_halted: bool = False  # its workers have been told
    is_cancelled: bool = False  # by request
    is_stopping: bool = False  # it is unwanted, and its workers have been told
    report: GraphFailed | None = None  # once its runs have been cancelled, and its client told
    count: int = 0  # of its suspensions
    expires: float = 0.0
    given_up: GraphFailed | None = None  # its last failure, once it has been salvaged

    def summary(self) -> GraphFailed:
        first, *others = self.failures.values()
        return replace(first, others=others)


@dataclass(eq=False)
class Lending:
    """Ties to persisted graphs and their readers. See ``safety.imports``."""

    # As an importer. A *link* is an import that never runs: its readers read the source's value.
    imports: "dict[int, tuple[Graph, int]]" = field(default_factory=dict)
    links: set[int] = field(default_factory=set)
    sources: "dict[int, Graph]" = field(default_factory=dict)
    claiming: set[int] = field(default_factory=set)  # imports that unfinished tasks read
    holding: set[int] = field(default_factory=set)  # those that a loss could make it read again
    # Of a persisted one, by task: how many of its readers lead to outputs that are not yet safe.
    unsafe: "array[int]" = field(default_factory=lambda: array("i"))
    unsafe_outputs: set[int] = field(default_factory=set)
    is_overtaken: bool = False  # it is a publication, and a later one has had its name first
    # As a source.
    importers: "dict[int, Graph]" = field(default_factory=dict)
    claims: dict[int, int] = field(default_factory=dict)  # on each output
    holds: dict[int, int] = field(default_factory=dict)  # likewise, where there are any
    watchers: "dict[int, list[tuple[Graph, int]]]" = field(default_factory=dict)  # parked on it
    sealed: set[int] = field(default_factory=set)  # outputs that were read, or reported done
    # Those that were then rolled back: its fingerprint, and the changed value that it came from.
    doubted: dict[int, tuple[int, int]] = field(default_factory=dict)
    withheld: bool = False  # no further output is lent for now; see ``policy.copies.early_copies``
    retired: bool = False  # no further graph will import from it
    pruned: bool = False  # it was closed, and some output will never be made
    released: set[int] = field(default_factory=set)  # outputs that are not kept, for now
    dropped: dict[int, GraphFailed | None] = field(default_factory=dict)  # failed, or cancelled
    # Shared values that have changed in the remaking that is under way. See ``safety.rollback``.
    changed: list[int] = field(default_factory=list)
    remade: list[int] = field(default_factory=list)  # outputs that have been made since
    # Of separate calls. See ``safety.calls``.
    withdrawn: set[int] = field(default_factory=set)  # to be cancelled, unless they have started
    unwanted: set[int] = field(default_factory=set)  # retired, each by itself


@dataclass(eq=False)
class Shelf:
    """A detached job's results on disk. See ``safety.shelving``."""

    ticket: int = 0  # of the latest order
    writing: bool = False
    assignments: bytes = b""  # of all the outputs, when that was given
    saved: bool = False  # no worker is needed for any output
    place: str = ""
    problem: str = ""  # why the latest try failed
    retry_at: float = 0.0
    alone: set[int] = field(default_factory=set)  # outputs that no worker has any more
    is_inherited: bool = False  # from an earlier release, so nothing of the job can run again


@dataclass
class Unread:
    """A value as it is in its pack."""

    pack: int
    assignment: int
    size: int
    fingerprint: int


@dataclass
class Missing:
    """A lost value that may turn up again."""

    old: Unread  # with no pack, if a worker may bring it
    is_awaited: bool  # so it is not to be made again
    failure: GraphFailed | None = None  # for which it had been dropped, before it was reinstated
    offered_at: float = -NEVER
    is_heard: bool = False  # a reader has been told that it could not be made again
    strikes: int = 0  # times that a worker has offered it, and then not restored it


@dataclass(eq=False)
class Trial:
    """See ``safety.trials``."""

    unread: dict[int, Unread] = field(default_factory=dict)  # by task
    changed: list[int] = field(default_factory=list)  # tasks whose new values nobody may see
    failure: GraphFailed | None = None


@dataclass(eq=False)
class Barrier:
    """See ``safety.exchanges``."""

    parts: list[int]  # of each of its readers
    holding: bool = False  # it counts once more in each split's ``needed``
    # While it is ``DONE``.
    directory: Directory | None = None
    sources: bytes = b""  # the worker that the directory gives for each split
    moves: int = 0  # ``Copies.moves`` when those were last known to be right
    briefed: set[int] = field(default_factory=set)  # workers that have the directory


@dataclass
class Tally:
    done: int = 0
    outputs_left: int = 0
    held_bytes: int = 0
    busy_micros: int = 0
    work: int = 0  # the same, with what each task costs besides its function
    unbilled: int = 0  # that less the estimates, since policy last took it
    recomputed: int = 0
    recomputed_micros: int = 0
    losses: int = 0  # workers that have gone while they knew of this graph


class Graph:
    number = 0  # in the order of submission
    unsynced = 0  # how many of its start and retries have yet to reach the disk
    resting = 0  # ticks until it tries again to remake values for which there was no room

    def __init__(self, submit: Submit, user: User, client: int, state: StateColumn) -> None:
        self.id = submit.graph
        self.submit = submit
        self.user = user
        self.client = client  # 0 once it has gone
        self.installed: dict[str, str] = {}  # the versions that its client has
        self.footprint = submit.tasks * BYTES_PER_TASK + submit.edges * BYTES_PER_EDGE
        self.submitted_at = self.started_at = 0.0
        self.heard_at = 0.0  # when it was admitted, or more of it last arrived
        self.admitted = False
        self.running = False  # the structure is whole and checked
        self.tentative = submit.tentative  # its client may yet say that it was refused
        self.deferred = False  # it waits for room on the workers
        self.closed = False
        self.failure: GraphFailed | None = None
        self.spooled = 0  # tasks below this have recipes
        self.harmless = True  # none of those has side effects, unless it is flagged
        self.announce = True  # tell the client when no output is left
        self.reported = False  # that has happened at least once
        self.collecting = False  # the client has been told, and has not asked again
        self.request = 0  # of its latest ``Locate``
        self.unattended = False  # its client is closing, or not heard from since a restart
        self.unaccounted = False  # a worker that has yet to return may be having its effects

        # Structure. Task t's inputs are inputs[input_start[t]:input_start[t + 1]].
        self.input_start = array("i", [0])
        self.inputs = array("i")
        self.reader_start = array("i", [0])
        self.readers = array("i")
        self.group = array("H")
        self.place = array("H")
        self.flags = bytearray()
        self.roots = array("i")
        self.outputs = array("i")
        self.wide: set[int] = set()  # tasks with too many inputs or readers for a plain loop
        self.needs: dict[int, int] = {}  # of the tasks that have any: an index in ``submit.needs``
        self.pin: dict[str, float] = {}  # or else what all of them need: see ``placement.pinning``
        self.any_flags = 0  # of all tasks together
        self.built = 0  # how far deriving the readers has come

        # Safety's.
        self.state = state
        self.missing = array("i")
        self.needed = array("i")
        self.assignment = array("q")
        self.holder = array("i")  # runs it, or has the main copy
        self.size = array("q")
        self.fingerprint = array("Q")  # 0 until it has run, and again after a rollback
        self.charged = array("i")  # the estimate that it added to its worker's load
        self.fresh: list[int] = []  # have become ready, and policy has yet to queue them
        self.loads: dict[int, Load] = {}  # for every live worker that has heard of this graph
        self.copies = Copies()
        self.repairs = Repairs()
        self.attempts = Attempts(dict(submit.task_retries), dict(submit.task_timeouts))
        self.setback = Setback()
        self.lending = Lending()
        self.shelf = Shelf()
        self.trial = Trial()
        self.barriers: dict[int, Barrier] = {}
        self.tally = Tally()

        # Policy's.
        zeros = [0] * submit.groups
        self.profile = Profile(zeros.copy(), zeros.copy(), zeros.copy(), zeros.copy())
        self.queues = Queues()
        self.crew = Crew()
        self.room = Room()
        self.cuts = Cuts()
        self.share = Share()

    @property
    def fully_arrived(self) -> bool:
        """It needs nothing more from its client."""
        whole = self.spooled == len(self.flags) == self.submit.tasks
        return whole and len(self.inputs) == self.submit.edges and not self.tentative

    @property
    def complete(self) -> bool:
        """Whether it may be called done. A detached job is not, until its results are safe."""
        safe = self.reported or not (self.submit.keep_seconds or self.copies.awaited)
        lacking = self.tally.outputs_left or self.lending.pruned or self.setback.failures
        return self.running and not lacking and safe and not self.shelf.problem

    @property
    def is_persisted(self) -> bool:
        """Its user has all its outputs, and each is sealed. So each can be lost by itself."""
        is_sealed = self.reported and len(self.lending.sealed) == len(self.outputs)
        return is_sealed and self.submit.persist and not self.submit.separate

    @property
    def is_in_doubt(self) -> bool:
        """Whether it is yet to be known which of its outputs, and of their files, will stand."""
        return bool(self.lending.doubted or (self.lending.changed and self.has_effects))

    @property
    def has_work(self) -> bool:
        return bool(self.tally.outputs_left) and not (self.setback.is_suspended or self.failure)

    @property
    def has_effects(self) -> bool:
        """Or may have."""
        return not self.harmless or bool(self.any_flags & SIDE_EFFECTS)

    @property
    def is_failing(self) -> bool:
        """It has failed, and its client is yet to be told. See ``safety.stopping``."""
        return self.setback.report is None and bool(self.setback.is_suspended or self.failure)

    @property
    def is_kept_for_readers(self) -> bool:
        """It was failing as it was closed. It is only halted, since they may read its last runs."""
        return self.closed and self.is_failing and self.failure is None

    @property
    def is_unwanted(self) -> bool:
        """Nobody waits for its results or its failure, unless it has importers."""
        is_dropped = self.lending.retired and not self.lending.importers
        return self.closed or self.setback.is_cancelled or is_dropped

    @property
    def manner_of_undoing(self) -> Manner:
        """For runs that are to be repeated."""
        return Manner.FINISH if self.has_effects else Manner.KILL

    def behind(self) -> int:
        """A graph whose cancelled runs this one's effects could meet, or 0.

        A client that waits for such runs holds up none of its user's others.
        """
        for graph, x in self.user.stopping.items() if self.has_effects else ():
            if x.since <= self.started_at and x.client in (0, self.client) and graph != self.id:
                return graph
        return 0

    @property
    def pruning(self) -> bool:
        """It is closed, and may still list tasks that no importer needs. See ``safety.pruning``."""
        return self.closed and (self.repairs.pruning or not self.lending.importers)

    def inputs_of(self, task: int) -> "array[int]":
        return self.inputs[self.input_start[task] : self.input_start[task + 1]]

    def readers_of(self, task: int) -> "array[int]":
        return self.readers[self.reader_start[task] : self.reader_start[task + 1]]

    def reader_count(self, task: int) -> int:
        return self.reader_start[task + 1] - self.reader_start[task]

    def is_shared(self, task: int) -> bool:
        """Could two parties see different generations of this value?"""
        if self.flags[task] & SPLIT:
            return True
        return self.reader_count(task) + (self.flags[task] & OUTPUT) > 1

    def barriers_read_by(self, task: int) -> list[int]:
        if task in self.barriers:
            return []
        return list(filter(self.barriers.__contains__, self.inputs_of(task)))

    def is_at(self, task: int, worker: int) -> bool:
        """Whether the worker has the value, or has been told to make or get it."""
        first, second = self.copies.backups
        listed = worker in (self.holder[task], abs(first[task]), abs(second[task]))
        return listed or worker in self.copies.caches.get(task, ())

    def is_running(self, run: Running, worker: int) -> bool:
        """Whether what a worker says that it is executing is a task's current assignment."""
        return (
            self.running
            and 0 <= run.task < len(self.state)
            and (self.assignment[run.task], self.holder[run.task]) == (run.assignment, worker)
            and AHEAD <= self.state[run.task] <= ASSIGNED
        )

    def is_finishing(self, run: Running, worker: int) -> bool:
        """For one that is no task's current assignment: whether it may be left to finish."""
        return (self.id, worker) in self.user.finishing and 0 <= run.task < len(self.state)

    def is_confirmed_at(self, task: int, worker: int) -> bool:
        first, second = self.copies.backups
        listed = worker in (self.holder[task], first[task], second[task])
        return listed or self.copies.caches.get(task, {}).get(worker, False)

    def wants_backup(self, task: int) -> bool:
        """Whether it is meant to survive a death, whatever cuts are taken."""
        return task in self.copies.pinned or bool(self.copies.doubled and self.flags[task] & OUTPUT)

    def want_backups(self, tasks: Ints) -> Mask:
        wanted: Mask = view(self.flags).take(tasks) & (OUTPUT * self.copies.doubled) != 0
        if self.copies.pinned:
            wanted |= np.isin(tasks, ints(self.copies.pinned))
        return wanted

    def lineage(self) -> "list[Graph]":
        """This graph, and all that it imports from, however indirectly."""
        found, pending = {self.id: self}, [self]
        while pending:
            fresh = [x for x in pending.pop().lending.sources.values() if x.id not in found]
            found.update((x.id, x) for x in fresh)
            pending += fresh
        return list(found.values())

    def rests_on_effects(self) -> bool:
        return any(x.has_effects for x in self.lineage())

    def environments_of(self, task: int) -> tuple[int, ...]:
        return self.queues.environments_for(self.needs.get(task, NO_NEED))

    def pack_of(self, task: int) -> int:
        return self.copies.saved[task] if self.copies.saved else 0

    def busy_packs(self) -> set[int]:
        """Those that are being written or read, or that a lost value may yet return from."""
        restoring = view(self.copies.saved)[view(self.state) == RESTORING].tolist()
        unread = [*self.trial.unread.values(), *(x.old for x in self.copies.missing.values())]
        return {*self.copies.saving, *restoring, *(old.pack for old in unread)}

    def as_unread(self, task: int) -> Unread:
        columns = self.assignment, self.size, self.fingerprint
        return Unread(self.pack_of(task), *(column[task] for column in columns))

    def load_on(self, worker: int) -> Load:
        return self.loads.get(worker) or self.loads.setdefault(worker, Load())

    def imports_read_by(self, task: int) -> list[int]:
        """The tasks that stand for other graphs' outputs which this task reads."""
        if task in self.lending.imports:
            return [task]
        return [x for x in self.inputs_of(task) if x in self.lending.links]

    def imported_inputs(self, task: int) -> "list[tuple[Graph, int]]":
        return [self.lending.imports[x] for x in self.imports_read_by(task)]

    def may_be_stopped(self, task: int) -> bool:
        """Whether a run is known to leave nothing behind, however far it has come."""
        return self.harmless and not self.flags[task] & SIDE_EFFECTS

    def may_be_having_effects(self, task: int) -> bool:
        return AHEAD <= self.state[task] <= ASSIGNED and not self.may_be_stopped(task)

    def timeout(self, task: int) -> float:
        return self.attempts.timeouts.get(task, self.submit.timeout)

    @property
    def halted(self) -> bool:
        """Whether nothing may be assigned.

        A client that is collecting may already have its answer. Remaking an output that has been
        lost since could repeat a write behind its back, so that waits until the client asks.
        """
        awaits_client = self.collecting or self.unattended or self.tentative
        return (
            awaits_client
            or self.unsynced > 0
            or self.resting > 0
            or self.deferred
            or self.setback.is_suspended
            or self.unaccounted
            or self.repairs.fenced
            or self.pruning
            or bool(self.failure or self.trial.failure)
            or bool(self.user.stopping and self.behind())
        )
