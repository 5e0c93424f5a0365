"""Each process as an immutable value: a production core, pickled, and what its driver has.

Equal values are one object, so they compare by identity, and each distinct step of a core is run
only once, however many states of the whole system it occurs in.

Two cores are equal if their pickles are, once the fields below that no decision in these models
depends on are cleared. Assignment numbers, tickets and times are kept exactly.
"""

import pickle
from dataclasses import dataclass
from functools import cache
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.model.parties import Share
from tidegraph.core.scheduler.tuning import TICKS_PER_LEASE
from tidegraph.core.worker import WorkerCore
from tidegraph.protocol import control, worker_io
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.jobs import Failing
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.model.plans import Plan
from tidegraph.sim.model.timeline import NEVER, check

MEMORY_LIMIT: Final = 1 << 34
_TASK_MICROS: Final = 10_000


@dataclass(frozen=True, eq=False)
class Frame:
    """What one step is given: stimuli, or messages of a stream."""

    items: tuple[Any, ...]


def frame(*items: Any) -> Frame:
    return _frame(pickle.dumps(items))


@cache
def _frame(pickled: bytes) -> Frame:
    return Frame(pickle.loads(pickled))


class Value(NamedTuple):
    """A result, which is just the record of how it was made."""

    task: int
    draw: int  # 0 unless the task is random
    inputs: "tuple[Value, ...]"  # those that are not None


# The scheduler.


@dataclass(frozen=True, eq=False)
class Scheduler:
    core: bytes
    workers: frozenset[int]
    lapsed: frozenset[int]  # the next tick dismisses these
    has_graphs: bool
    wake_at: float


class SchedulerStep(NamedTuple):
    scheduler: Scheduler
    syncs: bool
    to_workers: tuple[tuple[int, Frame], ...]  # a ``Ping`` has a frame of its own
    to_client: tuple[Frame, ...]
    assigned: tuple[range, ...]
    grants: bool
    dismissed: tuple[int, ...]


_scheduler = cache(Scheduler)


def new_scheduler(settings: io.SchedulerSettings) -> Scheduler:
    return _freeze_scheduler(SchedulerCore(settings))


def _freeze_scheduler(s: SchedulerCore) -> Scheduler:
    s.now, s.budget, s.finished, s.pool.sized_at, s.pool.finished = 0.0, 0, 0, 0.0, 0
    s.counters.clear()
    s.deaths.clear()
    s.roster, s.pool.roster = int(s.roster != s.pool.roster), 0
    s.pool.share, s.pool.relief = Share(), 0  # there is one user, with one graph
    for user in s.users.values():
        user.share, user.progress_at, user.busy_micros = Share(), 0.0, 0
    for w in s.workers.values():
        w.finished, w.memory, w.running = 0, 0, []
    for g in s.graphs.values():
        g.share, g.copies.moves, tally = Share(), 0, g.tally
        tally.busy_micros = tally.work = tally.unbilled = tally.losses = 0
        tally.recomputed = tally.recomputed_micros = 0
    lapsed = frozenset(w.id for w in s.workers.values() if w.silent_ticks > TICKS_PER_LEASE)
    return _scheduler(pickle.dumps(s), frozenset(s.workers), lapsed, bool(s.graphs), s.wake_at)


@cache
def step_scheduler(scheduler: Scheduler, now: float, given: Frame, sender: int) -> SchedulerStep:
    """``given`` is messages from the worker ``sender``, or stimuli if that is 0."""
    core: SchedulerCore = pickle.loads(scheduler.core)
    instructions = core.step(
        now, [io.FromWorker(sender, [*given.items])] if sender else given.items
    )
    to_client: list[Frame] = []
    to_workers, sent = [], []
    for instruction in instructions:
        if isinstance(instruction, io.ToWorker):
            pings = [x for x in instruction.messages if isinstance(x, control.Ping)]
            others = [x for x in instruction.messages if not isinstance(x, control.Ping)]
            to_workers += [(instruction.worker, frame(*x)) for x in (pings[-1:], others) if x]
            sent += others
        elif isinstance(instruction, io.ToClient):
            to_client += [frame(x) for x in instruction.messages if type(x) is not Failing]
        check(not isinstance(instruction, io.Expel), "the client was expelled:", instruction)
    orders = sorted((x.first, len(x.tasks)) for x in sent if isinstance(x, control.Assign))
    return SchedulerStep(
        _freeze_scheduler(core),
        any(isinstance(x, io.Sync) for x in instructions),
        tuple(to_workers),
        tuple(to_client),
        tuple(range(first, first + count) for first, count in orders),
        any(isinstance(x, control.Grant) for x in sent),
        tuple(x.worker for x in instructions if isinstance(x, io.Dismiss)),
    )


# A worker.


class Run(NamedTuple):
    task: int
    name: int
    inputs: tuple[int, ...]  # those that are not None


class Fetch(NamedTuple):
    name: int
    peer: int
    values: tuple[int, ...]


@dataclass(frozen=True, eq=False)
class Worker:
    plan: Plan
    core: bytes
    store: tuple[tuple[int, Value], ...]
    batch: tuple[Run, ...]  # in its executor, where the first is in progress
    handed: tuple[tuple[int, Value], ...]  # what the executor has for that, deleted or not
    generation: int
    killed: bool  # its executor has been told to die
    fetches: tuple[Fetch, ...]
    lease_until: float
    wake_at: float
    has_runs: bool


class WorkerStep(NamedTuple):
    worker: Worker
    reports: tuple[Frame, ...]
    started: tuple[int, ...]  # tasks
    made: Value | None


