"""What goes into a worker's core, and what comes out.

A core lasts for one incarnation. The driver calls ``WorkerCore(settings).step(now, stimuli)``
and carries out the instructions in order. Values are named by their assignments.
"""

from typing import Final

from tidegraph.protocol.control import Flow, Peer, SchedulerMessage, Slice, WorkerMessage
from tidegraph.protocol.names import Record
from tidegraph.protocol.scheduler_io import WakeAt

UNIT_SECONDS: Final = 1.0
"""A unit that has lasted this long is divided. That is all that an executor's death can cost."""


class WorkerSettings(Record):
    worker: int
    slots: int
    memory_limit: int
    lease: float = 15.0
    durable: bool = False  # whether it may have to rejoin a restarted scheduler


# Stimuli.


class FromScheduler(Record):
    messages: list[SchedulerMessage]


class Executed(Record):
    """News of a slot's batch. Each run is reported once: done, raised, skipped or undone.

    Results, and the exception of the run that ``raised``, are already in the store. An executor
    skips the rest of a batch after an exception, after a few milliseconds, or when the lease
    has expired. If a batch takes long the driver reports early, with everything but the run
    or unit in progress, so that quick results and unstarted tasks never wait behind a slow one.
    """

    slot: int
    generation: int
    assignments: list[int]
    sizes: list[int]
    fingerprints: list[int]
    micros: list[int]
    skipped: list[int]
    raised: int = 0
    passed_on: list[int] = []  # done, but given straight to their readers and so not in the store
    undone: list[int] = []  # they finished, but in a unit that ended with the one that ``raised``
    current: int = 0  # a run that is taking long, and is not the first of its unit
    unseen: int = 0  # an ``Unseen``, of what was ``raised``
    restarted: bool = False  # its executor is new, and one of its client's was ended for room


class ExecutorDied(Record):
    """Sent once for each generation, after the last ``Executed``, when the process is gone.

    The driver starts generation + 1 unasked (the first is 0), and ignores instructions for
    older ones. ``culprit`` is the run that was in progress, or 0. No other run had started,
    but for the earlier ones of its unit, which are ``undone``.
    """

    slot: int
    generation: int
    culprit: int
    status: int
    undone: list[int] = []


class WantsLeave(Record):
    """The run in progress is about to act outside its process, and is held until ``GiveLeave``.

    To act is to change a path, start a process or make a connection. So is to start a run in an
    executor that has such things open, or whose calls cannot be watched. Leave lasts for the batch.
    """

    slot: int
    generation: int
    assignment: int


class Overran(Record):
    """The run in progress has used up its timeout, or wants an argument that cannot fit here.

    Only the driver can tell, because time does not count while the executor is starting, is
    waiting for the scheduler, or is frozen with its machine.
    """

    slot: int
    generation: int
    assignment: int
    argument: int = 0  # its size


class Fetched(Record):
    """These values arrived intact and await ``Keep``. The peer does not have the others.

    A bundle's ``size`` is given even if it was too large to be sent.
    """

    fetch: int
    values: list[int]
    size: int = 0


class FetchFailed(Record):
    fetch: int
    timed_out: bool
    own_fault: bool = False  # there was no memory for what came


class Knocked(Record):
    peer: int
    answered: bool


class Spilled(Record):
    spill: int
    ok: bool


class Stored(Record):
    graph: int
    pack: int
    ok: bool
    left_out: tuple[int, ...] = ()
    needless: bool = False


class Loaded(Record):
    """The values are in memory again, except those whose files were missing or corrupt."""

    load: int
    lost: list[int]


class SpillDamaged(Record):
    """Found while serving a peer: these values cannot be read back from disk."""

    values: list[int]


class SpillStalled(Record):
    """These values are wanted from a disk that has stopped answering. It may yet recover."""

    values: list[int]


class MemorySampled(Record):
    """Bytes in use outside the store: by the worker process, and by each slot's executor."""

    overhead: int
    executors: list[int]
    generations: list[int]
    stalled: bool = False  # new executors hang as they start, or a shared folder is lacking
    disk: int = -1  # bytes that are free for spilling, or -1 if that is not known
    spares: int = 0  # of the overhead: freed segments, which new values will take


class DrainRequested(Record):
    grace: float


class Offering(Record):
    """Whether former incarnations have left values that may be wanted. A drain waits for them."""

    has_remains: bool


