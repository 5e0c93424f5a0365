"""The scheduler's core, and a driver whose steps take virtual time.

It gathers reports and postpones orders by the rules of ``runtime.scheduler``.
"""

import math
import time
from collections import defaultdict, deque
from collections.abc import Callable
from typing import Any, Final

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.control import Release
from tidegraph.sim.large.world import Values, World

_STEP, _FRAME, _MESSAGE = 30e-6, 25e-6, 3e-6  # what each costs, in seconds
_BATCH_COST: Final = 3000  # tasks in the reports that one step takes
_TIMER_GRAIN: Final = 1e-3
_BUSY_INSTRUCTIONS: Final = 48
_RELEASE_DEADLINE: Final = 0.1

Receiver = Callable[[list[Any]], None]


class Scheduler:
    def __init__(self, world: World) -> None:
        self.world = world
        self.core = SchedulerCore(io.SchedulerSettings(storage=bool(world.scenario.storage_rate)))
        self.workers: dict[int, Receiver] = {}
        self.clients: dict[int, Receiver] = {}
        self.uploads: Values = {}
        self.packs: defaultdict[int, dict[int, Values]] = defaultdict(dict)  # by graph
        self.longest_step = 0.0
        self._inbox: deque[io.SchedulerStimulus] = deque()
        self._postponed: dict[int, list[Any]] = {}
        self._free_at = self._gather_until = 0.0
        self._wake_at = self._turn_at = math.inf

    def send(self, stimulus: io.SchedulerStimulus) -> None:
        """Deliver a stimulus across the network."""
        self.world.at(self.world.now + self.world.scenario.latency, self._post, stimulus)

    def _post(self, stimulus: io.SchedulerStimulus) -> None:
        self._inbox.append(stimulus)
        self._turn_by(max(self.world.now, self._gather_until))

    def _turn_by(self, when: float) -> None:
        when = max(when, self._free_at)
        if when < self._turn_at:
            self._turn_at = when
            self.world.at(when, self._turn)

    def _turn(self) -> None:
        now, totals = self.world.now, self.world.totals
        if now != self._turn_at:
            return
        self._turn_at, self._free_at = math.inf, now + _STEP / self.world.scenario.scheduler_share
        if now >= self._wake_at:
            self._wake_at = math.inf
        stimuli, cost = [], 0
        while self._inbox and cost < _BATCH_COST:
            stimuli.append(stimulus := self._inbox.popleft())
            cost += 3
            if type(stimulus) is io.FromWorker:
                cost += self._charge(stimulus.messages, "frames in", "messages in")

        began = time.thread_time()
        instructions = self.core.step(now, stimuli)
        took = time.thread_time() - began
        totals["core seconds"] += took
        self.longest_step = max(self.longest_step, took)

        leisure = views.leisure(self.core)
        self._carry_out(instructions, leisure > _TIMER_GRAIN)
        totals["scheduler seconds"] += self._free_at - now
        unhurried = leisure > _TIMER_GRAIN and not self._inbox and self._wake_at > now
        self._gather_until = now + leisure if unhurried else 0.0
        self._turn_by(now if self._inbox else self._wake_at)

    def _charge(self, messages: list[Any], frames: str, counted: str) -> int:
        """Take the time for one frame. Returns how many tasks it is about."""
        tasks = sum([len(getattr(message, "tasks", ())) for message in messages])
        seconds = _FRAME + _MESSAGE * len(messages) + self.world.scenario.task_cost * tasks
        self._free_at += seconds / self.world.scenario.scheduler_share
        self.world.totals[frames] += 1
        self.world.totals[counted] += len(messages)
        return tasks

    def _carry_out(self, instructions: list[Any], leisurely: bool) -> None:
        world, busy = self.world, len(instructions) >= _BUSY_INSTRUCTIONS
        for order in instructions:
            kind = type(order).__name__
            if kind == "ToWorker":
                worker, messages = order.worker, order.messages
                self._postponed.setdefault(worker, []).extend(messages)
                if leisurely and views.can_wait(self.core, worker, messages):
                    continue
                if busy and len(messages) == 1 and type(messages[0]) is Release:
                    world.at(world.now + _RELEASE_DEADLINE, self._flush, worker)
                else:
                    self._flush(worker)
            elif kind == "WakeAt":
                self._wake_at = order.time
            elif kind == "ToClient":
                self._deliver(self.clients[order.client], order.messages)
            elif kind == "Dismiss":
                self._postponed.pop(order.worker, None)
                self._deliver(self.workers.pop(order.worker), [order])
            elif kind == "DeletePacks":
                for pack in order.packs:
                    self.packs[order.graph].pop(pack, None)
            elif kind == "ForgetGraph":
                self.packs.pop(order.graph, None)
            elif kind != "Probe":  # which proves nothing about a silent worker
                raise AssertionError(order)

    def _flush(self, worker: int) -> None:
        messages = self._postponed.pop(worker, None)
        if messages and worker in self.workers:
            self._free_at = max(self._free_at, self.world.now)
            self._charge(messages, "frames out", "messages out")
            self._deliver(self.workers[worker], messages)

    def _deliver(self, receiver: Receiver, messages: list[Any]) -> None:
        self.world.at(self._free_at + self.world.scenario.latency, receiver, messages)
