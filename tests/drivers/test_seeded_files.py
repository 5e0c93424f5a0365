"""Tasks that skip existing files, on the real drivers and all three cores, under seeded faults.

Only the executor and the disk are modelled. A run undoes its task's earlier ones if its worker says
that it is their heir, and makes its file unless that is there. If it is refused, or skips a half
file, it raises, which ``Analysts`` accepts only of a run that no longer counts.
"""

import asyncio
import functools
import itertools
import time
from collections import Counter

import pytest

from tests.drivers import nemesis
from tests.drivers.cluster import Cluster
from tests.drivers.seeds import seeds
from tests.drivers.slots import VirtualPool, VirtualSlot
from tests.drivers.test_seeded_cluster import Analysts, check_nothing_is_left, strike
from tidegraph.eventlog import replay
from tidegraph.eventlog.reader import find_logs
from tidegraph.protocol.begun import (
    BegunFile,
    Change,
    Changes,
    Event,
    FileNews,
    How,
    Place,
    Run,
    SetAside,
    Settlement,
    Stage,
    Start,
)
from tidegraph.runtime.scheduler.state import writer
from tidegraph.runtime.worker import incarnation


class Disk:
    def __init__(self):
        self.files = {}  # by path: the log of the run that made it, and whether it is whole
        self.logs, self.counts = itertools.count(1), Counter()
        self.crashed = set()  # tasks


class WritingSlot(VirtualSlot):
    task = None  # that is running
    _writer = None

    def __init__(self, disk, *arguments, **options):
        super().__init__(*arguments, **options)
        self._disk = disk

    def execute(self, execute, *arguments):
        self._heirs = set(self._blobs.files.heirs.get(execute.graph, ()))
        super().execute(execute, *arguments)

    def kill(self, generation):
        if generation == self.generation and self._writer:
            self._blobs.files.died(self._writer)
            self._writer = None
        super().kill(generation)

    async def _work(self, assignment, recipe):
        run = Run(recipe.graph, recipe.task, assignment)
        self.task, self._writer = run[:2], run
        try:
            await self._undo(run)
            is_right = await self._write(run, recipe)
        except InterruptedError:
            self._disk.counts["refused"] += 1
            is_right = False
        await self._ask(run, Event.RETURNED if is_right else Event.RAISED, may_be_refused=False)
        self.task = self._writer = None
        return is_right

    async def _undo(self, run):
        files = self._disk.files
        heard = run.assignment in self._heirs and await self._ask(run, Event.INHERITS)
        for log, changes in heard.logs if heard else ():
            if log.stage is not Stage.SETTLED:
                await self._ask(run, Event.UNDOES, Settlement(log.id))
                for change in changes:
                    if files.get(change.path, [0])[0] == log.id:
                        del files[change.path]
                        self._disk.counts["undone"] += 1
                await self._ask(run, Event.SETTLES, Settlement(log.id, is_undone=True))

    async def _write(self, run, recipe):
        files, path = self._disk.files, b"/%d/%d" % run[:2]
        if path in files:
            return files[path][1] and await super()._work(run.assignment, recipe)
        log, begun = next(self._disk.logs), BegunFile(path, Place(), Start.MADE, time.time())
        about = Changes(log, [Change(1, How.MAKE, path)], [begun], is_first=True)
        await self._ask(run, Event.CHANGES, about)
        files[path] = own = [log, False]
        await asyncio.sleep(0.5)
        own[1] = await super()._work(run.assignment, recipe)
        return own[1]

    async def _ask(self, run, event, about=None, may_be_refused=True):
        loop = asyncio.get_running_loop()
        answer = loop.create_future()
        news = FileNews(run, event, about=about)
        self._blobs.files.tell(news, lambda heard: answer.done() or answer.set_result(heard))
        if (heard := await answer).is_superseded and may_be_refused:
            raise InterruptedError
        while may_be_refused and loop.time() > self._lease:
            await asyncio.sleep(0.1)
        return heard


def visit(disk, order, send):
    left = [x if x.path in disk.files else None for x in order.files]
    asyncio.get_running_loop().call_later(0.05, send, SetAside(order.ticket, left))


async def crash_executors(disk, cluster, _):
    """No task twice, or it might be taken for the cause."""
    for process in cluster.workers:
        holdings = process.worker.holdings
        for slot in holdings._executors.slots if holdings and not process.frozen else ():
            if slot.task and slot.task not in disk.crashed:
                disk.crashed.add(slot.task)
                process.call(slot.kill, slot.generation)


@pytest.mark.parametrize("seed", seeds(2, 10))
def test_no_task_skips_a_half_file_and_no_log_is_left(seed, tmp_path, monkeypatch, caplog):
    cluster, disk = Cluster(seed, tmp_path, monkeypatch, caplog, durable=True), Disk()
    monkeypatch.setattr(incarnation, "Slot", functools.partial(WritingSlot, disk, cluster.witness))
    monkeypatch.setattr(
        VirtualPool, "set_aside", staticmethod(functools.partial(visit, disk)), raising=False
    )
    monkeypatch.setattr(writer, "_SNAPSHOT_SECONDS", cluster.rng.choice([3.0, 300.0]))
    crash = functools.update_wrapper(functools.partial(crash_executors, disk), crash_executors)
    faults = [nemesis.kill, nemesis.drain, nemesis.restart_scheduler, crash]
    faults += [nemesis.long_freeze, nemesis.long_partition, nemesis.cut]

    async def run():
        await (analysts := Analysts(cluster, (12, [0, 1, 3000]))).start()
        struck = []
        for _ in range(12):
            await asyncio.sleep(cluster.rng.uniform(0, 4))
            struck.append(asyncio.ensure_future(strike(cluster, faults)))
        await asyncio.gather(*struck)
        await analysts.finish()
        await check_nothing_is_left(cluster)
        core = cluster.driver.files._files
        assert not (core.logs.by_id or core.waiting or core.begun.runs(troubled_too=False))
        assert not any(x.worker.holdings._blobs.files._asked for x in cluster.workers)

    cluster.run(run())
    print(disk.counts)
    logs = find_logs(tmp_path / "logs", of_files_too=True)
    assert not [error for log in logs if (error := replay.check(log).error)]
