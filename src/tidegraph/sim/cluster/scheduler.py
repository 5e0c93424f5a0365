"""One epoch of the scheduler: its core, and a driver that keeps to ``protocol.scheduler_io``."""

from collections import Counter
from typing import Any, Final

from msgspec.structs import replace

from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.plan import Cut
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import NONE_SIZE, split_graph_id
from tidegraph.sim.checks.audit_scheduler import audit_scheduler
from tidegraph.sim.checks.audit_views import audit_views
from tidegraph.sim.checks.deadlines import ROUNDS_PER_LEASE, Deadlines, scheduler_duties
from tidegraph.sim.checks.failures import (
    check_drops,
    check_failure,
    check_lack_of_room,
    check_salvage,
    check_suspension,
    many_lack_a_mount,
)
from tidegraph.sim.checks.judged import JudgedScheduler
from tidegraph.sim.checks.oracle import Oracle
from tidegraph.sim.checks.shares import Shares
from tidegraph.sim.checks.witness import Witness
from tidegraph.sim.cluster import forgery
from tidegraph.sim.cluster.disk import Synced
from tidegraph.sim.model.environment import Environment
from tidegraph.sim.model.ledger import Ledger
from tidegraph.sim.model.nodes import ClientNode, Hangup, Uploaded, WorkerNode
from tidegraph.sim.model.plans import Job
from tidegraph.sim.model.timeline import NEVER, Violation, check

_MOST_COMPLAINTS: Final = 10
_MOST_SPINS: Final = 3000
_ROUNDING: Final = 1e-6
_DURABLE: Final = (io.Sync, io.ForgetGraph, io.DeletePacks)  # a driver syncs before these


