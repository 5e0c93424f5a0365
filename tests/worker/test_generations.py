"""A core hears of an executor's death a step late, so its orders can name one that has gone."""

import asyncio
import os

from tests.support.loops import on_loop, until
from tests.worker.rig import Bench
from tidegraph.protocol.worker_io import Execute


@on_loop
async def test_orders_for_a_dead_executor_do_not_reach_its_successor(tmp_path):
    async with Bench() as bench:
        await bench.call(os.getpid)
        bench.slot.kill(stale := bench.slot.generation)
        await until(bench.deaths)
        successor = await bench.call(os.getpid)

        graph = bench.load({"write": (os.mkdir, str(tmp_path / "written"))})
        execute = Execute(0, stale, graph.id, [0], [graph.names["write"]], [[]])
        bench.slot.execute(execute, graph.recipes, graph.preamble)
        bench.slot.kill(stale)
        await asyncio.sleep(0.2)
        assert await bench.call(os.getpid) == successor
        assert not (tmp_path / "written").exists()
