"""Answers to read-only questions about a cluster. Building one never scans the tasks."""

from collections.abc import Iterable
from typing import Final

import msgspec

from tidegraph.protocol.control import Peer, Slice
from tidegraph.protocol.job_ids import format_job_id

_MOST_NAMED: Final = 5


class GraphView(msgspec.Struct, tag=True):
    graph: int
    user: str
    state: (
        str  # queued, arriving, running, rolling back, failing, stopping, done, cancelled or failed
    )
    tasks: int
    done: int = 0  # tasks that have a result, or had one and need not run again
    assigned: int = 0
    ready: int = 0
    recomputed: int = 0
    held_bytes: int = 0
    busy_seconds: float = 0.0  # slot time so far, with that of the tasks now running
    recomputed_seconds: float = 0.0
    age: float = 0.0
    priority: int = 0
    persisted: bool = False
    detached: bool = False
    exposed_seconds: float = 0.0  # slot time since its last safe cut, which a loss could undo
    cuts_too_costly: bool = False  # so that time will keep growing
    announced: bool = False  # an output lost since then is made again only when a client asks
    unmet_needs: list[dict[str, float]] = []  # resources that ready tasks wait for, and nobody has
    saved: bool = False  # a detached job's results are on disk
    unsaved: str = ""  # why a finished detached job's results could not be put on disk
    failed_tasks: int = 0
    retry_seconds: float = 0.0  # for which it can still be retried, if it has failed
    holds_irreplaceable: bool = False  # on workers: see ``safety.keeping``
    calls_under_way: list[int] | None = None  # since a ``Pause``: the assigned ones of those
    needy: list[tuple[dict[str, float], int]] = []  # of the ready and assigned, by their resources
    # The scheduler's driver fills these in.
    name: str = ""
    fraction: float | None = None  # of its slot time, once that can be estimated
    seconds_left: float | None = None
    lacking: list[str] = []  # as in ``DriverView``, if its tasks may have no other workers
    unmeasured: int = 0  # as in ``JobReport``


class StopView(msgspec.Struct):
    """A graph's cancelled runs on one worker, which may be going on."""

    graph: int
    worker: int = 0  # until it is known where they are
    address: str = ""
    tasks: list[int] = []  # if those are known
    operations: list[str] = []  # of the first few, which the scheduler's driver fills in


class Stops(msgspec.Struct, tag=True):
    going_on: list[StopView]
    wanted: list[int]  # of the graphs that were asked about, those that still have work to do
    unheard: list[int]  # of the workers, those that were given up without being seen to end


def describe_stops(origin: int, stops: Iterable[StopView]) -> str:
    parts = []
    for stop in stops:
        names = ", ".join(dict.fromkeys(stop.operations)) or "a task"
        place = f" on {stop.address}" if stop.address else ""
        parts.append(f"{names} of job {format_job_id(origin, stop.graph)}{place}")
    more = f", and {len(parts) - _MOST_NAMED} more" if len(parts) > _MOST_NAMED else ""
    return "; ".join(parts[:_MOST_NAMED]) + more


class Capacity(msgspec.Struct, tag=True, frozen=True):
    """What a client compiles a graph for. Either figure is 0 if it is not known."""

    slots: int = 0
    slot_memory: int = 0  # the bytes for each slot, on the worker that has least


class WorkerView(msgspec.Struct):
    worker: int
    address: str
    host: str
    state: str  # active, late, isolated, slow, unsteady, blind, paused, full, draining or silent
    slots: int
    assigned: int
    finished: int
    memory: int
    memory_limit: int
    spilled: int
    resources: dict[str, float] = {}


class DeathView(msgspec.Struct):
    worker: int
    address: str
    reason: str
    time: float  # on the scheduler's clock, like ``ClusterView.now``
    drained: bool = False
    lost_values: int = 0
    lost_runs: int = 0


class UserView(msgspec.Struct):
    user: str
    weight: float
    graphs: int
    busy_seconds: float
    running: int = 0  # slots
    held_bytes: int = 0
    slot_cap: int = 0  # 0 for none
    memory_cap: int = 0


class RunView(msgspec.Struct):
    """A task that a worker was executing when it last answered a ping."""

    graph: int
    task: int
    user: str
    worker: int
    seconds: float


class DatasetView(msgspec.Struct):
    name: str
    user: str
    readers: list[str]
    graph: int  # the detached job that stands for it
    size: int  # of its persisted chunks
    is_lost: bool
    is_whole: bool = True  # or else some chunks could not be made again

    @property
    def users(self) -> list[str]:
        return [self.user, *self.readers]


class ClusterView(msgspec.Struct):
    now: float
    workers: list[WorkerView]
    graphs: list[GraphView]
    users: list[UserView]
    deaths: list[DeathView]  # the most recent
    counters: dict[str, int]
    dormant_graphs: int = 0  # not among ``graphs``: only their recipes are kept, for later ones
    running: list[RunView] = []  # the oldest first
    datasets: list[DatasetView] = []
    failed: list[GraphView] = []  # not among ``graphs``: they are kept only for a retry


class InputView(msgspec.Struct):
    """Where a client can get one of a task's inputs. With no places and no value, it is gone."""

    graph: int
    task: int
    is_none: bool = False
    assignment: int = 0
    size: int = 0
    holders: list[Peer] = []
    bundles: list[tuple[Peer, Slice]] = []  # instead, if it is a barrier


class TaskView(msgspec.Struct, tag=True):
    graph: int
    task: int
    state: str
    reason: str  # a sentence on what it waits for, or where it is
    assignment: int
    workers: list[int]  # running it, or holding its value
    size: int
    waiting_for: list[int]  # a few of the inputs that do not exist yet
