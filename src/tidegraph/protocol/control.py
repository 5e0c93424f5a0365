"""Messages between the scheduler's core and a worker's core.

Each direction is one reliable, ordered stream that lasts as long as the incarnation. Messages
are batches with one list per column. None of them holds user data.
"""

import enum

from tidegraph.protocol.names import Record


class Peer(Record):
    worker: int
    address: str
    host: str  # equal for workers that share a machine, and so fail together


# Scheduler to worker.


class Ping(Record):
    """Answer with a ``Pong``. The lease now runs from ``heard``, a time on the worker's clock."""

    sent: float
    heard: float


class Peers(Record):
    """Workers that later hints may name."""

    peers: list[Peer]


class PeersGone(Record):
    """These incarnations have ended. No later hint names them."""

    workers: list[int]


class Assign(Record):
    """Run ``tasks``; the i-th has assignment ``first + i``.

    Task i reads the next ``input_counts[i]`` entries of ``inputs``, which are assignments.
    ``holders`` and ``sizes`` run alongside ``inputs``. A holder of ``NO_WORKER`` means that the
    value is ``None``. If the holder is the recipient, it has the value or is about to make it.
    """

    graph: int
    first: int
    tasks: list[int]
    flags: list[int]
    input_counts: list[int]
    inputs: list[int]
    holders: list[int]
    sizes: list[int]


class Replicate(Record):
    """Hold copies until they are released. Answer for each with ``Copied`` or ``Dropped``.

    A ``surplus`` copy only saves transfers, so the worker may drop it under memory pressure.
    """

    graph: int
    tasks: list[int]
    assignments: list[int]
    holders: list[int]
    sizes: list[int]
    surplus: bool


class Release(Record):
    """The scheduler no longer counts on this worker for these values."""

    graph: int
    assignments: list[int]


class Cancel(Record):
    """Discard these runs and their results. Answer with ``Stopped`` once none is executing."""

    graph: int
    ticket: int
    assignments: list[int]


class DropGraph(Record):
    graph: int


class Retract(Record):
    """Others are idle: give back about half of the queue, then answer with ``Retracted``."""

    ticket: int


class Grant(Record):
    """This ``at_most_once`` run may start."""

    assignment: int


class Drain(Record):
    grace: float


# Worker to scheduler.


class Pong(Record):
    ping_sent: float
    sent: float
    memory: int  # bytes in use: stored values, executors and the worker itself
    spilled: int


class TaskReport(Record):
    """Base of every report about tasks. The scheduler's gate reads these columns."""

    graph: int
    tasks: list[int]
    assignments: list[int]


class Finished(TaskReport):
    sizes: list[int]
    fingerprints: list[int]  # unsigned, 64 bits
    micros: list[int]


class Failure(enum.IntEnum):
    RAISED = 1  # the exception was uploaded under the run's assignment
    CRASHED = 2  # ``amount`` is the executor's exit status, negative for a signal
    OUT_OF_MEMORY = 3  # ``amount`` is how many bytes it was using when it was stopped
    TOO_BIG = 4  # it never started: ``amount`` is the bytes of its inputs


class Failed(TaskReport):
    failure: Failure
    amount: int


class Returned(TaskReport):
    """The worker has forgotten these runs. None of them ever started."""


class MayStart(TaskReport):
    """These ``at_most_once`` runs have their inputs and wait for a ``Grant``."""


class Copied(TaskReport):
    """The worker now holds these replicas."""


class Dropped(TaskReport):
    """The worker does not have these values after all, and is not trying to get them."""


class Unreachable(Record):
    """Inputs could not be had from these peers, so their readers are handed back.

    This is all that a death costs: one message, whose size depends on the worker's own queue
    and not on how much the peer held.
    """

    peers: list[int]
    returned: list[Returned]


class Retracted(Record):
    ticket: int


class Stopped(Record):
    graph: int
    ticket: int


class Status(enum.IntEnum):
    ACTIVE = 0
    PAUSED = 1  # short of memory for now
    FULL = 2  # short of memory, and unable to spill
    DRAINING = 3


class StatusChanged(Record):
    status: Status


class Goodbye(Record):
    """The worker has stopped its executors and is exiting."""


SchedulerMessage = (
    Ping
    | Peers
    | PeersGone
    | Assign
    | Replicate
    | Release
    | Cancel
    | DropGraph
    | Retract
    | Grant
    | Drain
)

WorkerMessage = (
    Pong
    | Finished
    | Failed
    | Returned
    | MayStart
    | Copied
    | Dropped
    | Unreachable
    | Retracted
    | Stopped
    | StatusChanged
    | Goodbye
)
