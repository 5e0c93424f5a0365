"""Answers to read-only questions about a cluster. Building one never scans the tasks."""

import msgspec


class GraphView(msgspec.Struct, tag=True):
    graph: int
    user: str
    state: str  # queued, arriving, running, rolling back, done or failed
    tasks: int
    done: int = 0  # tasks that have a result, or had one and need not run again
    assigned: int = 0
    ready: int = 0
    recomputed: int = 0
    held_bytes: int = 0
    busy_seconds: float = 0.0
    recomputed_seconds: float = 0.0
    age: float = 0.0
    priority: int = 0
    persisted: bool = False
    detached: bool = False


class WorkerView(msgspec.Struct):
    worker: int
    address: str
    host: str
    state: str  # active, late, paused, full, draining or silent
    slots: int
    assigned: int
    finished: int
    memory: int
    memory_limit: int
    spilled: int


class DeathView(msgspec.Struct):
    worker: int
    address: str
    reason: str
    time: float  # on the scheduler's clock, like ``ClusterView.now``
    lost_values: int = 0
    lost_runs: int = 0


class UserView(msgspec.Struct):
    user: str
    weight: float
    graphs: int
    busy_seconds: float


class ClusterView(msgspec.Struct):
    now: float
    workers: list[WorkerView]
    graphs: list[GraphView]
    users: list[UserView]
    deaths: list[DeathView]  # the most recent
    counters: dict[str, int]


class TaskView(msgspec.Struct, tag=True):
    graph: int
    task: int
    state: str
    reason: str  # a sentence on what it waits for, or where it is
    assignment: int
    workers: list[int]  # running it, or holding its value
    size: int
    waiting_for: list[int]  # a few of the inputs that do not exist yet
