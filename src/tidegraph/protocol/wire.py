"""Messages that drivers exchange among themselves. No core sees them and no event log holds them.

They share each stream with the cores' messages, in order, and carry everything that is user
data. Whatever can be large travels in pieces, so that nothing waits long behind it.

A client submits a graph as ``Submit``, ``Description``, ``Preamble``, ``Structure`` chunks and
``RecipeChunk``s. It sends every piece of a blob before the first recipe that needs the blob.
That includes those of the stored blobs in its ``Description`` which ``AskStored`` finds lacking.
"""

from typing import Annotated, Final, NamedTuple

import msgspec

from tidegraph.protocol.begun import (
    Aside,
    FileNews,
    FileNewsHeard,
    FilesLeft,
    Heirs,
    SetAside,
    Unwatched,
)
from tidegraph.protocol.control import Failed, SchedulerMessage, Slice, WorkerMessage
from tidegraph.protocol.jobs import ClientMessage, JobMessage
from tidegraph.protocol.names import Record
from tidegraph.protocol.reports import Explanation, History, JobReport
from tidegraph.protocol.targets import Targets
from tidegraph.protocol.turns import Caution, Exposure, Risk, Writer
from tidegraph.protocol.views import (
    Capacity,
    ClusterView,
    DatasetView,
    GraphView,
    InputView,
    Stops,
    TaskView,
)

PIECE_BYTES: Final = 1 << 20
"""The most data in a piece of a blob or of a relay, and a good size for other bulk messages."""

ITEM_BYTES: Final = 4 << 20
"""The hard limit on one recipe, preamble or upload. Large things belong in blobs."""

DATASET_BLOB: Final = 3
"""The one blob of a dataset's job that its readers may pull."""

FINGERPRINTS_BLOB: Final = 4
"""The blob that the scheduler makes itself, of the fingerprints that it has for a graph."""

MOST_STORED: Final = 4096
"""Stored blobs that one graph may name."""

LONGEST_PREFIX: Final = 1000
"""Characters in the path of an analyst's own environment."""

MISSING: Final = -1
"""The size given for a blob or a value that its supposed holder cannot supply."""


# Joining.


class WorkerHello(Record):
    address: str  # where peers reach it, as HOST:PORT; it is already listening there
    host: str
    slots: int
    memory_limit: int
    sent: float  # on the worker's clock
    pid: int
    versions: dict[str, str]  # of "python" and of libraries, by name
    label: str = ""  # by which whatever started it can tell it in a status report
    resources: dict[str, float] = {}
    mounts: dict[str, str] = {}  # as in ``Mounts``


class ClientHello(Record):
    user: str  # believed only from an administrator; an analyst is named by the credential
    versions: dict[str, str] = {}  # of "python" and of libraries
    process: str = ""  # as ``net.processes`` names it


Hello = WorkerHello | ClientHello


class Mark(Record):
    """A scheduler's word that so many of its steps are durable. Show it to the next one."""

    epoch: int
    steps: int
    proof: bytes


class Welcome(Record):
    epoch: int
    id: int  # the worker's incarnation, or the client's number
    lease: float
    log_dir: str  # on the scheduler's machine; empty if there is no event log
    user: str = ""
    # A worker hides these from its tasks, in case it shares the scheduler's files.
    cluster_file: str = ""
    log_ship_dir: str = ""
    checkpoint_dir: str = ""  # where its packs go; the path has no links in it
    libraries: list[str] = []  # for a worker: what the others have ``Preloaded``
    origin: int = 0
    state_dir: str = ""  # if there is one, the session may outlive this scheduler
    heard: int = 0  # for a client whose session has done so: as in ``Synced``
    storage_setting: str = ""  # the ``checkpoint_dir`` that was asked for, even if it failed
    former_storage: list[str] = []  # others that have jobs' results, and copies of the state
    client_wait: float = 0.0  # seconds for which a client that is cut off keeps its session
    shared: list[str] = []  # folders without which a worker takes no task
    compares_mounts: bool = False  # nobody has said which those are: see ``filesystem.views``
    checkpoint_bucket: str = ""  # a URL, in place of ``checkpoint_dir``


class Synced(Record):
    """A client need never repeat its first ``heard`` messages, counting only ``Replayed`` ones."""

    mark: Mark | None
    heard: int = 0


class DiskAwaited(Record):
    """The scheduler is there, and its answers are late only because a sync of its state is slow."""


