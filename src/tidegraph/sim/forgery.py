"""Candidates for stale messages, of every type, to add to those that arise by themselves.

Some are replays and some are made up. A driver injects one only if its own records say that it
is stale, so nothing here has to be careful.
"""

from random import Random
from typing import TYPE_CHECKING, Any, Final

from tidegraph.protocol import control, jobs, worker_io
from tidegraph.protocol import scheduler_io as io

if TYPE_CHECKING:
    from tidegraph.sim.scheduler import Scheduler
    from tidegraph.sim.worker import Worker

_FROM_WORKERS: Final = (
    "Finished Failed Returned MayStart Copied Dropped Unreachable Retracted Stopped "
    "Pong StatusChanged Goodbye LinkChanged WorkerExited DrainOrdered"
)
_FROM_CLIENTS: Final = (
    "Submit Structure Locate Attach Close ClientLeft RecipesSpooled SpoolFailed CancelRequested"
)
_TO_WORKERS: Final = (
    "Ping PeersGone Assign Release Cancel DropGraph Grant "
    "Executed ExecutorDied Fetched FetchFailed Spilled Loaded SpillDamaged MemorySampled"
)

# A join cannot be stale. Nor can Peers, Replicate, Retract or a drain: each states what the
# scheduler wants now, and travels in the same ordered stream as whatever revokes it.
STALE_TYPES: Final = [
    *[f"scheduler: {name}" for name in f"{_FROM_WORKERS} {_FROM_CLIENTS}".split()],
    *[f"worker: {name}" for name in _TO_WORKERS.split()],
]


def for_scheduler(scheduler: "Scheduler", rng: Random) -> io.SchedulerStimulus | None:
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
        io.FromClient(client, [jobs.Close(graph)]),
        io.ClientLeft(client),
        io.RecipesSpooled(graph, 1),
        io.SpoolFailed(graph),
        io.CancelRequested(graph),
    ]
    return rng.choice(others)


def for_worker(worker: "Worker", rng: Random) -> worker_io.WorkerStimulus | None:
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
