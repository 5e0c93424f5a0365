"""Messages between the scheduler's core and a worker's core.

Each direction is one reliable, ordered stream that lasts as long as the incarnation. Messages
are batches with one list per column. None of them holds user data.
"""

import enum
from typing import Final

from tidegraph.protocol.names import Record

LIVELY_RATE: Final = 2e6
"""Bytes a second. A worker that carries so many reports its ``Flow``, though nothing trickles."""
SLOW_LINK_RATE: Final = 15e6
"""Bytes a second. A link that has fallen back to 100 Mbit/s is below this."""


class Peer(Record):
    worker: int
    address: str
    host: str  # equal for workers that share a machine, and so fail together


# Scheduler to worker.


class Ping(Record):
    """Answer with a ``Pong``. The lease now runs from ``heard``, a time on the worker's clock."""

    sent: float
    heard: float
    needed: bool = False  # if asked to leave, tell us, and work on for a while or until a ``Drain``


class Peers(Record):
    """Workers that later hints may name."""

    peers: list[Peer]


class PeersGone(Record):
    """These incarnations have ended. No later hint names them."""

    workers: list[int]


class PeersSilent(Record):
    """These are silent, or too slow to wait for. Later hints may name them all the same."""

    workers: list[int]


class TryLink(Record):
    """See whether this peer can be reached directly, and say so in a later ``Pong``."""

    peer: Peer
    ballast: bool = False  # fetch a few megabytes, so that a slow link shows in a ``Flow``


class Directory(Record):
    """Where a barrier's splits are. The last four columns have a row for each holder."""

    barrier: int
    assignment: int  # by which runs name it as an input
    merges: int
    holders: list[int]  # ``NO_WORKER`` for splits that are ``None``
    sizes: list[int]
    splits: list[bytes]  # assignments, int64
    places: list[bytes]  # of those among the barrier's inputs, int32


class Slice(Record):
    """Asks a holder for a bundle: parts ``first`` to ``stop - 1`` of each of these splits."""

    splits: bytes  # as in ``Directory``, or nothing if they are all ``None``
    places: bytes
    first: int
    stop: int
    most: int  # if the bundle has more bytes than this, only its size is wanted


class Assign(Record):
    """Run ``tasks``; the i-th has assignment ``first + i``.

    Task i reads the next ``input_counts[i]`` entries of ``inputs``, which are assignments.
    ``holders`` and ``sizes`` run alongside ``inputs``. A holder of ``NO_WORKER`` means that the
    value is ``None``. If the holder is the recipient, it has the value or is about to make it.

    An input may instead name a ``Directory``, which came with this message or an earlier one, and
    lasts until another comes for its barrier. The run then reads the next of ``parts``.
    """

    graph: int
    first: int
    tasks: list[int]
    flags: list[int]
    input_counts: list[int]
    inputs: list[int]
    holders: list[int]
    sizes: list[int]
    timeouts: list[float] = []  # seconds for each task, 0 for no limit; empty if none has one
    hold: float = 0.0  # seconds for which results may go unreported while more work is queued
    directories: list[Directory] = []
    parts: list[int] = []
    large: list[int] = []  # merges that have proved too big to be fetched with their neighbours
    user: str = ""  # whose graph it is
    slots: int = 0  # that this user's runs may fill here from now on; 0 for all
    extra: int = 0  # slots that they may have besides the worker's own
    prompt: bool = False  # these are among its graph's last ready tasks, and go ahead of others'
    # For a graph with large values. See ``core.worker.units``.
    readers: list[int] = []  # how many each task has, or 0 if its value must be stored regardless
    micros: list[int] = []  # that each is expected to take, or 0 if that is not known
    due: list[int] = []  # the reader that each value will wait for, or 0: see ``worker.memory``
    unit: int = 0  # microseconds of work that one slot may take on, to spare storing values
    gap: float = 0.0  # the least seconds from one report to the next, even while slots are free
    retried: bool = False  # a task that raises may run again, and will need its inputs
    # For a graph that needs resources. See ``core.worker.needs``.
    needs: dict[int, dict[str, float]] = {}  # by task
    pin: dict[str, float] = {}  # or else what each of its tasks needs
    resources: dict[str, float] = {}  # that the recipient has


