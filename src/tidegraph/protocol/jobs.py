"""Messages between a client and the scheduler's core.

A submission is ``Submit``, then ``Structure`` chunks, then recipes (see ``wire``). A graph
larger than ``SMALL_GRAPH`` waits for ``Admitted`` before it sends its structure. Tasks start
once the structure is whole, while later recipes are still on their way.

A client that gives up waiting cannot know whether its ``Submit`` arrived. So it submits the graph
``tentative``, and sends ``Start`` only once it has had an answer, and will no longer give up.

Columns are little-endian arrays.
"""

import enum
from typing import Final

from tidegraph.protocol.control import Peer
from tidegraph.protocol.names import Record


class Imports(Record):
    """Tasks that each read one output of a persisted graph, and have no other input."""

    source: int
    tasks: list[int]
    source_tasks: list[int]


class Exchange(Record):
    """An all-to-all. The barrier's inputs are its *splits*, and its readers its *merges*.

    A merge is given one part of every split. The barrier is no output, and reads no import.
    """

    barrier: int
    parts: list[int]  # of each merge, in task order


class Publication(Record):
    """Makes a detached job stand for a dataset. See ``core.scheduler.safety.publishing``."""

    name: str
    outputs: dict[int, list[int]]  # that it keeps, by persisted graph
    readers: dict[str, int] = {}  # the scheduler's driver fills in each one's ``Principal.serial``
    replaces: bool = False  # any of its user's that has the name


class Submit(Record):
    graph: int  # ``graph_id(client, job)``, with ``job`` growing
    tasks: int
    edges: int
    groups: int  # kinds of task, each expected to take about the same time
    priority: int = 0  # among one user's graphs, higher goes first
    retries: int = 0
    task_retries: list[tuple[int, int]] = []  # (task, retries), overriding ``retries``
    imports: list[Imports] = []
    persist: bool = False  # outputs stay on workers, for later graphs to import
    keep_seconds: float = 0.0  # if set, it outlives its client, and its end by this long
    timeout: float = 0.0  # seconds that a task may run for; 0 for no limit
    task_timeouts: list[tuple[int, float]] = []  # (task, seconds), overriding ``timeout``
    speculate: bool = True  # whether a task may be run again while its worker is only silent
    environment: dict[str, str] = {}  # the client's versions of "python" and of what it names
    width: int = 0  # tasks in a typical level of the plan; 0 if there is no plan
    peak: int = 0  # the most values that a serial run in this order would hold
    exchanges: list[Exchange] = []
    separate: bool = False  # with ``persist``: its outputs are calls that end one by one
    needs: list[dict[str, float]] = []  # the distinct sets of resources that tasks ask for
    # Int32 pairs: a task that runs, and an index into ``needs``. If none, all have the only one.
    needy: bytes = b""
    in_order: bool = False  # its tasks' order shows priorities, so roots start lowest first
    tentative: bool = False  # nothing is assigned before a ``Start``
    awaited: bool = False  # with ``persist``: nothing need read it before it is complete
    publication: Publication | None = None
    retry_seconds: float = 0.0  # for which it is kept, if a task fails: see ``Retry``
    keep_going: bool = False  # with that: it first does all that depends on no failed task
    self_contained: bool = False  # it runs in its analyst's environment, and not in the workers'
    host: int = 0  # the worker whose task waits for it. The scheduler's driver fills this in


class Structure(Record):
    """The next part of each column. ``inputs`` advances independently of the others."""

    graph: int
    input_counts: bytes  # int32 a task
    groups: bytes  # uint16 a task
    flags: bytes  # uint8 a task, within ``CLIENT_FLAGS``
    inputs: bytes  # int32 an edge; every task is an output or has a reader
    places: bytes = b""  # uint16 a task, if there is a plan: see ``graph.order.plan``


class Start(Record):
    """The caller will not be told that this graph was refused, so it may run."""

    graph: int


class Locate(Record):
    """Announce the outputs again, now or as soon as they all exist.

    That may repeat writes, so the client gives up every earlier announcement, even one that it has
    yet to receive. It knows them by ``request``, which counts from its ``Submit`` or ``Attach``.
    """

    graph: int
    request: int = 0


class Attach(Record):
    """Become the client that hears about a detached graph of the same user."""

    graph: int


class Retire(Record):
    """No further graph will import from this persisted one. Its failure is still to be reported."""

    graph: int


class Close(Record):
    """Cancel or free a graph. A persisted one lasts until its importers have gone too."""

    graph: int
    unless_done: bool = False  # a publication that has taken its name has replaced the old one


class Pause(Record):
    """Start no more of its runs until its client rejoins. They are about to be cancelled."""

    graph: int


class Retry(Record):
    """Have a graph go on, if it is still in the suspension that ``GraphFailed`` named."""

    graph: int
    suspension: int
    mix_libraries: bool = False  # it may go on with workers that have gained some


class Marks(Record):
    """How a suspended graph has left its targets, for whichever client retries it."""

    graph: int
    suspension: int
    marks: dict[str, tuple[int, int]]


class Admitted(Record):
    graph: int


