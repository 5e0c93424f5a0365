"""Candidates for stale messages, of every type, to add to those that arise by themselves.

Some are replays and some are made up. A driver injects one only if its own records say that it
is stale, so nothing here has to be careful.

One made up at a random moment is usually stale for several reasons, and any one part of a gate
will drop it. An *echo* is stale for one reason only: it is a true message, delivered just before
the original, with nothing changed but its sender or its assignments.
"""

from random import Random
from typing import Any, Final

from msgspec.structs import replace

from tidegraph.protocol import control, jobs, worker_io
from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.checks.judged import JudgedScheduler
from tidegraph.sim.model.nodes import WorkerNode

_FROM_WORKERS: Final = (
    "Finished Failed Returned MayStart Copied Dropped Unreachable Retracted Stopped Saved "
    "Pong StatusChanged Goodbye LinkChanged WorkerExited DrainOrdered"
)
_FROM_CLIENTS: Final = (
    "Submit Structure Locate Attach Retire Close "
    "ClientLeft RecipesSpooled SpoolFailed CancelRequested"
)
_TO_WORKERS: Final = (
    "Ping PeersGone Assign Release Cancel DropGraph Grant Preempt "
    "Executed ExecutorDied Fetched FetchFailed Spilled Loaded SpillDamaged MemorySampled"
)

_MOST_PADDING: Final = 4

# A join cannot be stale. Nor can Peers, Replicate, Retract or a drain: each states what the
# scheduler wants now, and travels in the same ordered stream as whatever revokes it.
STALE_TYPES: Final = [
    *[f"scheduler: {name}" for name in f"{_FROM_WORKERS} {_FROM_CLIENTS}".split()],
    *[f"worker: {name}" for name in _TO_WORKERS.split()],
]


def for_scheduler(scheduler: JudgedScheduler, rng: Random) -> io.SchedulerStimulus | None:
    if not scheduler.assigns:
        return None
    worker, assign = rng.choice(scheduler.assigns[-rng.choice((4, 64, 4096)) :])
    if rng.random() < 0.3:
        worker = rng.choice(list(scheduler.ledgers) or [worker])  # never its assignment
    graph, index = assign.graph, rng.randrange(len(assign.tasks))
    name = assign.first + index
    if rng.random() < 0.3:
        name = rng.randrange(name)  # the right task and worker, under an older assignment
    row = graph, [assign.tasks[index]], [name]
    ticket = rng.randint(0, scheduler.last_ticket)
    client = rng.choice(list(scheduler.clients))
    about_tasks: list[control.WorkerMessage] = [
        control.Finished(*row, [8], [rng.getrandbits(64)], [1]),
        control.Failed(*row, rng.choice(list(control.Failure)), 1),
        control.Returned(*row),
        control.MayStart(*row),
        control.Copied(*row),
        control.Dropped(*row),
        control.Unreachable(list(scheduler.ledgers), [control.Returned(*row)]),
        control.Retracted(ticket),
        control.Stopped(graph, ticket),
        control.Saved(graph, ticket, True),
    ]
    if rng.random() < 0.5:
        return io.FromWorker(worker, [rng.choice(about_tasks)])
    others: list[io.SchedulerStimulus] = [
        io.FromWorker(worker, [control.Pong(0.0, 1e9, 1, 1)]),
        io.FromWorker(worker, [control.StatusChanged(rng.choice(list(control.Status)))]),
        io.FromWorker(worker, [control.Goodbye()]),
        io.LinkChanged(worker, rng.random() < 0.5),
        io.WorkerExited(worker),
        io.DrainOrdered(worker, 1.0),
        io.FromClient(client, [jobs.Submit(graph + 1, 1, 0, 1)]),
        io.FromClient(client, [jobs.Structure(graph, bytes(4), bytes(2), b"\1", b"")]),
        io.FromClient(client, [jobs.Locate(graph)]),
        io.FromClient(client, [jobs.Attach(graph)]),
        io.FromClient(client, [jobs.Retire(graph)]),
        io.FromClient(client, [jobs.Close(graph)]),
        io.ClientLeft(client),
        io.RecipesSpooled(graph, 1),
        io.SpoolFailed(graph),
        io.CancelRequested(graph),
    ]
    return rng.choice(others)


