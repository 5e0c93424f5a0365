"""What a worker and its executor say over their socket. Results go by the ``journal`` instead."""

import math
import os
import struct
from typing import Final, NamedTuple

import msgspec

from tidegraph.protocol.begun import FileNews, FileNewsHeard, SetAside
from tidegraph.protocol.names import Record
from tidegraph.protocol.wire import CacheWrites, Look, Printed
from tidegraph.runtime.confinement import Policy
from tidegraph.version import Installed, installed

LENGTH: Final = struct.Struct("<Q")
"""Precedes each message. A length of 0 from the executor says that its batch ended well."""

MARK: Final = b"\xfetg\x9d\x01\xc7ex"
"""Precedes each length from the executor, so that a task's stray write cannot pass for one."""

LONGEST_MESSAGE: Final = 4 << 20
"""From the executor. The longest true one is a ``Raised``, of little more than a megabyte."""

SegmentAt = tuple[int, int]
"""A segment, by the worker's descriptor for it and its size."""

MOST_ATTACHED: Final = 64
"""How many descriptors may come with one message."""

PID: Final = struct.Struct("<Q")
"""The first thing that an executor sends, before it has run any user code."""


class Variant(NamedTuple):
    """How an executor differs from a copy of the fork server. See ``variants``."""

    prefix: str = ""  # as in ``Preamble``
    cores: int = 1  # as in ``Execute``
    is_bare: bool = False  # the script has set a variable that a preloaded library reads on import


USUAL: Final = Variant()


class Start(Record):
    """Asks the fork server for an executor. It comes with ``Descriptors``."""

    epoch: int
    policy: Policy
    folder: bytes = b""  # the worker's own, even if a task has removed it
    variant: Variant = USUAL
    installed: Installed = msgspec.field(default_factory=installed)  # as the worker reported it
    shipped: str = ""  # a folder that it may make if it is not confined, and the worker removes
    ready: "Ready | None" = None  # which it fills in
    variables: dict[bytes, bytes] = msgspec.field(default_factory=lambda: dict(os.environb))
    machine_variables: tuple[str, ...] = ()  # as in ``WorkerConfig``
    memory_limit: int = 0  # the worker's
    allow_untraced: bool = False  # as in ``WorkerConfig``


class Descriptors(NamedTuple):
    socket: int
    journal: int
    lifeline: int
    stdout: int
    stderr: int
    recorder: int  # a second socket, over which that sends ``FileNews``


class Attached(Record):
    """Carries a descriptor for each of these segments. They belong to the next message."""

    segments: list[int]


class OpenGraph(Record):
    graph: int
    preamble: bytes
    owner: str = ""  # as in ``Preamble``
    view: dict[str, str] = {}  # the worker's, if it is to be compared with the client's
    former: dict[str, str] = {}  # that as this executor began, if it has changed since
    gone: list[str] = []  # the mounts that the worker has had, and has no longer


class CloseGraph(Record):
    graph: int


class Batch(Record):
    graph: int
    tasks: list[int]
    assignments: list[int]
    recipes: list[bytes]
    inputs: list[list[int]]
    values: dict[int, bytes | SegmentAt]  # every input that the batch does not make itself
    spares: list[SegmentAt]  # for large results; the batch ends when they run out
    gathers: dict[int, list[int]] = {}  # as in ``Execute``
    inner: dict[int, int] = {}  # as in ``Execute``
    room: int = 0  # for the inner values that wait for their readers
    bulky: bool = False  # as in ``Execute``
    late: bool = False  # as in ``Preamble``
    heirs: list[int] = []  # as in ``Heirs``
    submitted: float = math.inf  # when its graph was, by the journal's clock
    retried: bool = False  # as in ``Assign``
    edition: int = 0  # as in ``Heirs``
    is_known: bool = False  # as in ``Preamble``
    turn: float = 0.0  # as in ``Execute``


class Blob(Record):
    data: bytes | SegmentAt | None
    refusal: str = ""  # why there is none


class Granted(Record):
    """Answers ``WantSegment``, which is refused if nothing is attached."""


class Rest(Record):
    """There has been no work for a while, so give freed memory back to the system."""


class Ready(Record):
    """The executor has started, and is about to read. No user code has run yet."""

    recorder: int = 0  # its pid
    unwatched: str = ""  # or else why it has none


class Raised(Record):
    """The batch has ended, because the run after the last finished one raised this."""

    failure: bytes  # or what it lists, after a ``Look``, or the answer to ``SetAside``
    unseen: int = 0  # see ``mounts``
    has_written: bool = False  # so a retry may undo files that this process counts on


class WantBlob(Record):
    graph: int
    blob: int | bytes  # or the digest of a stored one


class WantDraw(Record):
    """Answered by an empty ``Blob``, or a refusal if another task was first. See ``wire.Draw``."""

    graph: int
    name: int
    task: int


class WantKernel(Record):
    """Answered by a ``Blob``. See ``kernels``."""

    description: bytes


class WantSegment(Record):
    """The batch names this input or spare, but its descriptor has not come."""

    segment: int


class Compiled(NamedTuple):
    """One of an installed library's numba functions, and its arguments' types as JSON."""

    module: str
    name: str
    types: str


class Imported(Record):
    libraries: list[str]  # all that it has, of the ``libraries.PRELOADABLE``
    modules: list[str] = []  # installed ones, since the last such message
    compiled: list[Compiled] = []


class WarmUp(Record):
    """Repeat what another executor has ``Imported``. See ``warming``."""

    modules: list[str]
    compiled: list[Compiled]
    owner: str = ""  # as in ``Preamble``
    variables: tuple[bytes, ...] = ()  # as in ``Environment``


_Order = OpenGraph | CloseGraph | Batch | Rest | SetAside | Look | WarmUp
ToExecutor = _Order | Attached | Blob | Granted | FileNewsHeard
Request = WantBlob | WantDraw | WantKernel | WantSegment | CacheWrites | Look
FromExecutor = Ready | Raised | Request | FileNews | Printed | Imported

BLOB_STAMP: Final = 0
"""Stands for an assignment in the stamp of a segment that holds a blob."""


def pack(encoder: msgspec.msgpack.Encoder, message: Record) -> bytearray:
    packed = bytearray(LENGTH.size)
    encoder.encode_into(message, packed, LENGTH.size)
    LENGTH.pack_into(packed, 0, len(packed) - LENGTH.size)
    return packed