class Outputs(Record):
    """Where outputs ``offset`` onwards are, of ``total``, in task order.

    The chunks of one announcement arrive together and describe one consistent run. A client
    must return values from a single announcement, though it may reuse any it has fetched
    under the same assignment. With holder ``NO_WORKER``, the value is ``None`` if its size is
    ``NONE_SIZE``, and otherwise was uploaded to the scheduler. With holder ``SHELF``, it is asked
    for through the relay, from the holder that is the graph's negation.
    """

    graph: int
    offset: int
    total: int
    assignments: bytes  # int64
    holders: bytes  # int32
    sizes: bytes  # int64
    peers: list[Peer]
    request: int = 0  # of the latest ``Locate``
    unsaved: str = ""  # why a detached job's results are only on workers, against all expectation


class Ending(enum.IntEnum):
    RAISED = 1  # the exception was uploaded under ``assignment``
    CRASHED = 2  # ``amount`` is the exit status
    OUT_OF_MEMORY = 3  # ``amount`` is bytes
    TOO_BIG = 4  # ``amount`` is bytes
    NOT_REPEATABLE = 5  # an ``at_most_once`` task would have had to run again
    UNSTABLE = 6  # its value changes when recomputed, and rolling back cannot mend that
    NO_SPACE = 7  # memory and spill disks are full, or the scheduler's spool failed
    CANCELLED = 8  # by an operator, or by another client of the same user
    SOURCE_LOST = 9  # a persisted graph that ``task`` imports has failed or gone
    UNKNOWN = 10  # there is no such graph to attach to
    TIMED_OUT = 11  # ``amount`` is its timeout, in milliseconds
    WRONG_PYTHON = 12  # no worker has the client's; ``amount`` is one that a worker has, as 311
    OVER_CAP = 13  # its user holds more memory than is allowed, which is ``amount`` bytes
    TOO_WIDE = 14  # ``task`` has ``amount`` inputs, which is more than ``MOST_INPUTS``
    SPLIT_RESOURCES = 15  # only workers with other libraries have what ``task`` needs
    UNFETCHABLE = 16  # the workers that suit ``task``, such as ``amount``, cannot take its inputs
    RESULTS_DAMAGED = 17  # an earlier release saved them, so they cannot be made again
    OTHER_LIBRARIES = 18  # only workers with those are left, and ``task`` may not be repeated
    UNREADABLE = 19  # ``task``, or what it imports, is only in a pack that no worker can take in
    NAME_TAKEN = 30  # by another of its user's datasets
    TOO_MANY_CORES = 31  # ``task`` asks for more than its user's cap, of ``amount`` slots


MOST_FAILURES: Final = 10_000
"""Even with ``keep_going``, a graph stops once so many of its tasks have failed."""


class GraphFailed(Record):
    graph: int
    ending: Ending
    task: int = -1
    assignment: int = 0
    amount: int = 0
    # Of a ``SOURCE_LOST``, the task that failed first. Of an ``UNSTABLE``, what changed first.
    cause: "GraphFailed | None" = None
    others: "list[GraphFailed]" = []  # further tasks that failed
    # Counted from 1, if the graph is kept for a ``Retry``. It is sent again without, when it goes.
    suspension: int = 0
    marks: dict[str, tuple[int, int]] = {}

    @property
    def origin(self) -> "GraphFailed":
        return self.cause or self


class Failing(Record):
    """At once and at each tick, while a graph's failure waits for runs that are left to finish."""

    graph: int
    failure: GraphFailed


class Behind(Record):
    """At each tick, while a graph is held back until an earlier one's cancelled runs have ended."""

    graph: int
    earlier: int


class CallFailed(Record):
    """A call has failed, or a persisted output cannot be made again. The others go on."""

    graph: int
    failure: GraphFailed


# Only for a graph of separate calls, which is never sent ``Outputs``.


KEPT: Final = -1


class Made(Record):
    """These calls have finished. A value has been uploaded, unless its size is one of these:

    ``NONE_SIZE`` for a ``None``, and ``KEPT`` for one over ``INLINE_BYTES``, which a worker holds.
    After a ``Locate``, this and ``CallFailed`` are sent again for every call that has ended.
    """

    graph: int
    tasks: list[int]
    assignments: list[int]
    sizes: list[int]


class LossSeen(Record):
    """Its user has had the error of a read of these outputs, of any persisted graph."""

    graph: int
    tasks: list[int]


class Find(Record):
    """Ask where larger values are, and say under which assignment each has been fetched, or 0.

    If ``Found`` gives that same assignment, the client may use the value: from then on it is
    recomputed exactly, or its call fails. Otherwise the client must fetch it again.
    """

    graph: int
    request: int
    tasks: list[int]
    fetched: list[int]


class Found(Record):
    """Those of the values that now exist. The client asks again for the rest."""

    graph: int
    request: int
    tasks: list[int]
    assignments: list[int]
    sizes: list[int]
    holders: list[Peer | None]  # none for a ``None``, or while every holder is silent


class MakeRoom(Record):
    """Room is short, so keep none of these calls' values only for the sake of a retry."""

    graph: int


class Withdraw(Record):
    """Have these calls fail as cancelled, except for those that have started."""

    graph: int
    tasks: list[int]


class Forget(Record):
    """Cancel these calls, or release their values once no other graph is reading them."""

    graph: int
    tasks: list[int]


ClientMessage = (
    Submit
    | Structure
    | Start
    | Locate
    | Attach
    | Retire
    | Close
    | Pause
    | Find
    | Forget
    | Withdraw
    | LossSeen
    | Retry
    | Marks
)
JobMessage = (
    Admitted | Outputs | GraphFailed | Failing | Behind | Made | CallFailed | Found | MakeRoom
)