class Replicate(Record):
    """Hold copies until they are released. Answer for each with ``Copied`` or ``Dropped``.

    A ``surplus`` copy only saves transfers, so the worker may drop it under memory pressure.
    A negative holder is a pack on storage.
    """

    graph: int
    tasks: list[int]
    assignments: list[int]
    holders: list[int]
    sizes: list[int]
    surplus: bool
    optional: bool = False  # it is only insurance, so it must not take the worker over its limit
    sheltered: bool = False  # its packs are in the scheduler's refuge instead


class Save(Record):
    """Write these values to shared storage, as one pack. Answer with ``Saved``."""

    graph: int
    pack: int
    assignments: list[int]
    unless: int = 0  # an earlier pack: if that is still there and has them all, write nothing
    sheltered: bool = False  # both are for the scheduler's refuge instead


class Release(Record):
    """The scheduler no longer counts on this worker for these values."""

    graph: int
    assignments: list[int]


EVERY_TASK: Final = -1


class Manner(enum.IntEnum):
    """What becomes of a cancelled run that is executing."""

    KILL = 0
    STOP = 1  # killed unless it has had leave to act, as is any that its graph had left to finish
    FINISH = 2


class Cancel(Record):
    """Discard these runs and their results. Answer with ``Stopped`` once none is executing."""

    graph: int
    ticket: int
    assignments: list[int]
    manner: Manner = Manner.KILL
    forced: list[int] = []  # tasks whose cancelled runs are killed all the same, or ``EVERY_TASK``


class Halt(Record):
    """Hand back each run of this graph that you now have, unless it has started."""

    graph: int
    is_failing: bool = False  # so a cone that has started need not finish either


class DropGraph(Record):
    graph: int


class Retract(Record):
    """Others are idle: give back about half of the queue, then answer with ``Retracted``."""

    ticket: int
    whole: bool = False  # give back all of it
    sparing: bool = False  # but for runs whose inputs are arriving, or have just arrived
    graphs: list[int] | None = None  # of these graphs' runs only


class Preempt(Record):
    """If this run is executing, kill it. Hand it back once dead, and the queue now, sparingly."""

    assignment: int


class Grant(Record):
    """This ``at_most_once`` run may start."""

    assignment: int


class Drain(Record):
    grace: float


class Unwanted(Record):
    """Answers an ``Offer``: these need be kept no longer."""

    graph: int
    assignments: list[int]


# Worker to scheduler.


class Running(Record):
    """The run that a slot has been busy with, and for how long."""

    graph: int
    task: int
    assignment: int
    seconds: float
    batch: list[int] = []  # the unreported tasks on its slot, once it has run for long


LONGEST_TENURE: Final = 8.0
"""A user who has had no slot for 10 s is given one."""


class Pong(Record):
    ping_sent: float
    sent: float
    memory: int  # bytes in use: stored values, executors and the worker itself
    spilled: int
    running: list[Running] = []
    links_tried: dict[int, bool] = {}  # by peer, since the last one: whether it was reached
    unreached: list[int] = []  # peers for which it has turned to the relay since then
    fetched: dict[int, tuple[int, int]] = {}  # by peer: bytes and microseconds of large fetches
    gathering: list[int] = []  # graphs with a run whose inputs are arriving, or have just arrived
    notice: float = 0.0  # seconds until it must have gone, if it is putting off a drain
    disk: int = -1  # as in ``MemorySampled``
    disk_lag: float = 0.0  # seconds by which its spills are behind those of a barely usable disk
    quick_disk: bool = False  # its last spill was far ahead of them
    tenure: float = 0.0  # seconds for which a client keeps a slot, since a change is so slow


class Flow(Record):
    """The bytes that a worker has lately exchanged with others. Its driver measures them."""

    seconds: float
    sent: int  # directly, and not through the relay
    received: int
    trickles: dict[int, int]  # by holder: those of fetches that were under way all that time


class TaskReport(Record):
    """Base of every report about tasks. The scheduler's gate reads these columns."""

    graph: int
    tasks: list[int]
    assignments: list[int]


class Finished(TaskReport):
    sizes: list[int]
    fingerprints: list[int]  # unsigned, 64 bits
    micros: list[int]
    passed_on: tuple[int, ...] = ()  # those of the tasks whose values were inner, and are gone


class Failure(enum.IntEnum):
    RAISED = 1  # the exception was uploaded under the run's name; ``amount`` is an ``Unseen``
    CRASHED = 2  # ``amount`` is the executor's exit status, negative for a signal
    OUT_OF_MEMORY = 3  # ``amount`` is how many bytes it was using when it was stopped
    TOO_BIG = 4  # it never started: ``amount`` is the bytes of its inputs, or 0 if not known
    TIMED_OUT = 5  # ``amount`` is its timeout, in milliseconds
    CROWDED = 6  # it was stopped for memory, but might fit alone: ``amount`` is what was in use


