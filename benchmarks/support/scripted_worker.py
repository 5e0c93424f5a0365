"""A worker with its real core, whose tasks only take time and whose fetches take none."""

import asyncio
import random
import time
from pathlib import Path
from typing import Any, get_args

from benchmarks.support.scripted import Party
from tidegraph.core.worker import WorkerCore
from tidegraph.net.stream.dialer import worker_dialer
from tidegraph.protocol import wire
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.control import Assign, SchedulerMessage, WorkerMessage, joined
from tidegraph.protocol.scheduler_io import WakeAt

_FOR_CORE = frozenset(get_args(SchedulerMessage))
_BATCH_SECONDS = 0.025
_SLOT_BYTES = 4 << 30
VALUE_BYTES = 1 << 20


class ScriptedWorker(Party):
    """A recipe begins with its task's usual microseconds."""

    def __init__(self, path: Path, address: str, host: str, slots: int) -> None:
        super().__init__()
        self._address, self._host, self._slots = address, host, slots
        self._loop = asyncio.get_running_loop()
        self._micros: dict[int, int] = {}  # by graph
        self._latest = b""  # recipe
        self._held: list[WorkerMessage] = []
        self._stimuli: list[io.WorkerStimulus] = []
        self._dialer = worker_dialer(path, self)

    def hello(self) -> wire.WorkerHello:
        limit = self._slots * _SLOT_BYTES
        return wire.WorkerHello(
            self._address, self._host, self._slots, limit, time.monotonic(), 0, {}
        )

    def joined(self, welcome: wire.Welcome) -> None:
        limit = self._slots * _SLOT_BYTES
        self._core = WorkerCore(io.WorkerSettings(welcome.id, self._slots, limit, welcome.lease))

    def received(self, messages: list[Any]) -> None:
        for message in messages:
            if type(message) is wire.Recipes:
                self._latest = message.recipes[0]
            elif type(message) is Assign:
                self._micros[message.graph] = int.from_bytes(self._latest[:8], "little")
        self._post(
            io.FromScheduler([message for message in messages if type(message) in _FOR_CORE])
        )

    def _post(self, stimulus: io.WorkerStimulus) -> None:
        if not self._stimuli:
            self._loop.call_soon(self._step)
        self._stimuli.append(stimulus)

    def _step(self) -> None:
        stimuli, self._stimuli, now = self._stimuli, [], time.monotonic()
        for order in self._core.step(now, stimuli):
            match order:
                case io.Execute():
                    self._execute(order)
                case io.Report():
                    self._held += order.messages
                    if self._held and not order.held:
                        self._dialer.send(joined(self._held))
                        self._held = []
                case io.Fetch():
                    self._post(io.Fetched(order.fetch, order.values))
                case io.Knock():
                    self._post(io.Knocked(order.peer.worker, True))
                case WakeAt():
                    self._loop.call_later(order.time - now + 0.002, self._step)

    def _execute(self, order: io.Execute) -> None:
        names, micros = order.assignments, list[int]()
        while len(micros) < len(names) and sum(micros) < 1e6 * _BATCH_SECONDS:
            unit = order.unit_at(len(micros))
            micros += [int(self._micros[order.graph] * random.uniform(0.8, 1.2)) for _ in unit]
        done, skipped = names[: len(micros)], names[len(micros) :]
        sizes, marks = [VALUE_BYTES] * len(done), [1] * len(done)
        news = io.Executed(order.slot, order.generation, done, sizes, marks, micros, skipped)
        news.passed_on = [name for name in done if name in order.inner]
        self._loop.call_later(sum(micros) / 1e6, self._post, news)