def echo_report(scheduler: JudgedScheduler, stimulus: Any, rng: Random) -> io.FromWorker | None:
    if type(stimulus) is not io.FromWorker:
        return None
    worker, report = stimulus.worker, stimulus.messages[0]
    if rng.random() < 0.3:
        return io.FromWorker(rng.choice(list(scheduler.workers)), [report])
    match report:
        case control.TaskReport():
            report = _aged(scheduler, report)
        case control.Unreachable(peers, returned):
            report = control.Unreachable(peers, [_aged(scheduler, part) for part in returned])
        case control.Retracted(ticket) | control.Stopped(_, ticket):
            report = replace(report, ticket=ticket - 1)
    return io.FromWorker(worker, [report])


def _aged(scheduler: JudgedScheduler, report: Any) -> Any:
    """The same report, about each task's previous assignment, or else about one that never was."""
    assignments = scheduler.witness.histories[report.graph].assignments
    names = [
        max([0, *filter(name.__gt__, assignments[task])])
        for task, name in zip(report.tasks, report.assignments, strict=True)
    ]
    return replace(report, assignments=names)


def pad_report(scheduler: JudgedScheduler, stimulus: Any, rng: Random) -> Any:
    """Mix stale rows into a current report. They are about tasks that are now somebody's."""
    report = stimulus.messages[0] if type(stimulus) is io.FromWorker else None
    if isinstance(report, control.TaskReport):
        report = _padded(scheduler, stimulus.worker, report, rng)
    elif isinstance(report, control.Unreachable):
        parts = [_padded(scheduler, stimulus.worker, part, rng) for part in report.returned]
        report = control.Unreachable(report.peers, parts)
    else:
        return stimulus
    return io.FromWorker(stimulus.worker, [report])


def _padded(scheduler: JudgedScheduler, worker: int, report: Any, rng: Random) -> Any:
    ledger = scheduler.ledgers[rng.choice((worker, rng.choice(list(scheduler.ledgers))))]
    names = [name for name, graph in (ledger.runs | ledger.values).items() if graph == report.graph]
    tasks = {scheduler.witness.runs[name][1] for name in names[-_MOST_PADDING:]}
    columns = {
        field: list(column)
        for field in report.__struct_fields__
        if isinstance(column := getattr(report, field), list)
    }
    for task in sorted(tasks.difference(report.tasks)):
        row = rng.randint(0, len(columns["tasks"]))
        for field, column in columns.items():
            column.insert(row, {"tasks": task, "assignments": 0}.get(field, column[0]))
    return replace(report, **columns)


def echo_news(stimulus: Any) -> worker_io.WorkerStimulus | None:
    """The same news from the executor before, or about the operation or grant before."""
    match stimulus:
        case worker_io.Executed() | worker_io.ExecutorDied():
            return replace(stimulus, generation=stimulus.generation - 1)
        case worker_io.Fetched() | worker_io.FetchFailed():
            return replace(stimulus, fetch=stimulus.fetch - 1)
        case worker_io.Spilled():
            return replace(stimulus, spill=stimulus.spill - 1)
        case worker_io.Loaded():
            return replace(stimulus, load=stimulus.load - 1)
        case worker_io.FromScheduler([control.Grant(name)]):
            return worker_io.FromScheduler([control.Grant(name - 1)])
    return None


def for_worker(worker: WorkerNode, rng: Random) -> worker_io.WorkerStimulus | None:
    if not worker.assigns:
        return None
    assign = rng.choice(worker.assigns[-rng.choice((4, 64, 4096)) :])
    name = assign.first + rng.randrange(len(assign.tasks))
    executor = rng.choice(worker.executors)
    old = worker.generations_seen[executor.slot] - 1
    operation = rng.randint(0, worker.last_operation)
    orders: list[control.SchedulerMessage] = [
        control.Ping(0.0, worker.lease_until - 2 * worker.lease),
        control.PeersGone(sorted(worker.peers_gone)),
        assign,
        control.Release(assign.graph, [name]),
        control.Cancel(assign.graph, 0, [name]),
        control.DropGraph(assign.graph),
        control.Grant(name),
        control.Preempt(name),
    ]
    news: list[Any] = [
        *[worker_io.FromScheduler([order]) for order in orders],
        worker_io.Executed(executor.slot, old, [name], [8], [1], [1], []),
        worker_io.ExecutorDied(executor.slot, old, name, -9),
        worker_io.Fetched(operation, [name]),
        worker_io.FetchFailed(operation, True),
        worker_io.Spilled(operation, rng.random() < 0.5),
        worker_io.Loaded(operation, [name]),
        worker_io.SpillDamaged([name]),
        worker_io.MemorySampled(
            worker.overhead,
            [worker.memory_limit for _ in worker.executors],
            [generation - 1 for generation in worker.generations_seen],
        ),
    ]
    stimulus: worker_io.WorkerStimulus = rng.choice(news)
    return stimulus