class Unseen(enum.IntEnum):
    """Whether an exception may only mean that its worker lacks a mount."""

    NO = 0
    BY_UNKNOWN_CODE = 1  # which it may have cut short in the middle of an effect
    BY_A_READER = 2  # of a library's
    ONLY_HERE = 3  # another worker has seen the path, so this one is at fault
    ONLY_HERE_MIDWAY = 4  # likewise, but a rerun might take what this run has left for a result


class Failed(TaskReport):
    failure: Failure
    amount: int


class Returned(TaskReport):
    """The worker has forgotten these runs. Nobody has seen a result of any of them."""


class MayStart(TaskReport):
    """These ``at_most_once`` runs have their inputs and wait for a ``Grant``."""


class Copied(TaskReport):
    """The worker now holds these replicas."""


class Dropped(TaskReport):
    """The worker does not have these values after all, and is not trying to get them."""

    stalled: bool = False  # it does have them, on a disk that hangs, and keeps them until released


class Unreachable(Record):
    """Inputs could not be had from these peers, so their readers are handed back.

    This is all that a death costs: one message, whose size depends on the worker's own queue
    and not on how much the peer held. A worker names itself if the fault was its own.
    """

    peers: list[int]
    returned: list[Returned]


class Saved(Record):
    graph: int
    pack: int
    ok: bool  # the pack has been synced
    left_out: tuple[int, ...] = ()  # values that had gone, or could not be read back
    needless: bool = False  # and so not ``ok``: see ``Save.unless``


class Retracted(Record):
    ticket: int


class Stopped(Record):
    graph: int
    ticket: int
    # With any, it is an interim answer, unless to ``KILL``: only these tasks' runs may go on.
    but: list[int] = []
    slots: int = 0  # that those hold


class Status(enum.IntEnum):
    ACTIVE = 0
    PAUSED = 1  # short of memory for now
    FULL = 2  # short of memory, and unable to spill
    DRAINING = 3


class StatusChanged(Record):
    status: Status


class Goodbye(Record):
    """The worker has stopped its executors and is exiting."""


class Offer(Record):
    """These values are in its pack ``REMAINS``. Its driver says so until each is ``Unwanted``."""

    graph: int
    assignments: list[int]


class Holdings(Record):
    """What a worker has of one graph, by assignment."""

    graph: int
    runs: list[int]
    here: list[int]  # values that it keeps for the scheduler
    coming: list[int]  # replicas that it is still fetching
    stopping: bool  # an executor still has a cancelled run


class Inventory(Record):
    """Introduces a worker to a restarted scheduler, which ignores it until then.

    It voids every unanswered ticket and ``Save``.
    """

    sent: float
    status: Status
    peers: list[int]
    since: float  # ``reports`` has every run that ended from this time on, by the worker's clock
    reports: list[Finished | Failed | Returned]
    holdings: list[Holdings]


SchedulerMessage = (
    Ping
    | Peers
    | PeersGone
    | PeersSilent
    | TryLink
    | Assign
    | Replicate
    | Save
    | Release
    | Cancel
    | Halt
    | DropGraph
    | Retract
    | Preempt
    | Grant
    | Drain
    | Unwanted
)

WorkerMessage = (
    Pong
    | Flow
    | Finished
    | Failed
    | Returned
    | MayStart
    | Copied
    | Dropped
    | Unreachable
    | Saved
    | Retracted
    | Stopped
    | StatusChanged
    | Goodbye
    | Offer
    | Inventory
)


def joined(messages: list[WorkerMessage]) -> list[WorkerMessage]:
    """The same, with one ``Finished`` for each row of them that is about one graph.

    Each message costs the scheduler as much as several tasks do.
    """
    result: list[WorkerMessage] = []
    whole = None
    for part in messages:
        if type(part) is not Finished:
            result.append(part)
            whole = None
            continue
        if whole is None or whole.graph != part.graph:
            result.append(whole := Finished(part.graph, [], [], [], [], []))
        whole.tasks += part.tasks
        whole.assignments += part.assignments
        whole.sizes += part.sizes
        whole.fingerprints += part.fingerprints
        whole.micros += part.micros
        whole.passed_on += part.passed_on
    return result
