"""Names are integers, and under one origin none is ever reused.

epoch
    One start of a scheduler. Later ones have higher numbers.
origin
    The epoch in which a scheduler's state began. It lasts across restarts that resume the state.
worker
    An incarnation: one join of one worker process. Counted from 1.
client
    One client's session. Counted from 1.
graph
    One submission; see :func:`graph_id`.
task
    A dense index in its graph. Inputs always have lower indexes than their readers, and a
    lower index is more urgent.
assignment
    One decision to run a task, from a single counter that starts at 1. It is also the whole
    name of the value which that run produces, so workers key everything by it.
pack
    One file of values on shared storage. Where a holder is named, a pack is by its negation.
shelf
    The file that has a finished detached job's results. Only the scheduler reads and writes it.
bundle
    What one holder's splits have for some merges of an exchange. A worker names those that it
    fetches from ``FIRST_BUNDLE`` up, and keeps them like values. The scheduler never hears of them.
"""

from typing import Final

import msgspec

PROTOCOL_VERSION: Final = 9

REMAINS: Final = 1 << 62
"""The pack that stands for what a worker's process has left of its former incarnations."""

REFUGE: Final = "refuge"
"""The host of a pack that is on the scheduler's own disk."""

NO_WORKER: Final = 0
"""The holder of a value that no worker need hold: a ``None``, or an output already uploaded."""

SHELF: Final = -1
"""In ``Outputs``, the holder of a detached job's result that is to be read from its shelf."""

NONE_SIZE: Final = 0
"""The size reported for a ``None`` result. Every other value has at least one byte."""

INLINE_BYTES: Final = 4096
"""An output with no readers travels through the scheduler if it is at most this large."""

SMALL_GRAPH: Final = 10_000
"""A graph with at most this many tasks and edges together never queues for admission."""

CHUNK_ITEMS: Final = 1 << 17
"""The most items in any one column of a ``Structure`` or ``Outputs`` message."""

MOST_INPUTS: Final = 1 << 22
"""Of one task, counting the splits of each exchange that it reads. An ``Assign`` names them."""

MOST_CALLS: Final = 2048
"""The most tasks in one ``Find`` or ``Forget``."""

LONGEST_TIMEOUT: Final = 1e9
"""Seconds. A longer timeout is no limit at all, and need not be sent."""

PLACES: Final = 1 << 16
"""The size of the space in which a plan lays tasks out."""

FIRST_BUNDLE: Final = 1 << 62
BALLAST: Final = FIRST_BUNDLE - 1  # a value of zeros that every worker has, to measure links by
BALLAST_BYTES: Final = 4 << 20
"""Above every assignment."""

MOST_PARTS: Final = 1 << 31
"""An exchange's parts are numbered below this."""

# Task flags that a client sets.
OUTPUT: Final = 1
AT_MOST_ONCE: Final = 2
WRITES: Final = 4  # known to write outside the cluster
CLIENT_FLAGS: Final = OUTPUT | AT_MOST_ONCE | WRITES
SIDE_EFFECTS: Final = AT_MOST_ONCE | WRITES  # such a task is never interrupted or duplicated
# Task flags that the scheduler adds.
INLINE: Final = 8  # an output to upload if it turns out tiny
ALONE: Final = 16  # suspected of crashing its executor, so it gets a batch of its own
BARRIER: Final = 32  # of an exchange; it is never assigned
SPLIT: Final = 64  # an input of a barrier
SENIOR: Final = 256  # only in an ``Assign``: it was stopped for others' memory, and now goes first

_JOB_BITS: Final = 32


def graph_id(client: int, job: int) -> int:
    """Name a client's ``job``-th submission (from 1) without asking the scheduler."""
    return client << _JOB_BITS | job


def split_graph_id(graph: int) -> tuple[int, int]:
    """The client that submitted a graph, and which of its submissions it was."""
    return graph >> _JOB_BITS, graph & ((1 << _JOB_BITS) - 1)


def client_of(graph: int) -> int:
    """The session that a graph belongs to for good, even if it is detached and another attaches.

    The scheduler refuses a graph whose id names another client, so a worker can rely on this.
    """
    return graph >> _JOB_BITS


FIRST_STORED: Final = 1 << 61
"""Above every graph. From here on, numbers are those of stored blobs."""


def stored_id(client: int, message: int) -> int:
    """Name the blob that begins with a client's ``message``-th, as any successor would too."""
    return FIRST_STORED + graph_id(client, message)


def uploader_of(stored: int) -> int:
    return client_of(stored - FIRST_STORED)


def fencing_token(origin: int, assignment: int) -> int:
    """A number that is larger for every later run, across scheduler restarts too."""
    return origin << 48 | assignment


LONGEST_DATASET_NAME: Final = 200
MOST_READERS: Final = 1000


class Record(msgspec.Struct, array_like=True, tag=True, gc=False):
    """Base of everything sent or logged. Nobody changes a record after building it."""
