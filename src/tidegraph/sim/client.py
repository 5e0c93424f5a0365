"""One client's session, keeping to ``protocol.jobs``."""

from array import array
from functools import partial
from itertools import chain
from typing import TYPE_CHECKING, Any, Final

from tidegraph.protocol import jobs
from tidegraph.protocol.names import NO_WORKER, NONE_SIZE, SMALL_GRAPH, graph_id
from tidegraph.protocol.scheduler_io import ClientJoined, RecipesSpooled
from tidegraph.sim.plans import Datum, Job, Plan
from tidegraph.sim.scheduler import Hangup
from tidegraph.sim.timeline import Process, Stream, check

if TYPE_CHECKING:
    from tidegraph.sim.world import World

_DIRECT_PATIENCE, _RELAY_PATIENCE = 4.0, 10.0
_FIRST_PAUSE: Final = 0.02
_LONGEST_PAUSE: Final = 2.0


class Flight:
    """A job that this client hears about."""

    def __init__(self, job: Job, pieces: int = 1, upload_seconds: float = 0.0) -> None:
        self.job = job
        self.pieces = pieces
        self.upload_seconds = upload_seconds
        self.values: dict[int, Datum] = {}  # by assignment, from any announcement
        self.announcement: jobs.Outputs | None = None
        self.fetching = 0
        self.pause = _FIRST_PAUSE


