"""A small night on the scheduler's core alone, with workers that answer at once and keep dying.

The clock runs faster than the core's processor time, so that a graph meets as many deaths as in a
full night. Run as ``python -m benchmarks.parts.night_core [GRAPHS [TASKS [LARGE_FRONTIER]]]``.
"""

import gc
import random
import sys
import time
from collections import deque
from itertools import count, cycle

import msgspec

from benchmarks.parts.scheduler_core import answers
from benchmarks.workloads.graphs import SHAPES, Graph
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id
from tidegraph.runtime.scheduler.inbox import Inbox

WORKERS, GAP, SPEED_UP, REPORT_SECONDS = 32, 5.0, 5, 100


def main(graphs: int = 16, tasks: int = 1_000_000, large_frontier: int = 30_000) -> None:
    core = SchedulerCore(io.SchedulerSettings(large_frontier=large_frontier))
    joins = (io.WorkerJoined(control.Peer(n, "", ""), 1, 4 << 30, 0.0) for n in count(1))
    core.step(0, [next(joins) for _ in range(WORKERS)])
    built = (shape(Graph(seed=1), tasks) for shape in SHAPES.values())
    compiled = cycle([compile_graph(graph.tasks, graph.outputs) for graph in built])
    inbox, urgent = Inbox(lambda: None), deque[io.SchedulerStimulus]()
    for client, graph in zip(range(1, graphs + 1), compiled, strict=False):
        name = graph_id(client, 1)
        submission = io.FromClient(client, [graph.submit(name)])
        core.step(0, [io.ClientJoined(client, f"user{client}"), submission])
        core.step(0, [io.FromClient(client, list(graph.structure(name)))])
        inbox.post(io.RecipesSpooled(name, graph.tasks))
    gc.disable()
    draw, now, death_at, report_at = random.Random(1), 0.0, GAP, 0.0
    while any(g.tally.outputs_left or not g.running for g in core.graphs.values()):
        if now >= death_at:
            death_at += GAP
            urgent += [io.WorkerExited(draw.choice(list(core.workers))), next(joins)]
        stimuli = [*urgent, *inbox.take()[0]]
        urgent.clear()
        began = time.thread_time()
        instructions = core.step(now, stimuli)
        for _ in range(2):  # as the log and the streams do
            msgspec.msgpack.encode((stimuli, instructions))
        now += SPEED_UP * (time.thread_time() - began) + 1e-4
        for sent in (x for x in instructions if isinstance(x, io.ToWorker)):
            for reply in answers(sent, 1024):
                if isinstance(reply, control.Pong):
                    urgent.append(io.FromWorker(sent.worker, [reply]))
                else:
                    inbox.post(
                        io.FromWorker(sent.worker, [reply]), len(getattr(reply, "tasks", ()))
                    )
        if now >= report_at:
            report_at += REPORT_SECONDS
            done, counters = sum(g.tally.done for g in core.graphs.values()), core.counters
            repeats, backups = counters["tasks recomputed"], counters["backups ordered"]
            print(f"{now:5.0f} s: {done:,} done, {repeats:,} repeats, {backups:,} backups")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
