"""A worker's core, with a model of its executors, store and transfers."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any, Final

from tidegraph.core.worker.machine import WorkerCore
from tidegraph.net.transfer.metering import Fetches, Meter
from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import BALLAST, BALLAST_BYTES
from tidegraph.protocol.scheduler_io import Dismiss, FromWorker, WorkerExited, WorkerJoined
from tidegraph.sim.large.graphs import Graph, combine, content
from tidegraph.sim.large.network import Machine, Outcome
from tidegraph.sim.large.scheduler import Scheduler
from tidegraph.sim.large.world import Values, size_of

_HAND_OFF: Final = 1e-4  # seconds, for a batch to reach an executor and its news to come back
_BATCH_SECONDS: Final = 0.005  # after which the rest of a batch is skipped
_HARVEST_SECONDS: Final = 0.01  # after which all but the run in progress is reported
_RESPAWN_SECONDS: Final = 0.05
_STORAGE_LATENCY: Final = 5e-3
_SPILL_BLOCK: Final = 8 << 10  # about this much more is read than each range of a split needs
_TICK_SECONDS: Final = 0.2
_KILLED: Final = -9

Run = tuple[int, int, int, int]  # its assignment, size, content and microseconds


class Fleet:
    """Every worker that there has been."""

    def __init__(self, scheduler: Scheduler, graphs: dict[int, Graph]) -> None:
        self.scheduler = scheduler
        self.graphs = graphs
        self.workers: dict[int, Worker] = {}
        self.parts: dict[int, int] = {}  # by assignment: of the exchanges in its graph, if any
        self.changes: list[tuple[float, int]] = []  # when slots came or went, and how many

    def add(self, badly_linked: bool = False) -> None:
        number = len(self.workers) + 1
        self.workers[number] = Worker(self, number, badly_linked)

    def living(self) -> list["Worker"]:
        return [worker for worker in self.workers.values() if worker.alive]


class Worker(Machine):
    def __init__(self, fleet: Fleet, number: int, badly_linked: bool) -> None:
        super().__init__(fleet.scheduler.world, number, badly_linked)
        scenario, now = self.world.scenario, self.world.now
        self._fleet, self._scheduler = fleet, fleet.scheduler
        self._inner: dict[int, set[int]] = {}  # of each slot's latest batch
        self._core = WorkerCore(io.WorkerSettings(number, scenario.slots, scenario.memory))
        self._generations = [0] * scenario.slots
        self._batches: list[list[Run]] = [[] for _ in range(scenario.slots)]  # not yet reported
        self._landed: dict[int, Values] = {}
        self._outcomes: dict[int, Outcome] = {}  # by fetch
        self._waiting: list[io.WorkerStimulus] = []  # while it is frozen
        self._replicas: set[int] = set()
        self._cold_start = self._imports = scenario.imports if number > scenario.workers else 0.0
        self._unsent: list[control.WorkerMessage] = []
        self._lease_until, self._wake_at = -math.inf, math.inf
        self._scheduler.workers[number] = self._receive
        peer = control.Peer(number, f"worker-{number}", f"host-{number}")
        self._scheduler.send(WorkerJoined(peer, scenario.slots, scenario.memory, now))
        fleet.changes.append((now, scenario.slots))
        self._meter = Meter(now, self._under_way)
        if scenario.slow_links:
            self.world.at(now + number % 20 / 100, self._measure)

    def _under_way(self) -> Fetches:
        return {x: (x.holder, int(x.arrived)) for x in self.trickles.values()}

    def _measure(self) -> None:
        now = self.world.now
        if self.alive:
            self.world.at(max(now, self.frozen_until) + _TICK_SECONDS, self._measure)
            if flow := self._meter.read(now, self.sent, self.received, len(self._core.peers)):
                self.step(flow)

    def freeze(self, seconds: float) -> None:
        """The batches under way are taken to go on, but nobody hears of them."""
        self.frozen_until = self.world.now + seconds
        self.world.at(self.frozen_until, self.step)

    def end(self, silently: bool = False) -> None:
        if self.alive:
            self.alive, self.silent = False, silently
            self._delete(io.Delete(list(self.values)))
            self._fleet.changes.append((self.world.now, -self.world.scenario.slots))
            if not silently:
                self._scheduler.send(WorkerExited(self.id))

    def step(self, *stimuli: io.WorkerStimulus) -> None:
        self._waiting += stimuli
        if self.alive and self.world.now >= self.frozen_until:
            waiting, self._waiting = self._waiting, []
            for order in self._core.step(self.world.now, waiting):
                _PERFORM[type(order).__name__](self, order)

    def _receive(self, messages: list[Any]) -> None:
        if type(messages[0]) is not Dismiss:
            for message in messages:
                if type(message) is control.Replicate:
                    self._replicas.update(message.assignments)
            self.step(io.FromScheduler(messages))
        elif self.alive:
            self.world.totals["dismissed alive"] += 1
            self.end()
            self._fleet.add(self.badly_linked)

    def _set_timer(self, order: Any) -> None:
        self._wake_at = order.time
        self.world.at(max(order.time, self.world.now), self._wake, order.time)

    def _wake(self, time: float) -> None:
        if time == self._wake_at:
            self.step()

    def _extend_lease(self, order: io.ExtendLease) -> None:
        self._lease_until = order.until

    def _add_slot(self, _: io.AddSlot) -> None:
        self._generations.append(0)
        self._batches.append([])

    def _execute(self, order: io.Execute) -> None:
        """Work out the whole batch now, and report it when it would have ended."""
        if order.generation != self._generations[order.slot]:
            return
        world, graph, seconds = self.world, self._fleet.graphs[order.graph], 0.0
        runs = self._batches[order.slot] = []
        last_reader = -1
        slowness = world.scenario.first_slowness if self.id == 1 else 1.0
        slowness *= 2 if world.scenario.one_core and self.outward.is_busy(world.now) else 1
        if graph.exchanges:
            self._fleet.parts |= dict.fromkeys(order.assignments, len(graph.exchanges[0].parts))
        made = {x: combine(self.values[y][0] for y in ys) for x, ys in order.gathers.items()}
        for task, name, inputs in zip(order.tasks, order.assignments, order.inputs, strict=True):
            limit = io.UNIT_SECONDS if len(runs) <= last_reader else _BATCH_SECONDS + order.turn
            if seconds >= limit or world.now >= self._lease_until:
                break
            last_reader = max(last_reader, order.inner.get(name, -1))
            made[name] = content(task, [made.get(x) or self.values[x][0] for x in inputs])
            took = slowness * graph.seconds[task]
            runs.append((name, graph.sizes[task], made[name], int(took * 1e6)))
            seconds += took
            world.totals["reruns"] += graph.started[task]
            graph.started[task] = 1
        start, skipped = world.now + _HAND_OFF + self._imports, order.assignments[len(runs) :]
        self._imports = 0.0
        self._inner[order.slot] = {name for name, at in order.inner.items() if at < len(runs)}
        world.usage[order.graph][int(start)] += int(seconds * 1e6)
        report = partial(self._report_runs, order.slot, order.generation)
        if seconds > order.turn + _HARVEST_SECONDS and len(order.tasks) > 1:
            world.at(
                start + order.turn + _HARVEST_SECONDS,
                report,
                len(runs) - order.unit_at(len(runs) - 1).start,
                skipped,
            )
            skipped = []
        world.at(start + seconds, report, 0, skipped)

    def _report_runs(self, slot: int, generation: int, unfinished: int, skipped: list[int]) -> None:
        if self.alive and generation == self._generations[slot]:
            self.step(self._harvest(slot, unfinished, skipped))

    def _harvest(self, slot: int, unfinished: int, skipped: list[int]) -> io.Executed:
        batch = self._batches[slot]
        done = len(batch) - unfinished
        runs, self._batches[slot] = batch[:done], batch[done:]
        names, sizes, contents, micros = ([run[i] for run in runs] for i in range(4))
        inner = self._inner.get(slot, set())
        self._hold({name: (value, size) for name, size, value, _ in runs if name not in inner})
        self.world.totals["busy seconds"] += sum(micros) / 1e6
        news = io.Executed(slot, self._generations[slot], names, sizes, contents, micros, skipped)
        news.passed_on = [name for name in names if name in inner]
        return news

    def _kill_executor(self, order: io.KillExecutor) -> None:
        self.world.at(self.world.now + _RESPAWN_SECONDS, self._respawn, order)

    def _respawn(self, order: io.KillExecutor) -> None:
        slot = order.slot
        if self.alive and order.generation == self._generations[slot]:
            batch = self._batches[slot]
            news = [self._harvest(slot, 1, [])] if len(batch) > 1 else []
            self._batches[slot] = []
            self._generations[slot] += 1
            self._imports = self._cold_start
            culprit = batch[-1][0] if batch else 0
            self.step(*news, io.ExecutorDied(slot, order.generation, culprit, _KILLED))

    def _hold(self, values: Values) -> None:
        world = self.world
        world.held += sum([value[1] for name, value in values.items() if name not in self.values])
        world.peak_held = max(world.peak_held, world.held)
        self.values.update(values)

    def _delete(self, order: io.Delete) -> None:
        self.world.held -= sum([self.values.pop(name, (0, 0))[1] for name in order.assignments])
        self.evicted.difference_update(order.assignments)
        self._replicas.difference_update(order.assignments)

    def _fetch(self, order: io.Fetch) -> None:
        world, then = self.world, partial(self._fetched, order.fetch)
        self._landed[order.fetch], self._outcomes[order.fetch] = {}, then
        if order.peer.worker > 0:
            holder = self._fleet.workers[order.peer.worker]
            bundle = holder.cut(order.values[0], order.slice) if order.slice else None
            if bundle and holder is self:
                world.totals["moved"] -= size_of(bundle[0])
                world.at(bundle[1], then, bundle[0], False)
            else:
                self.fetch(holder, order.values, order.relay, order.patience, then, bundle)
            return
        pack = self._scheduler.packs[int(order.peer.address)].get(-order.peer.worker, {})
        values = {name: pack[name] for name in order.values if name in pack}
        world.at(self._through_storage(self.inward.carry, values), then, values or None, False)

    def _knock(self, order: io.Knock) -> None:
        peer, world = self._fleet.workers[order.peer.worker], self.world
        if order.ballast:
            ballast = {BALLAST: (0, BALLAST_BYTES)}, world.now
            self.fetch(peer, [], False, order.patience, then := lambda *_: None, ballast)
            self._meter.ballast_began(partial(self._abandon, then), peer.id)
            return
        answered = peer.alive and not (self.badly_linked or peer.badly_linked)
        seconds = world.scenario.handshake if answered else order.patience
        world.at(world.now + seconds, self.step, io.Knocked(peer.id, answered))

    def cut(self, name: int, wanted: control.Slice) -> tuple[Values, float]:
        """A bundle, if we have its splits, and when it is ready. All parts are equal."""
        splits, now = memoryview(wanted.splits).cast("q").tolist(), self.world.now
        if not all(map(self.values.__contains__, splits)):
            return {}, now
        contents, sizes = zip(*map(self.values.__getitem__, splits), strict=True)
        parts = self._fleet.parts[splits[0]]
        size = sum(sizes) * (wanted.stop - wanted.first) // parts
        if spilled := len(self.evicted.intersection(splits)):
            now = self.disk.carry(now, spilled * (size // len(splits) + _SPILL_BLOCK))
        return {name: (combine(contents), size)}, now

    def _fetched(self, fetch: int, values: Values | None, timed_out: bool) -> None:
        if values is None:
            self.step(io.FetchFailed(fetch, timed_out))
            return
        totals = self.world.totals
        totals["moved"] += size_of(values)
        totals["copied"] += sum([values[name][1] for name in self._replicas.intersection(values)])
        if fetch in self._landed:
            self._landed[fetch] = values
        self.step(io.Fetched(fetch, list(values)))

    def _keep(self, order: io.Keep) -> None:
        landed = self._landed.pop(order.fetch)
        self._abandon(self._outcomes.pop(order.fetch))
        self._hold({name: landed[name] for name in order.values})

    def _abandon(self, fetch: Outcome) -> None:
        if trickle := self.trickles.pop(fetch, None):
            trickle.is_wanted = False

    def _through_storage(self, link: Callable[[float, int], float], values: Values) -> float:
        now, size = self.world.now, size_of(values)
        return max(link(now, size), self.world.storage.carry(now, size)) + _STORAGE_LATENCY

    def _store(self, order: Any) -> None:
        values, ready = self.read(order.values)
        self.world.totals["saved"] += size_of(values)
        end = max(ready, self._through_storage(self.outward.carry, values))
        self.world.at(end, self._stored, order, values)

    def _stored(self, order: Any, values: Values) -> None:
        if ok := self.alive and len(values) == len(order.values):
            self._scheduler.packs[order.graph][order.pack] = values
        self.step(io.Stored(order.graph, order.pack, ok))

    def _spill(self, order: io.Spill) -> None:
        size = sum([self.values[name][1] for name in order.values])
        self.world.totals["spilled"] += size
        self.world.at(
            self.disk.carry(self.world.now, size), self.step, io.Spilled(order.spill, True)
        )

    def _load(self, order: io.Load) -> None:
        _, ready = self.read(order.values)
        self.evicted.difference_update(order.values)
        self.world.at(ready, self.step, io.Loaded(order.load, []))

    def _report(self, order: io.Report) -> None:
        self._unsent += order.messages
        if self._unsent and not order.held:
            self._scheduler.send(FromWorker(self.id, control.joined(self._unsent)))
            self._unsent = []

    def _upload(self, order: io.Upload) -> None:
        self._scheduler.uploads.update(self.read(order.assignments)[0])


_PERFORM: Final[dict[str, Callable[[Worker, Any], None]]] = {
    "AddSlot": Worker._add_slot,
    "Execute": Worker._execute,
    "KillExecutor": Worker._kill_executor,
    "ExtendLease": Worker._extend_lease,
    "Fetch": Worker._fetch,
    "Knock": Worker._knock,
    "Keep": Worker._keep,
    "Delete": Worker._delete,
    "Spill": Worker._spill,
    "Evict": lambda worker, order: worker.evicted.update(order.values),
    "Load": Worker._load,
    "Store": Worker._store,
    "Upload": Worker._upload,
    "Report": Worker._report,
    "Exit": lambda worker, _: worker.end(),
    "WakeAt": Worker._set_timer,
}
