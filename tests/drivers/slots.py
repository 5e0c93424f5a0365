"""Slots that run the virtual cluster's programs without a process, which would need real time."""

import asyncio

import msgspec
from xxhash import xxh3_64_intdigest

from tests.drivers.programs import BLOB, NONE, Recipe, value_of
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.protocol.worker_io import Executed, ExecutorDied
from tidegraph.runtime.worker.graphs import Blobs
from tidegraph.values.segments import view_of

_decode = msgspec.msgpack.Decoder(Recipe).decode


class _Processless:
    """With no process there is nothing to tend or to measure, so any other method gives 0."""

    libraries: frozenset[str] = frozenset()  # that a fork server has preloaded

    def __getattr__(self, _):
        return lambda *_: 0


class VirtualPool(_Processless):
    """Stands in for an ``ExecutorPool``."""

    resting, hopeless, server = True, False, _Processless()

    def __init__(self, *arguments, **_):
        (self.blobs,) = (argument for argument in arguments if isinstance(argument, Blobs))
        self.slots = []

    def close(self):
        for slot in self.slots:
            slot.stop()
        return asyncio.sleep(0)


class VirtualSlot(_Processless):
    """Stands in for a ``Slot`` and its executor. It obeys its lease."""

    serving = 0

    stalled = False

    def __init__(self, witness, index, store, pool, post, *_, **__):
        self.generation = 0
        pool.slots.append(self)
        self._witness, self._index, self._store = witness, index, store
        self._blobs, self._post = pool.blobs, post
        self._lease = 0.0
        self._running, self._culprit = None, 0

    @property
    def resting(self):
        return self._running is None

    def execute(self, execute, recipes, preamble, *_):
        if execute.generation != self.generation:
            return
        assert self._running is None, "a slot runs one batch at a time"
        recipes = [_decode(recipes[assignment]) for assignment in execute.assignments]
        assert [(r.graph, r.task) for r in recipes] == [(execute.graph, t) for t in execute.tasks]
        values = {0: NONE}
        for value in {v for inputs in execute.inputs for v in inputs} - {0, *execute.assignments}:
            values[value] = bytes(view_of(self._store.memory[value]))
        self._running = asyncio.create_task(self._run(execute, recipes, preamble, values))
        self._running.add_done_callback(lambda task: task.cancelled() or task.result())

    async def _run(self, execute, recipes, preamble, values):
        loop, store = asyncio.get_running_loop(), self._store
        began, done, sizes, marks, micros, raised = loop.time(), [], [], [], [], 0
        for run, recipe, sources in zip(execute.assignments, recipes, execute.inputs, strict=True):
            blob = b""
            if recipe.manner == "blob":
                self._blobs.get(recipe.graph, BLOB, _settling(pulled := loop.create_future()))
                blob = await pulled
            if loop.time() > self._lease or (done and loop.time() > began + 0.005):
                break
            self._witness.started(recipe)
            self._culprit = run
            if not await self._work(run, recipe) or blob is None:
                raised = run
                break
            inputs = [values[source] for source in sources]
            draw = run if recipe.manner == "random" else 0
            values[run] = value = value_of(recipe, [preamble, *inputs], blob, draw)
            self._witness.made(recipe, inputs, draw, value)
            done.append(run)
            sizes.append(len(value) if recipe.size else NONE_SIZE)
            marks.append(xxh3_64_intdigest(value))
            micros.append(int(recipe.seconds * 1e6))
        if raised:
            store.add({raised: b"raised %d" % recipe.task})
        for run in done:
            stored, view = store.pool.allocate(run, len(values[run]))
            view[:] = values[run]
            store.pool.seal(run, stored)
            store.add({run: stored})
        skipped = execute.assignments[len(done) + bool(raised) :]
        self._running, self._culprit = None, 0
        self._post(
            Executed(self._index, self.generation, done, sizes, marks, micros, skipped, raised)
        )

    async def _work(self, assignment, recipe):
        """False if it raises."""
        await asyncio.sleep(recipe.seconds)
        return recipe.manner != "raise"

    def kill(self, generation):
        if generation == self.generation:
            self.stop()
            self._post(ExecutorDied(self._index, generation, self._culprit, -9))
            self.generation, self._culprit = generation + 1, 0

    def extend_lease(self, until):
        self._witness.leased(until)
        self._lease = until

    def stop(self):
        if self._running is not None:
            self._running.cancel()
            self._running = None


def _settling(future):
    def settle(stored):
        if not future.done():
            future.set_result(None if isinstance(stored, str) else bytes(view_of(stored)))

    return settle
