"""One client's session, keeping to ``protocol.jobs``."""

from array import array
from collections.abc import Callable
from itertools import chain
from typing import Any, Final

from tidegraph.protocol import jobs
from tidegraph.protocol.names import NO_WORKER, NONE_SIZE, SHELF, graph_id
from tidegraph.protocol.scheduler_io import (
    ClientJoined,
    ClientRejoined,
    RecipesSpooled,
    ShelfDamaged,
)
from tidegraph.sim.checks.oracle import Oracle
from tidegraph.sim.model.network import Network
from tidegraph.sim.model.nodes import ClientNode, Hangup, SchedulerNode
from tidegraph.sim.model.plans import READER, Datum, Job, Plan
from tidegraph.sim.model.timeline import check

_DIRECT_PATIENCE, _RELAY_PATIENCE = 4.0, 10.0
_FIRST_PAUSE: Final = 0.02
_LONGEST_PAUSE: Final = 2.0
_LONGEST_WAIT: Final = 5.0


class Subscription:
    """A job that this client hears about."""

    def __init__(self, job: Job, pieces: int = 1, upload_seconds: float = 0.0) -> None:
        self.job = job
        self.pieces = pieces
        self.upload_seconds = upload_seconds
        self.values: dict[int, Datum] = {}  # by assignment, from any announcement
        self.announcement: jobs.Outputs | None = None
        self.retired = self.admitted = self.tentative = False
        self.fetching = self.request = self.suspension = 0
        self.pause = _FIRST_PAUSE


