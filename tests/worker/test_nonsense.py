"""Nothing that a task does or sends ends its worker, or hangs its slot."""

import asyncio
import os
import stat
import sys
import threading
import time

import cloudpickle
import msgspec
import pytest

from tests.support.loops import on_loop, until
from tests.worker.rig import Bench
from tidegraph.protocol.worker_io import DrainRequested
from tidegraph.runtime.executor import current, messages
from tidegraph.runtime.worker import executors, slot
from tidegraph.values import segments

cloudpickle.register_pickle_by_value(sys.modules[__name__])


def runner():
    return current.describe.__self__


def stray_write(data):
    for fd in range(3, 64):
        if os.path.exists(f"/proc/self/fd/{fd}") and stat.S_ISSOCK(os.fstat(fd).st_mode):
            os.write(fd, data)
    time.sleep(60)


def send(make, times=1):
    data = make(runner()._graph.id)
    data = data if isinstance(data, bytes) else msgspec.msgpack.encode(data)
    for _ in range(times):
        runner()._channel._write(messages.LENGTH.pack(len(data)) + data)
    time.sleep(60)


def small_segment():
    from tidegraph.runtime.executor import runner as module

    module.encode = lambda value, *_, real=module.encode: module.Parts([x := real(value)], len(x))
    return 1


MISDEEDS = {
    "a line": (stray_write, b"INFO: finished step 1\n"),
    "a byte": (stray_write, b"\1"),
    "zeros": (stray_write, bytes(8)),
    "nesting": (send, lambda _: b"\x93\xa8Imported\x90" + b"\x91" * 2000 + b"\x00"),
    "a large error": (send, lambda _: ("Raised", bytes(65 << 20))),
    "a large print": (send, lambda graph: ("Printed", graph, 0, "stdout", "x" * (1 << 20))),
    "a wild print": (send, lambda graph: ("Printed", graph, (1 << 64) - 1, "stdout", "x")),
    "endless asking": (send, lambda graph: ("WantBlob", graph, 12345), 100_000),
    "an early end": (send, lambda _: b""),
    "a small segment": (small_segment,),
}


@pytest.mark.parametrize("misdeed", MISDEEDS)
@on_loop
async def test_nonsense_is_a_crash_of_its_task(misdeed):
    async with Bench() as bench, asyncio.timeout(30):
        graph = bench.load({"odd": MISDEEDS[misdeed]})
        await bench.batch(graph, ["odd"])
        assert [death.culprit for death in bench.deaths()] == [graph.names["odd"]]
        assert not bench.printed
        assert await bench.call(abs, -1) == 1


@on_loop
async def test_an_executor_that_never_says_that_its_batch_has_ended_is_ended(monkeypatch):
    def mute():
        runner()._channel.ring = threading.Event().wait
        return 42

    monkeypatch.setattr(slot, "_STUCK_SECONDS", 0.2, raising=False)
    async with Bench() as bench, asyncio.timeout(30):
        bench.start(graph := bench.load({"mute": (mute,)}), ["mute"])
        while not bench.deaths():
            bench.slot.tick(slot.clock())
            await asyncio.sleep(0.02)
        assert (bench.value(graph, "mute"), bench.deaths()[0].culprit) == (42, 0)


@on_loop
async def test_executors_that_exit_after_their_results_are_no_false_starts(monkeypatch):
    def leave():
        runner()._channel.ring = lambda: os._exit(3)

    monkeypatch.setattr(slot, "_MOST_FALSE_STARTS", 1)
    async with Bench() as bench:
        bench.start(bench.load({"leave": (leave,)}), ["leave"])
        await until(bench.deaths)
        assert not [news for news in bench.news if isinstance(news, DrainRequested)]


@on_loop
async def test_a_huge_value_has_a_segment_whatever_the_budget(monkeypatch):
    monkeypatch.setattr(segments, "HUGE", 2 << 20, raising=False)
    async with Bench() as bench:
        bench.store.pool._budget = 0
        graph = bench.load({"huge": (bytes, 3 << 20), "size": (len, "huge")})
        await bench.run(graph, ["huge"])
        assert isinstance(bench.store.memory[graph.names["huge"]], segments.Segment)
        assert await bench.run(graph, ["size"]) == {"size": 3 << 20}
        assert isinstance(bench.store.pool.allocate(9, 3 << 20)[0], segments.Segment)


@on_loop
async def test_inputs_that_cannot_be_sent_are_a_crash_of_their_task(monkeypatch):
    def refuse(*_):
        raise msgspec.EncodeError("too long")

    async with Bench() as bench:
        monkeypatch.setattr(executors.Executor, "send_batch", refuse)
        await bench.batch(graph := bench.load({"x": (abs, -1)}), ["x"])
        assert [death.culprit for death in bench.deaths()] == [graph.names["x"]]