class Rejoin(Record):
    """After a restart, a client has repeated all that was lost. It still has these graphs."""

    graphs: list[int]


class Preloaded(Record):
    """Several clients' tasks import these, so a worker's executors now start with them."""

    libraries: list[str]


NOT_CONFINED: Final = "do all that the worker can (confinement is off)"


class Unconfined(Record):
    """What a worker's tasks can do that confinement should prevent. Each follows "tasks can"."""

    gaps: list[str]


class Writable(Record):
    """Where a worker's tasks may write. Of these folders, the innermost prevails."""

    account: int
    data: tuple[str, ...] | None  # None if they are not confined
    closed: tuple[str, ...] = ()
    tops: tuple[str, ...] = ()  # out of which they cannot rename a file: see ``allowance.tops``


class Mounts(Record):
    """A worker's have changed."""

    table: dict[str, str]  # as in ``filesystem.views``
    lacking: dict[str, str] = {}  # shared folders, each with why


class OthersMounts(Record):
    """A worker that lacks any of these takes no task. It precedes the first ``Assign``."""

    views: list[dict[str, str]]  # the first has the network's storage that most have at each place


class WorkerVersions(Record):
    """Tells a client what some worker runs. Each distinct set of versions is sent once."""

    versions: dict[str, str]


class Roster(Record):
    """Every analyst whom a worker may let in at its port, by ``Principal.id``. At first, none."""

    analysts: list[str]


class ClientEnded(Record):
    """Tells the workers that served a client that it has left, and that its graphs have ended."""

    client: int


class WorkerCounters(Record):
    """Sent about once a second while they change. Those named ``bytes_*`` are running totals."""

    counters: dict[str, int]


# A graph's code and data.


class Preamble(Record):
    """What every task of a graph needs. It precedes the graph's first recipe.

    A worker receives it before its first ``Assign`` or ``Replicate`` of the graph, and keeps it
    until ``DropGraph``. The scheduler fills in ``owner``, the ``Principal.id`` of the one analyst
    who may fetch the graph's values. It sends it again, as ``late``, before the first ``Assign``
    that follows the end of the graph's turn.

    Before a ``Retry``, a client may send another with ``retried``, whose data then goes in front.
    """

    graph: int
    data: bytes
    owner: str = ""
    late: bool = False
    age: float = 0.0  # seconds since it was submitted, as it is sent to a worker
    borrows: bool = False  # it reads another user's dataset
    retried: int = 0  # times. It is sent again after each, and executors then open it afresh
    prefix: str = ""  # of the analyst's own environment, if its tasks run in one
    is_kept: bool = False  # its values may be irreplaceable, so a drain saves them even unasked
    stored: dict[bytes, int] = {}  # for a worker: by digest, the "graph" whose blob 0 each is
    is_known: bool = False  # as in ``known_code``. It is sent again once a recipe shows otherwise


class RecipeChunk(Record):
    """A client's next ``count`` recipes, in task order."""

    graph: int
    count: int
    lengths: bytes  # little-endian uint32 a recipe
    data: bytes
    harmless: bool = False  # as in ``RecipesSpooled``


class Recipes(Record):
    """Recipes for assignments ``first`` onwards. One or more of these precede each ``Assign``."""

    first: int
    recipes: list[bytes]


class BlobPiece(Record):
    """Part of a blob of ``size`` bytes: a client's upload, or the answer to a ``PullBlob``.

    The client chooses ``blob``, unique in its graph, and uploads each blob's pieces in order.
    If ``key_names`` is set the blob is also saved beside the event log, for ``tidegraph why``.
    An answer's size is ``MISSING`` if the graph is gone or has no such blob.
    """

    graph: int
    blob: int
    offset: int
    size: int
    data: bytes
    key_names: bool = False


class StoredPiece(Record):
    """Part of a blob that is kept once for all of a user's graphs, in order.

    It is dropped unless one of those names it. Its digest is that of ``xxh3_128``.
    """

    digest: bytes
    offset: int
    size: int
    data: bytes


class PullBlob(Record):
    """Ask for up to ``PIECE_BYTES``. Pulls may be pipelined, and are answered in order."""

    graph: int
    blob: int
    offset: int


class Draw(Record):
    """A task would draw from the state of a random generator that has this name.

    The answer is the first ``Draw`` that had that name. See ``values.randomness``.
    """

    graph: int
    name: int
    task: int  # or else a negative digest of its key, which is the same in any graph

    def repeats(self, first: "Draw") -> bool:
        return self == first or self.task == first.task < 0


