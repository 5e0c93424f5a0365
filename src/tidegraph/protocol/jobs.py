"""Messages between a client and the scheduler's core.

A submission is ``Submit``, then ``Structure`` chunks, then recipes (see ``wire``). A graph
larger than ``SMALL_GRAPH`` waits for ``Admitted`` before it sends its structure. Tasks start
once the structure is whole, while later recipes are still on their way.

Columns are little-endian arrays.
"""

import enum

from tidegraph.protocol.control import Peer
from tidegraph.protocol.names import Record


class Imports(Record):
    """Tasks that each read one output of a persisted graph, and have no other input."""

    source: int
    tasks: list[int]
    source_tasks: list[int]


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


class Structure(Record):
    """The next part of each column. ``inputs`` advances independently of the other three."""

    graph: int
    input_counts: bytes  # int32 a task
    groups: bytes  # uint16 a task
    flags: bytes  # uint8 a task, within ``CLIENT_FLAGS``
    inputs: bytes  # int32 an edge; every task is an output or has a reader


class Locate(Record):
    """A fetch failed: announce the outputs again, now or as soon as they all exist."""

    graph: int


class Attach(Record):
    """Become the client that hears about a detached graph of the same user."""

    graph: int


class Close(Record):
    """Cancel or free a graph. A persisted one lasts until its importers have gone too."""

    graph: int


class Admitted(Record):
    graph: int


class Outputs(Record):
    """Where outputs ``offset`` onwards are, of ``total``, in task order.

    The chunks of one announcement arrive together and describe one consistent run. A client
    must return values from a single announcement, though it may reuse any it has fetched
    under the same assignment. With holder ``NO_WORKER``, the value is ``None`` if its size is
    ``NONE_SIZE``, and otherwise was uploaded to the scheduler.
    """

    graph: int
    offset: int
    total: int
    assignments: bytes  # int64
    holders: bytes  # int32
    sizes: bytes  # int64
    peers: list[Peer]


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


class GraphFailed(Record):
    graph: int
    ending: Ending
    task: int = -1
    assignment: int = 0
    amount: int = 0


ClientMessage = Submit | Structure | Locate | Attach | Close
JobMessage = Admitted | Outputs | GraphFailed