_worker = cache(Worker)


def new_worker(plan: Plan, number: int) -> Worker:
    core = WorkerCore(worker_io.WorkerSettings(number, 1, MEMORY_LIMIT, durable=True))
    return _worker(plan, pickle.dumps(core), (), (), (), 0, False, (), -NEVER, NEVER, False)


class _Driver:
    """A worker, thawed for one step."""

    def __init__(self, worker: Worker, now: float) -> None:
        self.plan, self.now = worker.plan, now
        self.core: WorkerCore = pickle.loads(worker.core)
        self.store = dict(worker.store)
        self.arrived: dict[int, Value] = {}
        self.batch, self.handed = worker.batch, dict(worker.handed)
        self.generation, self.killed = worker.generation, worker.killed
        self.fetches = {fetch.name: fetch for fetch in worker.fetches}
        self.reports: list[Frame] = []
        self.started: list[int] = []

    def step(self, *stimuli: worker_io.WorkerStimulus, made: Value | None = None) -> WorkerStep:
        for instruction in self.core.step(self.now, stimuli):
            self._carry_out(instruction)
        return WorkerStep(self.freeze(), tuple(self.reports), tuple(self.started), made)

    def freeze(self) -> Worker:
        core = self.core
        core.counters.clear()
        core.now = core.slots[0].since = 0.0
        if not core.transfers:
            core.last_operation = 0
        return _worker(
            self.plan,
            pickle.dumps(core),
            tuple(sorted(self.store.items())),
            self.batch,
            tuple(sorted(self.handed.items())) if self.batch else (),
            self.generation,
            self.killed,
            tuple(self.fetches.values()),
            core.lease_until,
            core.wake_at,
            bool(core.runs),
        )

    def _carry_out(self, order: worker_io.WorkerInstruction) -> None:
        match order:
            case worker_io.Execute():
                check(not self.batch, "a batch for a busy executor")
                inputs = [tuple(filter(None, names)) for names in order.inputs]
                self.batch = tuple(map(Run, order.tasks, order.assignments, inputs))
                wanted = {x for names in inputs for x in names}.difference(order.assignments)
                check(wanted <= self.store.keys(), "an input is not in the store:", order)
                self.handed = {name: self.store[name] for name in wanted}
                self.started.append(order.tasks[0])
            case worker_io.KillExecutor():
                self.killed = True
            case worker_io.Fetch():
                self.fetches[order.fetch] = Fetch(order.fetch, order.peer.worker, (*order.values,))
            case worker_io.Keep():
                del self.fetches[order.fetch]
                self.store.update((name, self.arrived[name]) for name in order.values)
            case worker_io.Delete():
                self.store = {k: v for k, v in self.store.items() if k not in order.assignments}
            case worker_io.Report():  # holding one back is just one way for it to be slow
                self.reports += [frame(*order.messages)] if order.messages else []
            case _:
                check(isinstance(order, worker_io.ExtendLease | io.WakeAt), "not modelled:", order)


@cache
def hear(worker: Worker, now: float, messages: Frame) -> WorkerStep:
    """With no messages, this is its timer."""
    return _Driver(worker, now).step(worker_io.FromScheduler([*messages.items]))


@cache
def rejoin(worker: Worker, now: float) -> WorkerStep:
    return _Driver(worker, now).step(worker_io.Rejoined())


@cache
def without_recent_reports(worker: Worker, now: float) -> Worker:
    """Once no crash is to come they cannot matter, and would only keep equal states apart."""
    driver = _Driver(worker, now)
    core = driver.core
    core.settings = replace(core.settings, durable=False)
    core.recent.clear()
    core.heard, core.settled = [], -NEVER
    return driver.freeze()


@cache
def finish_run(worker: Worker, now: float, draw: int) -> WorkerStep:
    driver = _Driver(worker, now)
    run, rest = driver.batch[0], driver.batch[1:]
    value = Value(run.task, draw, tuple(driver.handed[x] for x in run.inputs))
    driver.handed[run.name], size = value, worker.plan.sizes[run.task]
    if size != NONE_SIZE:
        driver.store[run.name] = value
    fingerprint = hash(value if size != NONE_SIZE else ()) % (1 << 63) | 1
    driver.batch = rest if now < worker.lease_until else ()
    driver.started += [run.task for run in driver.batch[:1]]
    skipped = [] if driver.batch else [run.name for run in rest]
    news = [run.name], [size], [fingerprint], [_TASK_MICROS], skipped
    return driver.step(worker_io.Executed(0, driver.generation, *news), made=value)


@cache
def lose_executor(worker: Worker, now: float) -> WorkerStep:
    driver = _Driver(worker, now)
    culprit = driver.batch[0].name if driver.batch else 0
    driver.batch, driver.generation, driver.killed = (), worker.generation + 1, False
    return driver.step(worker_io.ExecutorDied(0, worker.generation, culprit, -9))


@cache
def finish_fetch(
    worker: Worker, now: float, fetch: int, found: tuple[tuple[int, Value], ...] | None
) -> WorkerStep:
    """``found`` is None if the peer does not answer."""
    driver = _Driver(worker, now)
    if found is None:
        return driver.step(worker_io.FetchFailed(fetch, timed_out=True))
    driver.arrived = dict(found)
    return driver.step(worker_io.Fetched(fetch, list(driver.arrived)))


def clear_caches() -> None:
    for cached in (_frame, _scheduler, step_scheduler, _worker, hear, rejoin, finish_run):
        cached.cache_clear()
    for cached in (without_recent_reports, lose_executor, finish_fetch):
        cached.cache_clear()