class Look(Record):
    """A task has not found this path. Can another worker? See ``runtime.executor.paths.mounts``."""

    path: bytes
    request: int = 0  # the asking worker fills it in
    asker: int = 0  # and the scheduler these two
    witnesses: int = 0  # how many have been asked
    seen: bool | None = None  # in an answer
    witness: int = 0  # whose that is
    names: bytes = b""  # what its executor said
    storage: str = ""  # that witnesses are to have mounted there: see ``worker.rival_mounts``


class CacheWrites(Record):
    """A client or its tasks wrote these files through fsspec's caches. See ``write_log``.

    A worker's is answered with what had been written since ``count``, and the new count.
    A client sends its own ahead of any graph, and is sent its tasks' ahead of any result.
    """

    written: dict[int, float]  # when, by a digest of the path
    count: int = 0
    is_whole: bool = True  # or else some may have been missed
    client: int = 0  # a worker fills in these two
    request: int = 0
    # Of files that were fetched: the last write that was known, and a digest of what came.
    fetched: dict[int, tuple[float, int]] = {}
    has_more: bool = False  # ask again


class Uploaded(Record):
    """Tiny outputs and exceptions, from a worker to the scheduler and on to the graph's client.

    The client need not ask. Whatever an ``Outputs`` or ``GraphFailed`` refers to has arrived
    before it, also after an ``Attach``. Uploads of superseded runs may be among them.
    """

    graph: int
    assignments: list[int]
    values: list[bytes]


class Printed(Record):
    """What a task wrote or warned. It is dropped if the graph's client is absent or behind."""

    graph: int
    task: int
    stream: str  # "stdout", "stderr", "warning", "log" or "hot key"; or "worker" for its page
    text: str
    category: str = ""  # a warning's class, or the fields of a log record as JSON


# Watching a job.


class Description(Record):
    """What to call a graph and its parts."""

    graph: int
    name: str
    operations: list[str]  # by group
    counts: list[int]  # of their tasks
    compile_seconds: float
    turn: str = ""  # if it writes: see ``AskTurn``
    targets: Targets | None = None  # of that turn, if a retry could have it again
    stored: list[bytes] = []  # the digests of the stored blobs that its tasks may pull


class SampledRun(NamedTuple):
    task: int
    age: float  # seconds from its start until the message was sent
    seconds: float
    weight: float  # the seconds of all the runs that it stands for


class Activity(Record):
    """A sample of what a worker has done for a graph since it last said. Amounts are by task."""

    graph: int
    runs: list[SampledRun]
    moved: dict[int, float]  # bytes
    spilled: dict[int, float]
    fetch_waits: dict[int, float]  # seconds for which a slot idled
    disk_waits: dict[int, float]


class IfKilled(Record):
    """A run is about to fill the worker's memory. If the worker is killed just now, that is why."""

    report: Failed


class ActivityWanted(Record):
    """The graph is complete, though it stays. Send what is left of its ``Activity``."""

    graph: int


class ProfileWanted(Record):
    """Answer with ``Profiled``, after a few seconds."""

    graph: int


class Profiled(Record):
    graph: int
    stacks: dict[str, int]  # as in ``Profile``
    error: str


# Relaying values for a worker or client that cannot reach their holder.


class RelayPull(Record):
    """Ask ``holder`` for the values laid end to end, skipping ``offset`` bytes of the first.

    Exactly one ``RelayPiece`` or ``RelayRefused`` comes back with the same ticket. The holder
    sees a ticket of the scheduler's, and in ``reader`` either the ``Principal.id`` of an analyst,
    to whom other owners' values are missing, or nothing if the requester may read everything.
    """

    ticket: int
    holder: int
    assignments: list[int]
    offset: int = 0
    reader: str = ""
    hedge: bool = False  # the requester is also trying directly, so this can be made to wait
    slice: Slice | None = None  # then the one value is this bundle; for an analyst, of one part


class RelayPiece(Record):
    """At most ``PIECE_BYTES`` of data, and the whole size of each value that it reaches.

    Only the last of those values can be cut short. A ``MISSING`` one takes no room in ``data``.
    """

    ticket: int
    sizes: list[int]
    data: bytes


class RelayRefused(Record):
    """The holder is gone, or its link is down."""

    ticket: int


class KeepPack(Record):
    """For a ``Save`` that is ``sheltered``. The scheduler pulls these values, and answers."""

    graph: int
    pack: int
    assignments: list[int]
    sizes: list[int]
    unless: int = 0


