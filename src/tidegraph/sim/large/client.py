"""A user who submits one graph, fetches its outputs, and checks them."""

from collections import defaultdict
from functools import partial
from typing import Any, Final

from tidegraph.protocol import jobs
from tidegraph.protocol.names import NO_WORKER, SMALL_GRAPH, graph_id
from tidegraph.protocol.scheduler_io import ClientJoined, FromClient, RecipesSpooled
from tidegraph.sim.large.graphs import Graph
from tidegraph.sim.large.network import Machine
from tidegraph.sim.large.worker import Fleet
from tidegraph.sim.large.world import Values

_PATIENCE: Final = 4.0
_PAUSE: Final = 0.1  # before asking again where the outputs are


class Client(Machine):
    def __init__(self, fleet: Fleet, number: int, graph: Graph) -> None:
        super().__init__(fleet.scheduler.world)
        self.outcome = "gave up"
        self._id, self._graph = number, graph_id(number, 1)
        self._fleet, self._scheduler = fleet, fleet.scheduler
        self._announced: list[tuple[int, int]] = []  # each output's assignment and holder
        self._fetching, self._began = 0, self.world.now
        fleet.graphs[self._graph] = graph
        self._scheduler.clients[number] = self._receive
        weights = self.world.scenario.weights
        weight = weights[(number - 1) % len(weights)]
        self._scheduler.send(ClientJoined(number, graph.owner or f"user-{number}", weight))
        submit, self._structure = graph.submission(self._graph)
        self._send(submit)
        if submit.tasks + submit.edges <= SMALL_GRAPH:
            self._upload()

    def _send(self, message: jobs.ClientMessage) -> None:
        self._scheduler.send(FromClient(self._id, [message]))

    def _upload(self) -> None:
        """Each chunk of structure comes in a step of its own. Recipes take no time."""
        if self._structure:
            self._send(self._structure.pop(0))
            self.world.at(self.world.now + 1e-3, self._upload)
        else:
            tasks = len(self._fleet.graphs[self._graph].started)
            self._scheduler.send(RecipesSpooled(self._graph, tasks, harmless=True))

    def _receive(self, messages: list[Any]) -> None:
        for message in messages if self.alive else ():
            if type(message) is jobs.Admitted:
                self._upload()
            elif type(message) is jobs.GraphFailed:
                self._conclude(message.ending.name)
            else:
                names, holders = memoryview(message.assignments), memoryview(message.holders)
                rows = zip(names.cast("q"), holders.cast("i"), strict=True)
                self._announced = [*self._announced[: message.offset], *rows]
                if len(self._announced) == message.total:
                    self._gather()

    def _gather(self) -> None:
        wanted = defaultdict(list)
        for name, holder in self._announced:
            if holder == NO_WORKER:
                self.values[name] = self._scheduler.uploads[name]
            elif name not in self.values:
                wanted[holder].append(name)
        self._fetching += len(wanted) + 1
        for holder, names in wanted.items():
            self._fetch(self._fleet.workers[holder], names, False)
        self._count_down()

    def _fetch(self, holder: Machine, names: list[int], relay: bool) -> None:
        self.fetch(holder, names, relay, _PATIENCE, partial(self._fetched, holder, names, relay))

    def _fetched(
        self, holder: Machine, names: list[int], relay: bool, values: Values | None, _: bool
    ) -> None:
        if values is None and not relay:
            self._fetch(holder, names, True)
        else:
            self.values.update(values or {})
            self._count_down()

    def _count_down(self) -> None:
        self._fetching -= 1
        if self._fetching or not self.alive:
            return
        if all(name in self.values for name, _ in self._announced):
            answer = [self.values[name][0] for name, _ in self._announced]
            self._conclude("ok" if answer == self._fleet.graphs[self._graph].answer else "WRONG")
        else:
            self.world.at(self.world.now + _PAUSE, self._send, jobs.Locate(self._graph))

    def _conclude(self, outcome: str) -> None:
        self.outcome, self.alive = outcome, False
        self.world.unanswered -= 1
        self.world.waits[self._id] = self.world.now - self._began
        self._send(jobs.Close(self._graph))
