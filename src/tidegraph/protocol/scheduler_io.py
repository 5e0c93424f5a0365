"""What goes into the scheduler's core, and what comes out.

The driver calls ``SchedulerCore(settings).step(now, stimuli)`` with whatever has happened since
the last call, which may be nothing if only the timer fired. ``now`` never decreases.
"""

from tidegraph.protocol.control import Peer, SchedulerMessage, WorkerMessage
from tidegraph.protocol.jobs import ClientMessage, JobMessage
from tidegraph.protocol.names import Record


class SchedulerSettings(Record):
    lease: float = 15.0
    memory_budget: int = 12 << 30  # for graphs' columns; past it, large graphs queue
    slice_size: int = 3000  # about how many tasks one step may repair, and how many assign
    wide: int = 512  # from this many edges, one task's edges are handled by numpy
    bulk: int = 64  # and so is a batch of this many tasks
    checkpoint_seconds: float = 0.5  # the least time between a graph's cuts; 0 for none
    storage: bool = False  # whether cuts can go to shared storage
    durable: bool = False  # whether the driver keeps this core's state for a restart
    large_frontier: int = 30_000  # values; graphs that hold so many may have to take turns
    relay_rate: float = 100.0  # bytes a microsecond that the driver can pass between workers
    shelves: bool = False  # whether the driver has a disk for detached jobs' results
    storage_away: bool = False  # whether storage was asked for, and could not be used
    overtaking: bool = False  # whether the driver is to be given each ``SyncScope``
    refuge: int = 0  # bytes of packs that the driver's own disk takes, if no other place does
    breadth: int = 100  # graphs: that may be runnable with none in line, or are roused in a tick


# Stimuli.


class WorkerJoined(Record):
    peer: Peer  # the driver counts incarnations, from 1 with no gaps
    slots: int
    memory_limit: int
    sent: float  # the worker's clock when it asked to join
    environment: dict[str, str] = {}  # its versions of "python" and of libraries
    resources: dict[str, float] = {}


class FromWorker(Record):
    worker: int
    messages: list[WorkerMessage]


class LinkChanged(Record):
    """A worker's connection broke or was resumed. Its stream has lost nothing."""

    worker: int
    up: bool


class WorkerExited(Record):
    """The process is known to be gone, or it broke the protocol."""

    worker: int


class BequestsUnread(Record):
    """Storage cannot be searched, so a worker that goes in this step may have left values there."""


class Backlog(Record):
    """It comes first, if more is waiting than this step has. Both count all that has ever come."""

    taken: int
    arrived: int


class Unread(Record):
    """The driver is not reading these workers' links for now, so their silence says nothing."""

    workers: list[int]


class ClientJoined(Record):
    client: int
    user: str
    weight: float = 1.0
    slots: int = 0  # the most that this user may fill, or 0 for no cap
    memory: int = 0  # likewise, the most bytes that their graphs may hold
    analyst: bool = False  # as opposed to an administrator
    environment: dict[str, str] = {}  # as in ``WorkerJoined``


class UserChanged(Record):
    """An administrator has set these anew. See ``ClientJoined``."""

    user: str
    weight: float
    slots: int
    memory: int


class FromClient(Record):
    client: int
    messages: list[ClientMessage]


class ClientLeft(Record):
    client: int


class RecipesSpooled(Record):
    """The first ``count`` recipes of a graph can now be sent to workers."""

    graph: int
    count: int
    harmless: bool = False  # those that are not flagged are known, or said, to have no side effects


class SpoolFailed(Record):
    graph: int
    tasks: list[int] = []  # if only these need what is missing


class FilesChanged(Record):
    """By a run of this task that has returned, and whose result is yet to come."""

    graph: int
    task: int
    is_final: bool  # so it could not be undone and run again
    is_replay: bool = False  # its files are an earlier run's, so its result must be that one's too


class FileDestroyed(Record):
    """A run is about to destroy a file that an earlier task may have written for a third."""

    graph: int


class Bequeathed(Record):
    """A worker that drained with no answer from us has left these values in a synced pack."""

    graph: int
    pack: int  # above every ticket
    assignments: list[int]