class StorageProblem(Record):
    """Why a worker cannot use the storage for checkpoints, or nothing if it can again."""

    reason: str


class PackKept(Record):
    """These are on the scheduler's disk. A worker pulls them from the pack's negation."""

    pack: int
    assignments: list[int]
    needless: bool = False  # none are, since another pack has them


# Queries. Each gets one ``Answer``, which reflects everything that the client sent before it.


class Query(Record):
    request: int


class AskStopping(Query):
    """Answered with ``Stops``, for these graphs or else for all of this client's."""

    graphs: list[int]
    workers: list[int] = []  # that had such runs when it last asked


class AskProgress(Query):
    """Answered with a ``GraphView``."""

    graph: int


class AskCapacity(Query):
    """Answered with a ``Capacity``."""


class AskSaved(Query):
    """Answered once all that came before is durable, or refused if this graph cannot be.

    That includes the persisted graphs that it reads. A ``GraphView`` in the answer promises
    nothing: it is that of one which is still arriving, or the graph's own if it has failed.
    """

    graph: int


class AskStored(Query):
    """Answered at once with what is ``Lacking`` of the asker's own graph's stored blobs."""

    graph: int


class AskStatus(Query):
    """Answered with a ``StatusReport``, which lists only their own graphs to an analyst."""


class AskDatasets(Query):
    """Answered with ``Datasets``, or refused if one of these is no user's name."""

    users: list[str]


class AskAside(Query):
    """Answered with all that has been set aside of the asker's own, once it has forgotten these."""

    forget: list[int] = []


class AsideList(msgspec.Struct, tag=True):
    entries: list[Aside]


class AskWhy(Query):
    """Answered with a ``TaskView``."""

    graph: int
    task: int


class AskRecipe(Query):
    """Answered with a ``Recipe``, if the asker may read the graph's values."""

    graph: int
    task: int


class AskKeyBlobs(Query):
    """Answered with ``KeyBlobs``."""

    graph: int


class AskReport(Query):
    """Answered with a ``JobReport``, also once the job has ended."""

    job: str


class AskHistory(Query):
    """Answered with a ``History``: an analyst's own, or everyone's."""

    most_jobs: int


class AskStory(Query):
    """Answered with an ``Explanation``, however long it takes to replay the logs."""

    key: str
    job: str  # or nothing, for the asker's latest that has the key


class AskCancel(Query):
    graph: int


class AskKill(Query):
    """As in ``KillRequested``."""

    graph: int
    tasks: list[int] = []


class AskDrain(Query):
    """Only an administrator may ask."""

    worker: int
    grace: float


class AskTurn(Query):
    """Queue for these targets, under a name of the client's choice. Answered with a ``TurnView``.

    It may be asked again, and with ``waits`` is answered only when the turn has come.
    """

    turn: str
    caller: Writer
    targets: Targets
    has_unfenced: bool  # so that after a failure it must outlast the workers' leases
    exposure: Exposure
    within: list[str]  # turns that the same call has already
    waits: bool


class EndTurn(Query):
    """The client needs it no longer, though its graph may."""

    turn: str


class AskTurnHeld(Query):
    """Answered with a ``TurnView``, whoever's turn it is. Its owner keeps it by asking."""

    turn: str
    risk: Risk | None = None  # of what the owner sends by itself from now on


class AskWriters(Query):
    """Whose tasks may write in all these? Answered with a ``WritersView``."""

    folders: Annotated[list[str], msgspec.Meta(max_length=2)]


class AskTops(Query):
    """Out of which of these, or of those above, can some worker's tasks not rename a file?"""

    folders: list[bytes]


class Tops(msgspec.Struct, tag=True):
    workers: int
    tops: list[bytes] | None  # None if no worker has ever said


class WritersView(msgspec.Struct, tag=True):
    """With no workers, all but the first field are of those that there last were."""

    workers: int
    able: list[bool]  # for each that has said
    is_confined: bool  # any of them
    accounts: list[int]


class AskRelease(Query):
    """These silent writers will never wake. A ``TurnView`` lists those that there were."""

    writers: list[str]


class TurnView(msgspec.Struct, tag=True):
    is_held: bool
    cluster: str  # tells this scheduler and its successors from all others
    caution: Caution = Caution()  # a turn that has silent writers and is not held is refused


class Recipe(msgspec.Struct, tag=True):
    """All that a client needs to run one task itself."""

    preamble: bytes
    recipe: bytes
    flags: int
    inputs: list[InputView]