class Scheduler(JudgedScheduler):
    barrier = (io.FromClient(0, []),)

    def __init__(self, world: Environment, oracle: Oracle) -> None:
        super().__init__(world)
        self._oracle = oracle
        self._spins = 0  # steps in a row that have asked for another at once
        self.witness = Witness(self, oracle)
        self._deadlines = Deadlines(world.conditions.scheduler.lease / ROUNDS_PER_LEASE)
        self.shares = Shares() if world.conditions.contended else None
        # By holder, since its last release: how often each task has come back for want of it.
        self._complaints: dict[int, Counter[tuple[int, int]]] = {}
        self._graphs: dict[int, Graph] = {}  # to see how each one ended, even if nobody is told
        self._cuts: dict[int, tuple[Cut, int]] = {}  # each graph's newest, and its last safe one
        self._synced: Synced | None = None  # if its disk is behind
        self._syncing = True
        self._tickets: set[int] = set()  # and packs, which share their counter

    def stop_syncing(self) -> None:
        """From its next step until a ``restart``, it syncs only when it must."""
        self._syncing = False

    def restart(self) -> None:
        """Lose the process and whatever it had not synced. The new one steps when it is thawed."""
        unheard = [x for x in self._inbox if type(x) is not io.Restarted]
        if (synced := self._synced) is not None and synced.steps_since:
            self.world.tally["restarts that lost steps"] += 1
            self.lost_suffixes += 1
            synced.restore()
            unheard[:0] = synced.from_outside
        self._synced, self._syncing, self._twin = None, True, None
        self._graphs, self.shares, self._complaints = dict(self.core.graphs), None, {}
        self._inbox = []
        self.restarts += 1
        self.post(io.Restarted(self.core.settings))
        for stimulus in unheard:
            if type(stimulus) is not io.FromWorker or stimulus.worker not in self.ledgers:
                self.post(stimulus)
        self.wake_at = NEVER
        self.freeze()
        for worker in self.workers.values():
            if worker.id in self.ledgers or worker.dismissed:
                worker.lose_scheduler()
        for client in self.clients.values():
            client.lose_scheduler()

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
                if message is self.workers[worker].nonsense:
                    # Have earlier reports applied first, or the dismissal might void them.
                    self.post(io.ClientLeft(0))
                self.post(io.FromWorker(worker, [message]))

    def from_client(self, client: int, messages: list[Any]) -> None:
        for message in messages:
            if type(message) in (io.RecipesSpooled, io.ClientRejoined):
                self.post(message)
            elif type(message) is Hangup:
                self.post(io.ClientLeft(client))
            else:
                self.post(io.FromClient(client, [message]))

    def is_stale(self, stimulus: Any) -> bool:
        kind = type(stimulus)
        if kind is io.FromWorker:
            ledger = self.ledgers.get(stimulus.worker)
            if ledger is None or self._is_garbled(stimulus):
                return ledger is None
            introduces = type(stimulus.messages[0]) is control.Inventory
            if introduces or stimulus.worker in self.witness.returning:
                return introduces != (stimulus.worker in self.witness.returning)
            return ledger.is_stale(stimulus.messages[0])
        if kind is io.FromClient:
            request = stimulus.messages[0]
            if stimulus.client not in self.sessions or self._trespasses(stimulus.client, request):
                return True
            if type(request) is jobs.Close:  # the spool of a failure that is kept awaits this
                return request.graph not in self.spools
            return type(request) not in (jobs.Submit, jobs.Attach) and self._is_over(request.graph)
        if kind in (io.LinkChanged, io.WorkerExited, io.DrainOrdered):
            return stimulus.worker not in self.ledgers
        if kind is io.Shelved or kind is io.ShelfDamaged:
            if self._is_over(stimulus.graph):
                return True
            history = self.witness.histories[stimulus.graph]
            current = history.shelving if kind is io.Shelved else history.shelf
            return bool(stimulus.ticket != current)
        if kind in (io.RecipesSpooled, io.SpoolFailed, io.CancelRequested, io.KillRequested):
            return self._is_over(stimulus.graph)
        return kind in (io.ClientLeft, io.ClientRejoined) and stimulus.client not in self.sessions

    def _is_garbled(self, stimulus: Any) -> bool:
        """Nonsense may get its sender dismissed, but must not be believed, so no record has it."""
        return (
            type(stimulus) is io.FromWorker
            and stimulus.messages[0] is self.workers[stimulus.worker].nonsense
        )

    def _trespasses(self, client: int, request: jobs.ClientMessage) -> bool:
        """A request about another user's graph must change as little as a stale one."""
        owner = self.clients[split_graph_id(request.graph)[0]]
        return type(request) is not jobs.Submit and owner.user != self.clients[client].user

    def owed(self, stimulus: Any) -> tuple[str, ...]:
        refused = type(stimulus) is io.FromClient and type(stimulus.messages[0]) is jobs.Attach
        return ("to_clients",) if refused and stimulus.client in self.sessions else ()

    def _is_over(self, graph: int) -> bool:
        return graph not in self.spools or self.jobs[graph].removed

    def note(self, stimulus: Any) -> None:
        if self._is_garbled(stimulus):
            return
        if type(stimulus) is io.FromWorker:
            report = stimulus.messages[0]
            self.witness.note_report(stimulus.worker, report)
            self.ledgers[stimulus.worker].note_report(report)
            if type(report) is control.Unreachable:
                self._count_complaints(stimulus.worker, report)
            return
        if self._synced is not None:
            self._synced.from_outside.append(stimulus)
        match stimulus:
            case io.Restarted():
                self.witness.note_restart()
            case io.WorkerJoined(peer, sent=sent):
                self.ledgers[peer.worker] = Ledger()
                self.witness.heard[peer.worker], self.witness.irrevocable = sent, "a join"
            case io.LinkChanged(worker, True):
                self.witness.unlinked.discard(worker)
            case io.LinkChanged(worker, False):
                self.witness.unlinked.add(worker)
            case io.DrainOrdered(worker) if not self.core.workers[worker].needed:
                self.witness.note_status(worker, control.Status.DRAINING)
            case io.ClientJoined(client):
                self.sessions.add(client)
            case io.ClientRejoined(client):
                self.witness.note_client_heard_of(client)
            case io.ClientLeft(client):
                self._lose(self.clients[client])
            case io.FromClient(client, [jobs.Submit(graph)]):
                self.spools.add(graph)
                self.storage.graphs[graph] = {}
                self.witness.note_submission(self.jobs[graph])
                if self.shares is not None:
                    sender = self.clients[client]
                    self.shares.note_submission(self.jobs[graph], sender.user, sender.weight)
                self._graphs[graph] = self.core.graphs[graph]
                plan = self.jobs[graph].plan
                sources = [*plan.sources(), *filter(None, [plan.lender])]
                self.jobs[graph].orphan = any(self.world.jobs[s.name].removed for s in sources)
            case io.FromClient(_, [jobs.Close(graph)]):
                self.jobs[graph].closed = True
            case io.FromClient(_, [jobs.Start(graph)]):
                self.jobs[graph].tentative = False
            case io.Bequeathed(_, pack, names):
                self.witness.note_bequest(pack, names)
            case io.Shelved() | io.ShelfDamaged():
                self.witness.note_shelf(stimulus)
            case io.FromClient(_, [jobs.Retire(graph)]):
                self.jobs[graph].retired = True
            case io.FromClient(client, [jobs.Retry(graph, number)]) if not self.jobs[graph].closed:
                job, g = self.jobs[graph], self.core.graphs[graph]
                if job.is_suspended and number == len(job.suspensions) and g.client == client:
                    self.witness.note_retry(job)
            case io.FromClient(_, [jobs.Attach(graph)]):
                job = self.jobs[graph]
                job.sought_early = job.spooled < len(job.starts)
            case io.RecipesSpooled(graph, count):
                job = self.jobs[graph]
                job.spooled = count
                if count == len(job.starts):
                    job.arrived_at = self.timeline.now
            case io.SpoolFailed(graph):
                self.jobs[graph].spool_failed = True
            case io.CancelRequested(graph):
                self.jobs[graph].cancelled = True
            case io.KillRequested(graph):
                self.jobs[graph].forced = True

    def _count_complaints(self, reader: int, report: control.Unreachable) -> None:
        """A holder that answers us but serves nobody must lose its copies, and soon.

        But a late link is a fault that has not stopped, and must cost nothing irreplaceable.
        """
        for peer in filter(self.core.responsive.__getitem__, report.peers):
            counts = self._complaints.setdefault(peer, Counter())
            late = self._is_late(reader) or self._is_late(peer)
            for part in report.returned:
                if not late or self.witness.histories[part.graph].may_lose_values():
                    counts.update((part.graph, task) for task in part.tasks)
            patient = max(counts.values(), default=0) <= _MOST_COMPLAINTS
            check(patient, "a task is sent again and again to fetch from worker", peer)

    def _is_late(self, worker: int) -> bool:
        w = self.workers.get(worker)
        return w is not None and self.timeline.now < max(w.up.late_until, w.down.late_until)

    def forge(self) -> io.SchedulerStimulus | None:
        return forgery.for_scheduler(self, self.world.rng)

    def echo(self, stimulus: Any) -> io.SchedulerStimulus | None:
        if self._is_garbled(stimulus):
            return None
        return forgery.echo_report(self, stimulus, self.world.rng)

    def pad(self, stimulus: Any) -> Any:
        if self._is_garbled(stimulus):
            return stimulus
        return forgery.pad_report(self, stimulus, self.world.rng)

    def audit(self) -> None:
        if self.witness.returning:
            return  # nothing is mended or decided yet
        audit_scheduler(self.core, self.ledgers, self.wake_at)
        for g in self.core.graphs.values():
            changes = max(g.attempts.mismatches.values(), default=0)
            explained = changes <= self.losses(g.id)
            check(explained, "a value changed more often than any was lost:", changes)
            for task, pack in enumerate(() if g.failure else g.copies.saved):
                name = g.assignment[task]
                if pack and not (g.fingerprint[task] and self.witness.is_saved(name, pack)):
                    raise Violation(f"task {task} counts on pack {pack}, which lacks its value")
            if g.cuts.held:
                self._audit_cuts(g.id, g.cuts.held)

    def _audit_cuts(self, graph: int, held: list[Cut]) -> None:
        """If what was the newest is still there, they have not all been given up for a cap."""
        safe = max((cut.number for cut in held if cut.safe), default=0)
        newest, before = self._cuts.get(graph, (None, 0))
        check(safe >= before or newest not in held, "a safe cut is let go for an unsafe one")
        self._cuts[graph] = held[-1], safe

    def perform(self, instructions: list[io.SchedulerInstruction]) -> None:
        gone, failing, dropped = [], [], {}
        if len(self._graphs) != len(self.core.graphs):
            gone = [self.jobs[x] for x in self._graphs if x not in self.core.graphs]
        for job in gone:
            job.leaving = True
        for g in self._graphs.values():
            job, report = self.jobs[g.id], g.setback.report
            if g.failure is not None and not job.has_failed and g.id in self.core.graphs:
                failing.append(g)
            job.has_failed, job.is_failing = g.failure is not None, g.is_failing
            for task in g.setback.failures:
                if job.unseen[task] and report is None and task not in job.unseen_by_many:
                    job.unseen_by_many[task] = many_lack_a_mount(self)
            if g.setback.lacks_room and not job.lacks_room:
                check_lack_of_room(self, job)
            if g.setback.given_up and not job.given_up:
                check_salvage(self, job, g.setback.given_up)
                job.given_up, job.is_suspended, job.closed = g.setback.given_up, False, True
                job.dropped.update((x, own) for x, own in g.lending.dropped.items() if own)
                self.witness.irrevocable = "a salvage"
            for task in job.dropped.keys() - g.lending.dropped.keys():
                del job.dropped[task]
                job.reinstated.add(task)
            if len(g.lending.dropped) > len(job.dropped):
                dropped[g.id] = list(filter(None, g.lending.dropped.values()))[len(job.dropped) :]
                job.dropped.update((failure.task, failure) for failure in dropped[g.id])
            if report is not None and report.suspension > len(job.suspensions):
                self.world.lossy |= any(type(x) is io.Dismiss for x in instructions)
                check_suspension(self, job, report)
                self.witness.judge_failure(job)
                job.suspensions.append(report)
                job.is_suspended, self.witness.irrevocable = True, "a suspension"
        for worker, orders in self.core.unsent.items():
            for order in orders:
                self.witness.judge_unsent(worker, order)
                self.ledgers[worker].note_order(order)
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
                del self.storage.graphs[instruction.graph]
            elif type(instruction) is io.DeleteFiles:
                check(instruction.graph not in self.core.graphs, "still in use:", instruction)
            elif type(instruction) is io.DeletePacks:
                self.storage.delete(instruction.graph, instruction.packs)
            elif type(instruction) is io.Shelve:
                self.witness.judge_shelving(instruction)
                seconds = self.storage.seconds_for(sum(memoryview(instruction.sizes).cast("q")))
                self.after(seconds, self._shelve, instruction, self.restarts)
            elif type(instruction) is io.Expel:
                self._expel(self.clients[instruction.client], instruction.reason)
        for job in gone:
            job.leaving = False
        if len(self._graphs) != len(self.core.graphs):
            self._judge_removals()
        for graph, failures in dropped.items():
            check_drops(self, self.jobs[graph], failures)
        for g in failing:  # now, since its cause may have passed by the time that its runs end
            self._judge_cause(g)
            if (job := self.jobs[g.id]).justified:
                self.witness.note_ending(job, g.failure)
        self.witness.judge_step(not self.core.settings.durable or instructions[:1] == [io.Sync()])
        self._spins = self._spins + 1 if self.wake_at <= self.clock() else 0
        check(self._spins <= _MOST_SPINS, "the scheduler steps without pause, and assigns nothing")
        if self._deadlines.is_due(self.timeline.now):
            self._deadlines.judge(self.timeline.now, scheduler_duties(self))
            if not self.witness.returning:
                audit_views(self)
        if self._synced is not None and not any(type(x) in _DURABLE for x in instructions):
            self._synced.steps_since += 1
        elif not self._syncing:
            self._synced = Synced(self, self._oracle)

    def _shelve(self, order: io.Shelve, restarts: int) -> None:
        if restarts != self.restarts or self._is_over(order.graph):
            return
        job, report = self.jobs[order.graph], io.Shelved(order.graph, order.ticket)
        names = memoryview(order.assignments).cast("q")
        if self.storage.failing:
            report.problem = "the disk fails"
        elif all(any(self.workers[x].alive for x in self.witness.holders(name)) for name in names):
            job.shelf, report.place = {name: job.results[name] for name in names}, "disk"
        self.post(report)

    def _to_worker(self, worker: int, messages: list[control.SchedulerMessage]) -> None:
        ledger = self.ledgers.get(worker)
        if ledger is None:
            raise Violation(f"a message for worker {worker}, which was dismissed: {messages}")
        for message in messages:
            self.witness.judge_order(worker, message)
            ledger.note_order(message)
            self.world.tempt(type(message).__name__, self.workers[worker])
            if ticket := getattr(message, "ticket", 0) or getattr(message, "pack", 0):
                check(ticket not in self._tickets, "a ticket is used again:", message)
                self._tickets.add(ticket)
            if type(message) is control.Assign:
                check(message.graph in self.spools, "an assignment from a forgotten graph")
                check(
                    not self.jobs[message.graph].tentative, "a graph may yet be refused:", message
                )
                spooled = self.jobs[message.graph].spooled
                check(max(message.tasks) < spooled, "an assignment without a recipe:", message)
                self.assigns.append((worker, message))
                self._spins = 0
                if self.shares is not None:
                    slots = sum([member.machine.slots for member in self.members()])
                    self.shares.judge(message, slots, self.timeline.now)
            elif type(message) is control.Release:
                self._complaints.pop(worker, None)
            elif type(message) is control.Grant:
                graph, task = self.workers[worker].asked[message.assignment]
                self.jobs[graph].granted.add(task)
                self.witness.irrevocable = "a grant"
            elif type(message) is control.Replicate and message.holders[0] > 0:
                self.world.tempt("replica", self.workers[message.holders[0]])
            elif type(message) is control.Cancel or type(message) is control.Retract:
                self.last_ticket = message.ticket
        self.workers[worker].down.send(messages)

    def _to_client(self, client: int, messages: list[jobs.JobMessage]) -> None:
        check(client in self.sessions, "a message for a client that has left:", messages)
        for message in messages:
            if type(message) is jobs.Outputs:
                self._check_announcement(self.jobs[message.graph], message)
            elif type(message) is jobs.Admitted:
                self.witness.note_admission(message.graph, bool(self.restarts))
            elif type(message) is jobs.GraphFailed and message.ending == jobs.Ending.UNKNOWN:
                known = message.graph in self.spools and self.jobs[message.graph].failure
                entitled = known and not self._trespasses(client, jobs.Attach(message.graph))
                check(not entitled, "a detached graph's failure is withheld:", message)
        if self.clients[client].connected:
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
        if job.dropped or job.reinstated:
            self._oracle.check_remains(job, values)
        else:
            self._oracle.check_run(job, values)
        if job.plan.persist or job.plan.keep_seconds:
            for value in filter(None, values):
                self._oracle.check_loan(value)
        self.witness.judge_announcement(outputs)
        self.witness.irrevocable = "an announcement"

    def _judge_removals(self) -> None:
        gone = [g for g in self._graphs.values() if g.id not in self.core.graphs]
        for g in gone:
            del self._graphs[g.id]
            self.jobs[g.id].removed, self.jobs[g.id].removed_at = True, self.timeline.now
            self.jobs[g.id].failure = g.failure
        for g in gone:
            job = self.jobs[g.id]
            self.witness.judge_ending(job)
            if job.justified is None:  # or else it ended when it failed
                self.witness.note_ending(job, g.failure)
            if g.failure is not None:
                self._judge_cause(g)
                if not (g.closed or job.is_suspended):
                    self.witness.judge_failure(job)
                    self.witness.irrevocable = "a failure"
            else:
                kept = self.timeline.now - self.witness.histories[g.id].completed_at
                expired = 0 < job.plan.keep_seconds <= kept + _ROUNDING
                asked = job.closed or job.retired
                check(asked or expired, "a graph was removed unasked:", job.plan)

    def _judge_cause(self, g: Graph) -> None:
        job = self.jobs[g.id]
        assert g.failure is not None
        if job.is_suspended:
            told = replace(job.suspensions[-1], suspension=0)
            check(g.failure == told, "a suspended graph ends with another failure:", g.failure)
        elif job.justified != g.failure:
            check_failure(self, job, g.failure)
            is_persisted = job.plan.persist and self.witness.histories[g.id].announced
            check(not is_persisted or g.failure.task < 0, "one task fails all of", job.plan)
            job.justified = g.failure

    def _expel(self, client: ClientNode, reason: str) -> None:
        guilty = any(job.plan.malformed for job in client.submitted)
        check(guilty, "a correct client was expelled:", client.name, reason)
        self._lose(client)
        client.down.send([Hangup()])

    def _lose(self, client: ClientNode) -> None:
        self.sessions.discard(client.id)
        self.witness.note_client_heard_of(client.id)
        for job in client.submitted:
            job.closed |= not job.plan.keep_seconds or job.spooled < len(job.starts)

    def _probe(self, worker: WorkerNode) -> None:
        if not worker.alive and not worker.up.holds:
            self.post(io.WorkerExited(worker.id))

    def _dismiss(self, worker: WorkerNode, reason: str) -> None:
        fair = not worker.alive or worker.troubled
        check(fair, "a healthy worker was dismissed:", worker.name, reason)
        blamed = reason.startswith("it sent")
        check(worker.nonsense or not blamed, "a correct worker was dismissed:", reason)
        lease = max(worker.lease_until, self.witness.leases.get(worker.id, -NEVER))
        check(
            not worker.alive or worker.clock() >= lease, "dismissed within its lease:", worker.name
        )
        del self.ledgers[worker.id]
        self.witness.returning.discard(worker.id)
        self.witness.note_dismissal()
        self.witness.irrevocable = "a dismissal"
        self.world.lossy = worker.dismissed = True
        worker.down.send([Hangup()])
