"""An analyst's Python that never starts is their task's error, and no fault of the worker's."""

import asyncio

from chaos import environments
from tests.worker.rig import Bench
from tidegraph.protocol.worker_io import Execute
from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.executor.messages import Variant
from tidegraph.values import decode_failure


def test_one_that_hangs_is_given_up(tmp_path):
    prefix = environments.make(tmp_path, 1)
    (environments.libraries(prefix) / "hang.pth").write_text("import time; time.sleep(600)\n")

    async def scenario():
        async with Bench() as bench:
            graph = bench.load({"x": (abs, -1)})
            order = Execute(0, 0, graph.id, [graph.tasks["x"]], [name := graph.names["x"]], [[]])
            bench.slot.execute(order, graph.recipes, graph.preamble, variant=Variant(str(prefix)))
            while not bench.slot._executor.is_entering:
                await asyncio.sleep(0.01)
            now = clock()
            while not bench.deaths():
                bench.slot.tick(now := now + 0.5)
                assert not bench.slot.stalled
                await asyncio.sleep(0.001)
            assert (bench.raised(), bench.deaths()[0].culprit) == ([name], 0)
            assert "hangs for 120 s" in str(decode_failure(bench.store.memory[name], "x"))
            assert await bench.call(abs, -2) == 2

    asyncio.run(scenario())