class Durable(Record):
    """The step whose ``SyncScope`` named these graphs is on disk."""

    graphs: list[int]


class Shelved(Record):
    """Answers ``Shelve``. With neither a ``place`` nor a ``problem``, a value had been lost."""

    graph: int
    ticket: int
    place: str = ""  # where every value now is, synced; only the driver understands it
    problem: str = ""


class ShelfDamaged(Record):
    """The shelf that was written for this ticket is missing, short, or fails its checksums."""

    graph: int
    ticket: int
    on_storage: bool = False  # which has been seen to be mounted


class CancelRequested(Record):
    """The driver has checked that the requester may cancel this graph."""

    graph: int
    forget: bool = False  # nobody will ever ask how it ended


class KillRequested(Record):
    """These tasks' cancelled runs, or with none all the graph's, are not to be left to finish."""

    graph: int
    tasks: list[int] = []


class DrainOrdered(Record):
    worker: int
    grace: float


class Restarted(Record):
    """The first stimulus of a new process, which has replayed the log. The lease cannot change.

    Every worker is to send an ``Inventory``, and every client to rejoin or leave.
    """

    settings: SchedulerSettings


class ClientRejoined(Record):
    """After a restart, and after all its messages that the log had lost have been given again.

    Before this, it sends ``Locate`` for each graph that it waits for, and ``Forget`` for the calls
    that it has seen end.
    """

    client: int
    graphs: list[int]  # those that it still wants to hear about


SchedulerStimulus = (
    WorkerJoined
    | FromWorker
    | LinkChanged
    | WorkerExited
    | ClientJoined
    | FromClient
    | ClientLeft
    | RecipesSpooled
    | SpoolFailed
    | FilesChanged
    | FileDestroyed
    | Bequeathed
    | BequestsUnread
    | Backlog
    | Unread
    | Durable
    | Shelved
    | ShelfDamaged
    | CancelRequested
    | KillRequested
    | DrainOrdered
    | UserChanged
    | Restarted
    | ClientRejoined
)


# Instructions.


class ToWorker(Record):
    """Send these, with each ``Assign`` preceded by its recipes."""

    worker: int
    messages: list[SchedulerMessage]


class ToClient(Record):
    client: int
    messages: list[JobMessage]


class Probe(Record):
    """Try the worker's own port; report ``WorkerExited`` only on proof that it has gone."""

    worker: int


class Dismiss(Record):
    """The incarnation is over: end its stream, and tell it so if it comes back."""

    worker: int
    reason: str


class Expel(Record):
    """The client sent nonsense: end its stream."""

    client: int
    reason: str


class ForgetGraph(Record):
    """Nothing will need this graph's recipes or uploads again. Follows the step's sends."""

    graph: int


class DeleteFiles(Record):
    """A detached graph has failed. It is remembered, but its packs and its shelf are of no use."""

    graph: int


class DeletePacks(Record):
    """Nothing will read these packs again. The rest go with ``ForgetGraph``."""

    graph: int
    packs: list[int]


class Shelve(Record):
    """Put these values on disk, in place of any earlier shelf. It goes with ``ForgetGraph``."""

    graph: int
    ticket: int
    tasks: bytes  # int32
    assignments: bytes  # int64
    sizes: bytes  # int64


class Sync(Record):
    """This step cannot be undone. Carry out nothing more until it is durable. It comes first."""


class SyncScope(Record):
    """Follows ``Sync``, for a driver that lets orders overtake it if they do not rest on it."""

    everything: bool  # any order may rest on it; or else only news, grants and what destroys
    graphs: list[int]  # that have begun or been retried, and are given no work until ``Durable``


class WakeAt(Record):
    """Step again at this time at the latest. Replaces the previous timer."""

    time: float


SchedulerInstruction = (
    ToWorker
    | ToClient
    | Probe
    | Dismiss
    | Expel
    | ForgetGraph
    | DeleteFiles
    | DeletePacks
    | Shelve
    | Sync
    | SyncScope
    | WakeAt
)