class Client(ClientNode):
    def __init__(
        self, scheduler: SchedulerNode, network: Network, oracle: Oracle, user: str, weight: float
    ) -> None:
        super().__init__(scheduler, user, weight)
        self._network = network
        self._oracle = oracle
        self.subscriptions: dict[int, Subscription] = {}
        self.sequels: dict[Plan, Callable[[], None]] = {}  # for when it is persisted or published
        scheduler.clients[self.id] = self
        caps = self.world.conditions.slot_cap, self.world.conditions.memory_cap
        scheduler.post(ClientJoined(self.id, user, weight, *caps))

    def submit(
        self, plan: Plan, pieces: int = 1, upload_seconds: float = 0.0, tentative: bool = False
    ) -> Job:
        """Send the structure, and then the recipes, each in so many pieces.

        A ``tentative`` graph is started only with the last of those.
        """
        job = self.world.jobs[plan.name] = Job(plan)
        self.submitted.append(job)
        job.graph = graph_id(self.id, len(self.submitted))
        self.scheduler.jobs[job.graph] = job
        subscription = self.subscriptions[job.graph] = Subscription(job, pieces, upload_seconds)
        submit = jobs.Submit(
            job.graph,
            len(plan.inputs),
            plan.edges,
            max(plan.groups) + 1,
            plan.priority,
            plan.retries,
            list(plan.task_retries.items()),
            self._imports(plan),
            plan.persist,
            plan.keep_seconds,
            task_timeouts=list(plan.timeouts.items()),
            speculate=plan.speculate,
            environment=plan.versions,
            width=plan.layout.width,
            peak=plan.layout.peak,
            exchanges=[
                jobs.Exchange(x, list(parts.values())) for x, parts in plan.exchanges.items()
            ],
            tentative=tentative,
            retry_seconds=plan.retry_seconds,
            keep_going=plan.keep_going,
        )
        if kept := {self.world.jobs[x.name].graph: tasks for x, tasks in plan.publishes.items()}:
            submit.publication = jobs.Publication(plan.name, kept, {READER: 0})
        job.tentative = subscription.tentative = tentative
        self.up.send([submit])
        if plan.is_small:
            self._upload(subscription)
        return job

    def _imports(self, plan: Plan) -> list[jobs.Imports]:
        return [
            jobs.Imports(
                self.world.jobs[source.name].graph,
                [task for task, (other, _) in plan.imports.items() if other is source],
                [output for other, output in plan.imports.values() if other is source],
            )
            for source in plan.sources()
            if not plan.publishes
        ]

    def attach(self, job: Job) -> None:
        job.outcome = ""
        self.subscriptions[job.graph] = Subscription(job)
        self.up.send([jobs.Attach(job.graph)])

    def close(self, job: Job) -> None:
        """Cancel a job, or free a persisted one."""
        if self.alive and job.graph in self.subscriptions:
            self._conclude(job, "closed")
            self.up.send([jobs.Close(job.graph)])

    def retire(self, job: Job) -> None:
        """Drop the handles on a persisted job, but go on listening for its failure."""
        if job.graph in self.subscriptions:
            job.outcome = job.outcome or "retired"
            self.subscriptions[job.graph].retired = True
            self.up.send([jobs.Retire(job.graph)])

    def persisted(self) -> list[Plan]:
        """The graphs that it may still import from."""
        return [
            f.job.plan for f in self.subscriptions.values() if f.job.plan.persist and not f.retired
        ]

    def leave(self) -> None:
        if self.alive:
            self._give_up("abandoned")
            self.up.send([Hangup()])

    def lose_scheduler(self) -> None:
        """What it has sent will all arrive, since it sends again whatever the log has lost."""
        self.down.truncate(0)
        if self.connected:
            self.connected = False
            self.after(self.world.rng.uniform(0, _LONGEST_PAUSE), self._redial)

    def _redial(self) -> None:
        if self.scheduler.frozen or self.up.frames:
            self.after(_LONGEST_PAUSE / 4, self._redial)
        elif self.id not in self.scheduler.sessions:
            self._receive([Hangup()])
        else:
            self.connected = True
            self.up.send([ClientRejoined(self.id, list(self.subscriptions))])
            for subscription in self.subscriptions.values():
                if not subscription.job.outcome:
                    self._locate(subscription)

    def _give_up(self, outcome: str) -> None:
        self.end()
        for subscription in list(self.subscriptions.values()):
            self._conclude(subscription.job, outcome)

    def _conclude(self, job: Job, outcome: str) -> None:
        del self.subscriptions[job.graph]
        job.outcome = job.outcome or outcome

    def _upload(self, subscription: Subscription) -> None:
        plan, graph, pieces = subscription.job.plan, subscription.job.graph, subscription.pieces
        counts = array("i", map(len, plan.inputs))
        edges = array("i", chain.from_iterable(plan.inputs))
        groups, flags = array("H", plan.groups), plan.flags()
        for piece in range(pieces):
            tasks, some = (_piece(len(column), piece, pieces) for column in (counts, edges))
            columns = counts[tasks].tobytes(), groups[tasks].tobytes(), flags[tasks]
            if columns[0] or edges[some]:
                places = plan.layout.places[tasks].tobytes()
                self.up.send([jobs.Structure(graph, *columns, edges[some].tobytes(), places)])
        for piece in range(pieces):
            spooled = RecipesSpooled(graph, _piece(len(counts), piece, pieces).stop, plan.harmless)
            self.after(
                subscription.upload_seconds * (piece + 1) / pieces, self._send_recipes, spooled
            )

    def _send_recipes(self, spooled: RecipesSpooled) -> None:
        if subscription := self.subscriptions.get(spooled.graph):
            last = spooled.count == len(subscription.job.starts)
            if last and subscription.tentative:
                self.up.send([jobs.Start(spooled.graph)])
            self.up.send([spooled])

    def _receive(self, messages: list[Any]) -> None:
        for message in messages:
            if type(message) is Hangup:
                self._give_up("cut off by the scheduler")
            elif (subscription := self.subscriptions.get(message.graph)) is None:
                continue
            elif type(message) is jobs.Admitted:
                if not (subscription.job.plan.is_small or subscription.admitted):
                    subscription.admitted = True
                    self._upload(subscription)
            elif type(message) is jobs.Outputs:
                self._announced(subscription, message)
            elif type(message) in (jobs.Failing, jobs.Behind, jobs.CallFailed, jobs.Made):
                continue
            elif message.suspension:
                self._suspended(subscription, message)
            else:
                self._failed(subscription.job, message)

    def _suspended(self, subscription: Subscription, failure: jobs.GraphFailed) -> None:
        """A user who has had enough leaves it to expire, or closes it."""
        job = subscription.job
        check(failure in job.suspensions, "a client was told of the wrong failure:", failure)
        if failure.suspension > subscription.suspension:
            subscription.suspension = number = failure.suspension
            if number <= len(job.plan.retry_pauses):
                retry = jobs.Retry(job.graph, number)
                self.after(job.plan.retry_pauses[number - 1], self.up.send, [retry])
            elif job.plan.retry_seconds > _LONGEST_WAIT:
                self.after(1.0, self.close, job)

    def _failed(self, job: Job, failure: jobs.GraphFailed) -> None:
        if failure.ending == jobs.Ending.UNKNOWN:
            early = job.sought_early and job not in self.submitted
            gone = job.plan.keep_seconds and (job.removed or job.closed or early)
            rejoined = self.scheduler.core.settings.durable and job.retired and job.removed
            check(gone or rejoined, "a graph was disowned while it lives:", job.plan)
        else:
            is_its_own = failure in (job.failure, job.given_up)
            check(is_its_own, "a client was told of the wrong failure:", failure)
        self._conclude(job, f"failed: {failure.ending.name.lower()}")
        if failure.ending == jobs.Ending.SOURCE_LOST:  # which its user reads at once
            for read in self._imports(job.plan):
                self.up.send([jobs.LossSeen(read.source, read.source_tasks)])
        if self.scheduler.core.settings.durable and not job.plan.keep_seconds:
            self.up.send([jobs.Close(job.graph)])

    def _announced(self, subscription: Subscription, outputs: jobs.Outputs) -> None:
        job = subscription.job
        if job.plan.persist:
            job.outcome = "persisted"
            self._go_on(job)
            return
        if outputs.request != subscription.request:
            return
        subscription.announcement, subscription.fetching = outputs, 0
        peers = {peer.worker for peer in outputs.peers}
        wanted: dict[int, list[int]] = {}
        for name, holder, size in _rows(outputs):
            if size == NONE_SIZE or name in subscription.values:
                continue
            if holder == NO_WORKER:
                check(name in job.uploads, "an output was announced but not uploaded:", name)
                subscription.values[name] = job.uploads[name]
            elif holder == SHELF:
                self._read_shelf(subscription, name)
            else:
                check(holder in peers, "an output's holder has no address:", holder)
                wanted.setdefault(holder, []).append(name)
        subscription.fetching = len(wanted)
        for holder, names in wanted.items():
            self._fetch(subscription, outputs, holder, names, relay=False)
        if not wanted:
            self._gathered(subscription, outputs)

    def _go_on(self, job: Job) -> None:
        if sequel := self.sequels.pop(job.plan, None):
            sequel()

    def _read_shelf(self, subscription: Subscription, name: int) -> None:
        job, g = subscription.job, self.scheduler.core.graphs.get(subscription.job.graph)
        if name in job.shelf:
            subscription.values[name] = job.shelf[name]
        elif g is not None and g.shelf.saved and not job.shelf:
            self.scheduler.post(ShelfDamaged(g.id, g.shelf.ticket))

    def _fetch(
        self,
        subscription: Subscription,
        outputs: jobs.Outputs,
        holder: int,
        names: list[int],
        relay: bool,
    ) -> None:
        def fetched(values: dict[int, Datum] | None, timed_out: bool) -> None:
            if subscription.announcement is not outputs or outputs.graph not in self.subscriptions:
                return
            if values is None and not relay:
                self._fetch(subscription, outputs, holder, names, relay=True)
                return
            subscription.values.update(values or {})
            subscription.fetching -= 1
            if not subscription.fetching:
                self._gathered(subscription, outputs)

        patience = _RELAY_PATIENCE if relay else _DIRECT_PATIENCE
        source = self.scheduler.workers[holder]
        self._network.fetch(self, source, names, relay, patience, fetched)

    def _gathered(self, subscription: Subscription, outputs: jobs.Outputs) -> None:
        rows, job = _rows(outputs), subscription.job
        if any(size != NONE_SIZE and name not in subscription.values for name, _, size in rows):
            self.after(subscription.pause, self._try_again, subscription, outputs)
            subscription.pause = min(2 * subscription.pause, _LONGEST_PAUSE)
            return
        job.answer = [
            None if size == NONE_SIZE else subscription.values[name] for name, _, size in rows
        ]
        self._oracle.check_run(job, job.answer, final=True)
        job.outcome = "answered"
        if job.plan.publishes:  # which lasts until it expires
            self._conclude(job, job.outcome)
            self._go_on(job)
        self.close(job)

    def _try_again(self, subscription: Subscription, outputs: jobs.Outputs) -> None:
        if subscription.announcement is outputs and outputs.graph in self.subscriptions:
            self._locate(subscription)

    def _locate(self, subscription: Subscription) -> None:
        subscription.announcement = None
        subscription.request += 1
        self.up.send([jobs.Locate(subscription.job.graph, subscription.request)])


def _piece(length: int, piece: int, pieces: int) -> slice:
    return slice(length * piece // pieces, length * (piece + 1) // pieces)


def _rows(outputs: jobs.Outputs) -> list[tuple[int, int, int]]:
    names, sizes = (memoryview(column).cast("q") for column in (outputs.assignments, outputs.sizes))
    return list(zip(names, memoryview(outputs.holders).cast("i"), sizes, strict=True))
