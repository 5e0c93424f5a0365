"""The history: one JSON line for each thing that a client saw or that was done to the cluster.

Every process appends to the same file, a whole line at a time. Times are Unix times.
"""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from tidegraph.runtime.executor.files.recording import unrecorded

FILE = "history.jsonl"
LARGE_CLIENT = "large-client"  # begins the name of an analyst who submits only large graphs
ANALYSIS_CLIENT = "analysis-client"  # and of one who uses Dask's collections and writers
SCRIPT_CLIENT = "script-client"  # futures, resources and detached jobs
HEAVY_CLIENT = "heavy-client"  # graphs and exchanges that hold a great deal


class Event(msgspec.Struct, tag=True, tag_field="event", omit_defaults=True):
    time: float


class Began(Event):
    seed: int
    lease: float
    owned: bool  # the cluster was started for this run, so every fault and process is known
    neighbours: list[str] = []  # the analysts who are there to misbehave


class Submitted(Event):
    """Written just before the call. ``build`` in ``workloads`` or ``large`` remakes the graph."""

    job: str
    client: str
    kind: str
    seed: int
    work: float = 0.0  # seconds that all its tasks take together
    span: float = 0.0  # seconds along its longest path
    expected: str = ""  # a digest of the serial answer, if there is only one
    draws: int = 0  # how many random values the answer must mention
    failing: str = ""  # the key of a task that always fails
    raises: str = ""  # the type of exception that it raises, if it gets that far
    writers: int = 0  # how many tasks write to the history
    once: bool = False  # whether those are marked ``at_most_once``
    cancels: bool = False
    commits: bool = False  # it writes files, and its last step cannot be repeated
    whole: bool = False  # once it has been accepted, it submits nothing that may be refused
    stable: bool = False  # its random values go to the client, so no fault can change them


class Accepted(Event):
    job: str
    id: str  # the cluster's name for it, which ``tidegraph why --job`` takes


class Answered(Event):
    job: str
    digest: str = ""
    seen: dict[str, list[int]] = {}  # for each random task, the values that reached the outputs


class Raised(Event):
    job: str
    types: list[str]  # the exception's class and its bases
    key: str
    message: str


class Unheard(Event):
    """A cancellation that began at ``since`` has raised ``StillRunning``."""

    job: str
    since: float
    message: str


class Wrote(Event):
    """A task's side effect. It is appended by the task itself."""

    job: str
    key: str
    token: int
    value: int  # of the random task that it read
    worker: int  # a pid


class UsedGpu(Event):
    """A task that asked for its worker's one GPU has started, and says what it found."""

    job: str
    worker: int  # a pid
    present: bool
    free: bool


class Outage(Event):
    """How the scheduler is about to end."""

    how: str


class Misbehaved(Event):
    """The hostile or the careless analyst did something, and saw it through."""

    user: str
    act: str
    harms: list[str]  # what came of it that should not have


class Excused(Event):
    """The hostile analyst gave up, because ``status`` said that tasks are not confined."""

    user: str
    why: str


class Fault(Event):
    until: float  # when it was undone; the same as ``time`` if it was instant or is for good
    kind: str
    workers: list[int] = []  # pids
    client: str = ""
    fatal: bool = False  # whether the scheduler may give those workers up


class Exited(Event):
    """A process ended although nobody asked it to, or stayed although it should have ended."""

    process: str
    how: str


class Sample(Event):
    """What ``status`` said."""

    slots: dict[int, int]  # by the scheduler's number for each worker
    unassigned: list[int]  # workers that were given nothing
    ready: int  # tasks that have their inputs and no worker


class Counted(Event):
    """The cluster's counters, which show what a run has exercised."""

    origin: int
    counters: dict[str, int]


class Backlog(Event):
    """Until ``until``, a graph had more unfinished tasks without inputs than there were slots."""

    until: float
    workers: list[int]  # the pids that should have been at work, where those are known


class Finished(Event):
    """What the cluster still held after every client had gone."""

    origin: int
    workers: list[int]  # the scheduler's numbers
    leftovers: list[str]


AnyEvent = (
    Began
    | Submitted
    | Accepted
    | Answered
    | Raised
    | Unheard
    | Wrote
    | UsedGpu
    | Outage
    | Misbehaved
    | Excused
    | Fault
    | Exited
    | Sample
    | Counted
    | Backlog
    | Finished
)

E = TypeVar("E", bound=Event)
_DECODER: msgspec.json.Decoder[Any] = msgspec.json.Decoder(AnyEvent)


def append(path: Path, event: Event) -> None:
    with unrecorded():  # a lost run's events are history too
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o666)
    try:
        os.write(descriptor, msgspec.json.encode(event) + b"\n")
    finally:
        os.close(descriptor)


class Reader:
    """Gives the events that were added since it was last asked."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = 0

    def more(self) -> list[Event]:
        with self._path.open("rb") as file:
            file.seek(self._offset)
            data = file.read()
        whole = data[: data.rfind(b"\n") + 1]
        self._offset += len(whole)
        return _DECODER.decode_lines(whole)


def only(kind: type[E], events: Iterable[Event]) -> list[E]:
    return [event for event in events if isinstance(event, kind)]


def read_faults(path: Path) -> list[Fault]:
    """Faults that someone else injected, one a line: ``START [END [KIND]]``."""
    faults = []
    for line in path.read_text().splitlines():
        if words := line.partition("#")[0].split():
            until = words[1] if len(words) > 1 else words[0]
            kind = words[2] if len(words) > 2 else "kill"
            faults.append(Fault(float(words[0]), float(until), kind))
    return faults