class Client(Process):
    def __init__(self, world: "World", name: str, user: str, weight: float) -> None:
        super().__init__(world.timeline, name)
        self.world = world
        self.user = user
        self.scheduler = scheduler = world.scheduler
        self.id = len(scheduler.clients) + 1
        self.up = Stream(scheduler, partial(scheduler.from_client, self.id), world.latency)
        self.down = Stream(self, self._receive, world.latency)
        self.submitted: list[Job] = []
        self.flights: dict[int, Flight] = {}
        scheduler.clients[self.id] = self
        scheduler.post(ClientJoined(self.id, user, weight))

    def submit(self, plan: Plan, pieces: int = 1, upload_seconds: float = 0.0) -> Job:
        """Send the structure, and then the recipes, each in so many pieces."""
        job = self.world.jobs[plan.name] = Job(plan)
        self.submitted.append(job)
        job.graph = graph_id(self.id, len(self.submitted))
        self.scheduler.jobs[job.graph] = job
        flight = self.flights[job.graph] = Flight(job, pieces, upload_seconds)
        imports = [
            jobs.Imports(
                self.world.jobs[source.name].graph,
                [task for task, (other, _) in plan.imports.items() if other is source],
                [output for other, output in plan.imports.values() if other is source],
            )
            for source in plan.sources()
        ]
        submit = jobs.Submit(
            job.graph,
            len(plan.inputs),
            plan.edges,
            max(plan.groups) + 1,
            plan.priority,
            plan.retries,
            list(plan.task_retries.items()),
            imports,
            plan.persist,
            plan.keep_seconds,
        )
        self.up.send([submit])
        if _is_small(plan):
            self._upload(flight)
        return job

    def attach(self, job: Job) -> None:
        job.outcome = ""
        self.flights[job.graph] = Flight(job)
        self.up.send([jobs.Attach(job.graph)])

    def close(self, job: Job) -> None:
        """Cancel a job, or free a persisted one."""
        if self.alive and job.graph in self.flights:
            self._conclude(job, "closed")
            self.up.send([jobs.Close(job.graph)])

    def leave(self) -> None:
        if self.alive:
            self._give_up("abandoned")
            self.up.send([Hangup()])

    def _give_up(self, outcome: str) -> None:
        self.end()
        for flight in list(self.flights.values()):
            self._conclude(flight.job, outcome)

    def _conclude(self, job: Job, outcome: str) -> None:
        del self.flights[job.graph]
        job.outcome = job.outcome or outcome

    def _upload(self, flight: Flight) -> None:
        plan, graph, pieces = flight.job.plan, flight.job.graph, flight.pieces
        counts = array("i", map(len, plan.inputs))
        edges = array("i", chain.from_iterable(plan.inputs))
        groups, flags = array("H", plan.groups), plan.flags()
        for piece in range(pieces):
            tasks, some = (_piece(len(column), piece, pieces) for column in (counts, edges))
            columns = counts[tasks].tobytes(), groups[tasks].tobytes(), flags[tasks]
            if columns[0] or edges[some]:
                self.up.send([jobs.Structure(graph, *columns, edges[some].tobytes())])
        for piece in range(pieces):
            spooled = RecipesSpooled(graph, _piece(len(counts), piece, pieces).stop)
            self.after(flight.upload_seconds * (piece + 1) / pieces, self._send_recipes, spooled)

    def _send_recipes(self, spooled: RecipesSpooled) -> None:
        if spooled.graph in self.flights:
            self.up.send([spooled])

    def _receive(self, messages: list[Any]) -> None:
        for message in messages:
            if type(message) is Hangup:
                self._give_up("cut off by the scheduler")
            elif (flight := self.flights.get(message.graph)) is None:
                continue
            elif type(message) is jobs.Admitted:
                if not _is_small(flight.job.plan):
                    self._upload(flight)
            elif type(message) is jobs.Outputs:
                self._announced(flight, message)
            else:
                self._failed(flight.job, message)

    def _failed(self, job: Job, failure: jobs.GraphFailed) -> None:
        if failure.ending == jobs.Ending.UNKNOWN:
            early = job.sought_early and job not in self.submitted
            gone = job.plan.keep_seconds and (job.removed or job.closed or early)
            check(gone, "a graph was disowned while it lives:", job.plan)
        else:
            check(failure == job.failure, "a client was told of the wrong failure:", failure)
        self._conclude(job, f"failed: {failure.ending.name.lower()}")

    def _announced(self, flight: Flight, outputs: jobs.Outputs) -> None:
        job = flight.job
        if job.plan.persist:
            job.outcome = "persisted"
            return
        flight.announcement, flight.fetching = outputs, 0
        peers = {peer.worker for peer in outputs.peers}
        wanted: dict[int, list[int]] = {}
        for name, holder, size in _rows(outputs):
            if size == NONE_SIZE or name in flight.values:
                continue
            if holder == NO_WORKER:
                check(name in job.uploads, "an output was announced but not uploaded:", name)
                flight.values[name] = job.uploads[name]
            else:
                check(holder in peers, "an output's holder has no address:", holder)
                wanted.setdefault(holder, []).append(name)
        flight.fetching = len(wanted)
        for holder, names in wanted.items():
            self._fetch(flight, outputs, holder, names, relay=False)
        if not wanted:
            self._gathered(flight, outputs)

    def _fetch(
        self, flight: Flight, outputs: jobs.Outputs, holder: int, names: list[int], relay: bool
    ) -> None:
        def fetched(values: dict[int, Datum] | None, timed_out: bool) -> None:
            if flight.announcement is not outputs or outputs.graph not in self.flights:
                return
            if values is None and not relay:
                self._fetch(flight, outputs, holder, names, relay=True)
                return
            flight.values.update(values or {})
            flight.fetching -= 1
            if not flight.fetching:
                self._gathered(flight, outputs)

        patience = _RELAY_PATIENCE if relay else _DIRECT_PATIENCE
        source = self.scheduler.workers[holder]
        self.world.network.fetch(self, source, names, relay, patience, fetched)

    def _gathered(self, flight: Flight, outputs: jobs.Outputs) -> None:
        rows, job = _rows(outputs), flight.job
        if any(size != NONE_SIZE and name not in flight.values for name, _, size in rows):
            self.after(flight.pause, self._locate, flight, outputs)
            flight.pause = min(2 * flight.pause, _LONGEST_PAUSE)
            return
        job.answer = [None if size == NONE_SIZE else flight.values[name] for name, _, size in rows]
        self.world.oracle.check_run(job, job.answer, final=True)
        job.outcome = "answered"
        self.close(job)

    def _locate(self, flight: Flight, outputs: jobs.Outputs) -> None:
        if flight.announcement is outputs and outputs.graph in self.flights:
            self.up.send([jobs.Locate(outputs.graph)])


def _is_small(plan: Plan) -> bool:
    return len(plan.inputs) + plan.edges <= SMALL_GRAPH


def _piece(length: int, piece: int, pieces: int) -> slice:
    return slice(length * piece // pieces, length * (piece + 1) // pieces)


def _rows(outputs: jobs.Outputs) -> list[tuple[int, int, int]]:
    names, sizes = (memoryview(column).cast("q") for column in (outputs.assignments, outputs.sizes))
    return list(zip(names, memoryview(outputs.holders).cast("i"), sizes, strict=True))