class KeyBlobs(msgspec.Struct, tag=True):
    """The blobs that hold a graph's key names, in the order of their upload."""

    blobs: list[int]


class Lacking(msgspec.Struct, tag=True):
    digests: list[bytes]


class Datasets(msgspec.Struct, tag=True):
    """Those that the asker may open."""

    datasets: list[DatasetView]


class DriverView(msgspec.Struct):
    """What the scheduler's process knows and its core does not."""

    epoch: int
    pid: int
    address: str
    log_dir: str
    log_error: str  # why the event log is not being written, if it is not
    uptime: float
    memory: int  # resident bytes
    spooled: int  # bytes of recipes, blobs and uploads
    longest_stall: float  # seconds for which the event loop was away from its sockets
    recent_stall: float  # the same, over the last ten seconds or so
    steps: int
    received: dict[str, int]  # messages, by type
    sent: dict[str, int]
    worker_pids: dict[int, int]
    worker_counters: dict[str, int] = {}  # summed over workers; bytes include those that have gone
    dashboard: str = ""  # its URL, if there is one
    checkpoint_error: str = ""  # why shared storage cannot take checkpoints
    dashboard_certificate: str = ""  # as PEM, if it is encrypted
    worker_labels: dict[int, str] = {}
    stranded: int = 0  # spooled bytes that are in memory because the disk would not take them
    multiplexer_pid: int = 0  # if one is running
    unconfined: dict[str, list[int]] = {}  # workers, by what their tasks can do: see ``Unconfined``
    unwatched: dict[str, list[int]] = {}  # workers, by the reason: see ``Unwatched``
    lacking: list[str] = []  # a sentence on each shared folder for want of which workers are paused
    origin: int = 0  # the epoch in which its state began
    state_dir: str = ""
    state_error: str = ""  # why the state is not being kept as it should be
    stored: int = 0  # bytes of the blobs that are kept by their digests


class StatusReport(msgspec.Struct, tag=True):
    cluster: ClusterView
    driver: DriverView


class Answer(Record):
    request: int
    result: (
        StatusReport
        | Capacity
        | GraphView
        | TaskView
        | KeyBlobs
        | Lacking
        | Datasets
        | Recipe
        | TurnView
        | WritersView
        | Tops
        | AsideList
        | Stops
        | JobReport
        | History
        | Explanation
        | None
    ) = None
    error: str = ""  # one line, if the query was refused


# Everything that each direction of each kind of stream may carry.

WorkerToScheduler = (
    WorkerMessage
    | WorkerCounters
    | Unconfined
    | Writable
    | Mounts
    | Preloaded
    | Uploaded
    | Printed
    | Activity
    | IfKilled
    | Profiled
    | FileNews
    | Unwatched
    | KeepPack
    | StorageProblem
    | SetAside
    | Look
    | Draw
    | CacheWrites
    | PullBlob
    | RelayPull
    | RelayPiece
    | RelayRefused
)

SchedulerToWorker = (
    SchedulerMessage
    | Synced
    | Roster
    | OthersMounts
    | ClientEnded
    | ActivityWanted
    | ProfileWanted
    | Preamble
    | Recipes
    | Heirs
    | FileNewsHeard
    | PackKept
    | SetAside
    | Look
    | Draw
    | CacheWrites
    | BlobPiece
    | RelayPull
    | RelayPiece
    | RelayRefused
)

Replayed = ClientMessage | Description | Preamble | RecipeChunk | BlobPiece | StoredPiece
"""What a client sends that takes effect exactly once, even across a restart."""

ClientToScheduler = (
    Replayed
    | Rejoin
    | CacheWrites
    | PullBlob
    | RelayPull
    | AskProgress
    | AskCapacity
    | AskStopping
    | AskSaved
    | AskStored
    | AskStatus
    | AskDatasets
    | AskWhy
    | AskKeyBlobs
    | AskRecipe
    | AskReport
    | AskHistory
    | AskStory
    | AskCancel
    | AskKill
    | AskDrain
    | AskTurn
    | EndTurn
    | AskRelease
    | AskWriters
    | AskTops
    | AskAside
    | AskTurnHeld
)

SchedulerToClient = (
    JobMessage
    | FilesLeft
    | Synced
    | DiskAwaited
    | WorkerVersions
    | Uploaded
    | Printed
    | CacheWrites
    | BlobPiece
    | RelayPiece
    | RelayRefused
    | Answer
)
