"""One epoch of the scheduler: its core, and a driver that keeps to ``protocol.scheduler_io``."""

from collections import Counter
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Final

from tidegraph.core.scheduler.graph import Graph
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim import forgery
from tidegraph.sim.audit_scheduler import audit_scheduler
from tidegraph.sim.driver import Driver
from tidegraph.sim.ledger import Ledger
from tidegraph.sim.moves import CheckedScheduler
from tidegraph.sim.plans import Datum, Job
from tidegraph.sim.timeline import NEVER, Violation, check

if TYPE_CHECKING:
    from tidegraph.sim.client import Client
    from tidegraph.sim.worker import Worker
    from tidegraph.sim.world import World

_MOST_COMPLAINTS: Final = 10


@dataclass
class Uploaded:
    graph: int
    values: dict[int, Datum]


class Hangup:
    """The last thing on a stream: the other end has closed it."""


class Scheduler(Driver):
    kind = "scheduler"
    core: CheckedScheduler
    barrier = (io.FromClient(0, []),)

    def __init__(self, world: "World") -> None:
        super().__init__(world, "scheduler", 0.0)
        self.core = CheckedScheduler(world.conditions.scheduler)
        self.workers: dict[int, Worker] = {}  # every incarnation of this epoch
        self.clients: dict[int, Client] = {}
        self.jobs: dict[int, Job] = {}
        self.ledgers: dict[int, Ledger] = {}  # of those not dismissed
        self.sessions: set[int] = set()  # clients that have not left
        self.spools: set[int] = set()  # graphs not yet forgotten
        self.assigns: list[tuple[int, control.Assign]] = []
        self.last_ticket = 0
        # By holder, since its last release: how often each task has come back for want of it.
        self._complaints: dict[int, Counter[tuple[int, int]]] = {}
        self._accused: set[int] = set()  # holders that some worker has reported unreachable
        self._graphs: dict[int, Graph] = {}  # to see how each one ended, even if nobody is told

    def members(self) -> "list[Worker]":
        return [self.workers[worker] for worker in self.ledgers]

    def losses(self) -> float:
        """The most times that one value can have been lost. Rolling back must end with them."""
        if self.world.copies_spoilt:
            return NEVER
        # A dead worker's copies can be written off before its death is known, on a peer's word.
        unnoticed = [w for w in self._accused if w in self.ledgers and not self.workers[w].alive]
        return len(self.workers) - len(self.ledgers) + len(unnoticed)

    def crash(self) -> None:
        self.end()
        for job in self.jobs.values():
            job.removed = job.closed = True
        for worker in self.workers.values():
            worker.down.send([Hangup()])
        for client in self.clients.values():
            client.down.send([Hangup()])

    def from_worker(self, worker: int, messages: list[Any]) -> None:
        for message in messages:
            if type(message) is Uploaded:
                if message.graph in self.spools:
                    self.jobs[message.graph].uploads.update(message.values)
            elif type(message) is Hangup:
                self.post(io.LinkChanged(worker, False))
            else:
                self.post(io.FromWorker(worker, [message]))

    def from_client(self, client: int, messages: list[Any]) -> None:
        for message in messages:
            if type(message) is io.RecipesSpooled:
                self.post(message)
            elif type(message) is Hangup:
                self.post(io.ClientLeft(client))
            else:
                self.post(io.FromClient(client, [message]))

    def is_stale(self, stimulus: Any) -> bool:
        kind = type(stimulus)
        if kind is io.FromWorker:
            ledger = self.ledgers.get(stimulus.worker)
            return ledger is None or ledger.is_stale(stimulus.messages[0])
        if kind is io.FromClient:
            request = stimulus.messages[0]
            if stimulus.client not in self.sessions:
                return True
            return type(request) not in (jobs.Submit, jobs.Attach) and self._is_over(request.graph)
        if kind in (io.LinkChanged, io.WorkerExited, io.DrainOrdered):
            return stimulus.worker not in self.ledgers
        if kind in (io.RecipesSpooled, io.SpoolFailed, io.CancelRequested):
            return self._is_over(stimulus.graph)
        return kind is io.ClientLeft and stimulus.client not in self.sessions

    def _is_over(self, graph: int) -> bool:
        return graph not in self.spools or self.jobs[graph].removed

    def note(self, stimulus: Any) -> None:
        if type(stimulus) is io.FromWorker:
            report = stimulus.messages[0]
            self.ledgers[stimulus.worker].note_report(report)
            if type(report) is control.Unreachable:
                self._count_complaints(report)
            return
        match stimulus:
            case io.WorkerJoined(peer):
                self.ledgers[peer.worker] = Ledger()
            case io.ClientJoined(client):
                self.sessions.add(client)
            case io.ClientLeft(client):
                self._lose(self.clients[client])
            case io.FromClient(_, [jobs.Submit(graph)]):
                self.spools.add(graph)
                self._graphs[graph] = self.core.graphs[graph]
                sources = self.jobs[graph].plan.sources()
                self.jobs[graph].orphan = any(self.world.jobs[s.name].removed for s in sources)
            case io.FromClient(_, [jobs.Close(graph)]):
                self.jobs[graph].closed = True
            case io.FromClient(_, [jobs.Attach(graph)]):
                job = self.jobs[graph]
                job.sought_early = job.spooled < len(job.starts)
            case io.RecipesSpooled(graph, count):
                self.jobs[graph].spooled = count
            case io.SpoolFailed(graph):
                self.jobs[graph].spool_failed = True
            case io.CancelRequested(graph):
                self.jobs[graph].cancelled = True

    def _count_complaints(self, report: control.Unreachable) -> None:
        """A holder that answers us but serves nobody must lose its copies, and soon."""
        self._accused.update(report.peers)
        for peer in filter(self.core.responsive.__getitem__, report.peers):
            counts = self._complaints.setdefault(peer, Counter())
            counts.update((part.graph, task) for part in report.returned for task in part.tasks)
            patient = max(counts.values()) <= _MOST_COMPLAINTS
            check(patient, "a task is sent again and again to fetch from worker", peer)

    def forge(self) -> io.SchedulerStimulus | None:
        return forgery.for_scheduler(self, self.world.rng)

    def audit(self) -> None:
        audit_scheduler(self.core, self.ledgers, self.wake_at)
        for g in self.core.graphs.values():
            changes = max(g.mismatches.values(), default=0)
            check(
                changes <= self.losses(), "a value changed more often than any was lost:", changes
            )

    def perform(self, instructions: list[io.SchedulerInstruction]) -> None:
        for instruction in instructions:
            if type(instruction) is io.ToWorker:
                self._to_worker(instruction.worker, instruction.messages)
            elif type(instruction) is io.WakeAt:
                self.set_timer(instruction)
            elif type(instruction) is io.ToClient:
                self._to_client(instruction.client, instruction.messages)
            elif type(instruction) is io.Probe:
                self.after(self.world.latency(), self._probe, self.workers[instruction.worker])
            elif type(instruction) is io.Dismiss:
                self._dismiss(self.workers[instruction.worker], instruction.reason)
            elif type(instruction) is io.ForgetGraph:
                check(instruction.graph in self.spools, "forgotten twice:", instruction)
                self.spools.remove(instruction.graph)
            elif type(instruction) is io.Expel:
                self._expel(self.clients[instruction.client], instruction.reason)
        if len(self._graphs) != len(self.core.graphs):
            self._judge_removals()

    def _to_worker(self, worker: int, messages: list[control.SchedulerMessage]) -> None:
        ledger = self.ledgers.get(worker)
        if ledger is None:
            raise Violation(f"a message for worker {worker}, which was dismissed: {messages}")
        for message in messages:
            ledger.note_order(message)
            if type(message) is control.Assign:
                check(message.graph in self.spools, "an assignment from a forgotten graph")
                spooled = self.jobs[message.graph].spooled
                check(max(message.tasks) < spooled, "an assignment without a recipe:", message)
                self.assigns.append((worker, message))
                self._note_loans(message)
            elif type(message) is control.Release:
                self._complaints.pop(worker, None)
            elif type(message) is control.Grant:
                graph, task = self.workers[worker].asked[message.assignment]
                self.jobs[graph].granted.add(task)
                self.world.tempt("grant", self.workers[worker])
            elif type(message) is control.Replicate:
                self.world.tempt("replica", self.workers[message.holders[0]])
            elif type(message) is control.Cancel or type(message) is control.Retract:
                self.last_ticket = message.ticket
                self.world.tempt(type(message).__name__.lower(), self.workers[worker])
        self.workers[worker].down.send(messages)

    def _note_loans(self, message: control.Assign) -> None:
        for source in self.jobs[message.graph].plan.sources():
            lender = self.world.jobs[source.name]
            lender.lent.update(filter(lender.results.__contains__, message.inputs))

    def _to_client(self, client: int, messages: list[jobs.JobMessage]) -> None:
        check(client in self.sessions, "a message for a client that has left:", messages)
        for message in messages:
            if type(message) is jobs.Outputs:
                self._check_announcement(self.jobs[message.graph], message)
        self.clients[client].down.send(messages)

    def _check_announcement(self, job: Job, outputs: jobs.Outputs) -> None:
        for peer in outputs.peers[:1]:
            self.world.tempt("announcement", self.workers[peer.worker])
        names, sizes = (memoryview(c).cast("q") for c in (outputs.assignments, outputs.sizes))
        check(all(name in job.results for name in names), "an output that no run made:", job.plan)
        values = [
            None if size == NONE_SIZE else job.results[name]
            for name, size in zip(names, sizes, strict=True)
        ]
        self.world.oracle.check_run(job, values)

    def _judge_removals(self) -> None:
        gone = [g for g in self._graphs.values() if g.id not in self.core.graphs]
        for g in gone:
            del self._graphs[g.id]
            self.jobs[g.id].removed = True
            self.jobs[g.id].failure = g.failure
        for g in gone:
            job = self.jobs[g.id]
            if g.failure is not None:
                self.world.oracle.check_failure(job, g.failure)
            else:
                expired = job.plan.keep_seconds and all(
                    job.starts[task] for task in job.plan.outputs
                )
                check(job.closed or expired, "a graph was removed unasked:", job.plan)

    def _expel(self, client: "Client", reason: str) -> None:
        guilty = any(job.plan.malformed for job in client.submitted)
        check(guilty, "a correct client was expelled:", client.name, reason)
        self._lose(client)
        client.down.send([Hangup()])

    def _lose(self, client: "Client") -> None:
        self.sessions.discard(client.id)
        for job in client.submitted:
            job.closed |= not job.plan.keep_seconds or job.spooled < len(job.starts)

    def _probe(self, worker: "Worker") -> None:
        if not worker.alive and not worker.up.holds:
            self.post(io.WorkerExited(worker.id))

    def _dismiss(self, worker: "Worker", reason: str) -> None:
        fair = not worker.alive or worker.troubled
        check(fair, "a healthy worker was dismissed:", worker.name, reason)
        check(not reason.startswith("it sent"), "a correct worker was dismissed:", reason)
        del self.ledgers[worker.id]
        self.world.lossy = worker.dismissed = True
        worker.down.send([Hangup()])
