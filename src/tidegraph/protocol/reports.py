"""What people are told about a job, while it runs and afterwards. Times are in seconds."""

from typing import NamedTuple

import msgspec


class JobSummary(msgspec.Struct):
    """A row of the history."""

    job: str
    name: str
    user: str
    state: str  # as in ``GraphView``, or else cancelled, or lost with its scheduler
    started: float  # Unix time
    seconds: float
    tasks: int
    slot_seconds: float
    limit: str = ""  # the cause that it is put down to, if it lasted long enough to tell


class OperationView(msgspec.Struct):
    """One kind of task. Times are estimated from a sample, unless there are few tasks."""

    name: str
    tasks: int
    done: int
    seconds: float  # of slot time
    each: float  # 0 until one has run
    waited: float  # slot time spent idle, while its inputs came from a peer or from disk
    moved: int  # bytes fetched for it from other workers
    spilled: int  # bytes of its results that were written to disk
    held: int  # bytes of its results that exist now
    most_held: int


class Span(NamedTuple):
    """A sampled run, drawn as long as all the runs that it stands for."""

    start: float  # since the job began
    seconds: float
    operation: int


class WorkerStream(msgspec.Struct):
    worker: int
    slots: int
    spans: list[Span]


class MemoryChart(msgspec.Struct):
    """Workers' memory as percentages of their limits, whoever was using it. -1 is for absence."""

    times: list[float] = []
    fullest: dict[int, list[int]] = {}  # by worker
    median: list[int] = []  # of all workers
    spilled: list[int] = []  # bytes on all their disks
    workers: int = 0


class LongRun(msgspec.Struct):
    key: str
    task: int
    operation: int
    worker: int
    seconds: float
    running: bool


class LogLine(msgspec.Struct):
    time: float  # since the job began
    worker: int
    key: str  # of the task, if it is about one
    stream: str  # as in ``Printed``
    text: str


class Profile(msgspec.Struct):
    stacks: dict[str, int] = {}  # samples, by frames joined with semicolons, outermost first
    awaited: int = 0  # workers that have yet to answer
    error: str = ""


class JobReport(msgspec.Struct, tag=True):
    summary: JobSummary
    owner: str  # the ``Principal.id`` that submitted it, and may read what its tasks wrote
    verdict: str = ""  # a sentence or two on what limited it
    causes: dict[str, float] = {}  # how its time divides
    fraction: float = 0.0  # of its slot time, and not of its tasks
    seconds_left: float | None = None
    unmeasured: int = 0  # operations that are not timed yet, and so not in ``seconds_left``
    operations: list[OperationView] = []
    stream: list[WorkerStream] = []  # for some of its workers
    memory: MemoryChart = msgspec.field(default_factory=MemoryChart)
    longest: list[LongRun] = []
    log: list[LogLine] = []  # the latest
    profile: Profile | None = None


class Usage(msgspec.Struct):
    day: str  # by the scheduler's clock and time zone
    user: str
    jobs: int  # that ended on that day
    tasks: int  # of those
    slot_seconds: float


class History(msgspec.Struct, tag=True, omit_defaults=True):
    jobs: list[JobSummary]  # the newest first
    usage: list[Usage]  # likewise
    warning: str = ""  # if some may be missing


class Explanation(msgspec.Struct, tag=True):
    """A task's story, from the event logs."""

    title: str
    events: list[tuple[float, str, str]]  # Unix time, where, and what
    notes: list[str]