class Rejoined(Record):
    """The stream is a new one, to a restarted scheduler. The old one's messages are gone."""


WorkerStimulus = (
    FromScheduler
    | Executed
    | ExecutorDied
    | Overran
    | WantsLeave
    | Fetched
    | FetchFailed
    | Knocked
    | Flow
    | Spilled
    | Stored
    | Loaded
    | SpillDamaged
    | SpillStalled
    | MemorySampled
    | DrainRequested
    | Offering
    | Rejoined
)


# Instructions.


class Execute(Record):
    """Run these in order. Each input is in memory, is made earlier in the batch, or is 0.

    An input of 0 stands for ``None``. One that is in ``gathers`` stands for a barrier, and lists
    the bundles that hold the run's part.
    """

    slot: int
    generation: int
    graph: int
    tasks: list[int]
    assignments: list[int]
    inputs: list[list[int]]
    timeouts: list[float] = []  # as in ``Assign``
    gathers: dict[int, list[int]] = {}
    inner: dict[int, int] = {}  # values that need not be stored, with their last readers' places
    bulky: bool = False  # its graph has large values, so it may go on for longer
    retried: bool = False  # as in ``Assign``
    cores: int = 1  # slots that it takes, and so threads that it may use
    turn: float = 0.0  # seconds for which it may go on, besides the usual few thousandths

    def unit_at(self, position: int) -> range:
        """The positions of the runs that are reported together with this one."""
        if not self.inner:
            return range(position, position + 1)
        start = stop = 0
        for at, name in enumerate(self.assignments):
            if at == stop:
                if at > position:
                    break
                start = at
            stop = max(stop, self.inner.get(name, at) + 1)
        return range(start, stop) if position < stop else range(position, position + 1)


class AddSlot(Record):
    """There is one more slot from now on, with the next number. See ``Assign.extra``."""


class KillExecutor(Record):
    slot: int
    generation: int


class GiveLeave(Record):
    """To the batch that ``WantsLeave``."""

    slot: int
    generation: int


class ExtendLease(Record):
    """Executors may start tasks until this time."""

    until: float
    settled: float = 0.0  # uploads from before this time need not be sent again after a restart


class Fetch(Record):
    """Ends in ``Fetched`` or ``FetchFailed``; it fails after ``patience`` s without progress.

    A peer with a negative number is a pack on shared storage, and its address is its graph's id.
    """

    fetch: int
    peer: Peer
    values: list[int]
    relay: bool  # through the scheduler, because the peer cannot be reached directly
    patience: float
    size: int  # of the values together
    slice: Slice | None = None  # then the one value is this bundle, and the peer may be ourselves


class Knock(Record):
    """Ask a peer directly for nothing. Ends in ``Knocked``, within about ``patience`` seconds."""

    peer: Peer
    patience: float
    ballast: bool = False  # ask for ``BALLAST`` instead, which takes as long as it takes


class Keep(Record):
    """End a fetch, finished or not: store these of its values and discard the rest."""

    fetch: int
    values: list[int]


class Delete(Record):
    """Forget whatever there is under these assignments: recipe, memory and spill file."""

    assignments: list[int]


class Spill(Record):
    """Copy these to disk. They stay in memory until ``Evict``."""

    spill: int
    values: list[int]


class Store(Record):
    """Write these values, from memory or disk, to a pack on shared storage. Ends in ``Stored``.

    That is not ``ok`` if all of them have gone, or if storage fails or takes too long.
    """

    graph: int
    pack: int
    values: list[int]
    unless: int = 0  # see ``Save``
    sheltered: bool = False


class Evict(Record):
    """Free the memory of these values, which are on disk. Peers can still fetch them."""

    values: list[int]


class Load(Record):
    load: int
    values: list[int]


class Upload(Record):
    """Send these stored results or exceptions to the scheduler, ahead of the next report."""

    graph: int
    assignments: list[int]


class Report(Record):
    """Add these to the stream. If they are ``held``, they go with the next that are not."""

    messages: list[WorkerMessage]
    held: bool = False


class Exit(Record):
    """The drain is over: flush the stream and end the process."""


WorkerInstruction = (
    Execute
    | AddSlot
    | KillExecutor
    | GiveLeave
    | ExtendLease
    | Fetch
    | Knock
    | Keep
    | Delete
    | Spill
    | Store
    | Evict
    | Load
    | Upload
    | Report
    | Exit
    | WakeAt
)
