"""Names are integers, and within one scheduler epoch none is ever reused.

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
"""

from typing import Final

import msgspec

PROTOCOL_VERSION: Final = 1

NO_WORKER: Final = 0
"""The holder of a value that no worker need hold: a ``None``, or an output already uploaded."""

NONE_SIZE: Final = 0
"""The size reported for a ``None`` result. Every other value has at least one byte."""

INLINE_BYTES: Final = 4096
"""An output with no readers travels through the scheduler if it is at most this large."""

SMALL_GRAPH: Final = 10_000
"""A graph with at most this many tasks and edges together never queues for admission."""

CHUNK_ITEMS: Final = 1 << 17
"""The most items in any one column of a ``Structure`` or ``Outputs`` message."""

# Task flags that a client sets.
OUTPUT: Final = 1
AT_MOST_ONCE: Final = 2
CLIENT_FLAGS: Final = OUTPUT | AT_MOST_ONCE
# Task flags that the scheduler adds.
INLINE: Final = 4  # an output to upload if it turns out tiny
ALONE: Final = 8  # suspected of crashing its executor, so it gets a batch of its own

_JOB_BITS: Final = 32


def graph_id(client: int, job: int) -> int:
    """Name a client's ``job``-th submission (from 1) without asking the scheduler."""
    return client << _JOB_BITS | job


def split_graph_id(graph: int) -> tuple[int, int]:
    """The client that submitted a graph, and which of its submissions it was."""
    return graph >> _JOB_BITS, graph & ((1 << _JOB_BITS) - 1)


def fencing_token(epoch: int, assignment: int) -> int:
    """A number that is larger for every later run, across scheduler restarts too."""
    return epoch << 48 | assignment


class Record(msgspec.Struct, array_like=True, tag=True, gc=False):
    """Base of everything sent or logged. Nobody changes a record after building it."""
