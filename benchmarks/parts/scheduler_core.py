"""The scheduler's core alone, with workers that finish everything at once.

It shows what a task costs the core, and how large its batches are, without the noise of processes.
Run as ``python -m benchmarks.parts.scheduler_core [TASKS [WORKERS [BATCH]]]``.
"""

import gc
import sys
import time
from collections import deque

from benchmarks.workloads.graphs import SHAPES, Graph
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id

REPORTS_PER_STEP = 4


def answers(sent: io.ToWorker, batch: int) -> list[control.WorkerMessage]:
    replies: list[control.WorkerMessage] = []
    for message in sent.messages:
        match message:
            case control.Assign(graph, first, tasks):
                for start in range(0, len(tasks), batch):
                    part = tasks[start : start + batch]
                    names = list(range(first + start, first + start + len(part)))
                    ones = [1] * len(part)
                    replies.append(
                        control.Finished(graph, part, names, [9] * len(part), ones, ones)
                    )
            case control.Replicate(graph, tasks, assignments):
                replies.append(control.Copied(graph, tasks, assignments))
            case control.Ping():
                replies.append(control.Pong(message.sent, 0.0, 0, 0))
            case control.Retract():
                replies.append(control.Retracted(message.ticket))
    return replies


def measure(shape: str, tasks: int, workers: int, batch: int) -> str:
    graph = SHAPES[shape](Graph(seed=1), tasks)
    compiled = compile_graph(graph.tasks, graph.outputs)
    name = graph_id(1, 1)
    core = SchedulerCore(io.SchedulerSettings(lease=3600))
    peers = [control.Peer(worker, "", "") for worker in range(1, workers + 1)]
    inbox: deque[io.SchedulerStimulus] = deque(io.WorkerJoined(p, 1, 1 << 32, 0.0) for p in peers)
    inbox += [io.ClientJoined(1, "analyst"), io.FromClient(1, [compiled.submit(name)])]
    spent = longest = 0.0
    reports = 0
    gc.freeze()
    while True:
        stimuli = [inbox.popleft() for _ in range(min(len(inbox), REPORTS_PER_STEP))]
        started = time.thread_time()
        instructions = core.step(spent, stimuli)
        took = time.thread_time() - started
        spent, longest = spent + took, max(longest, took)
        for instruction in instructions:
            match instruction:
                case io.ToWorker():
                    replies = answers(instruction, batch)
                    reports += len(replies)
                    inbox += [io.FromWorker(instruction.worker, [reply]) for reply in replies]
                case io.ToClient(_, [jobs.Admitted()]):
                    inbox += [io.FromClient(1, [chunk]) for chunk in compiled.structure(name)]
                    inbox.append(io.RecipesSpooled(name, compiled.tasks))
                case io.ToClient():
                    return (
                        f"{shape:8} {1e6 * spent / compiled.tasks:6.2f} us/task"
                        f" {compiled.tasks / reports:7.1f} tasks/report"
                        f" longest step {1e3 * longest:5.1f} ms"
                    )


def main(tasks: int = 200_000, workers: int = 16, batch: int = 256) -> None:
    for shape in SHAPES:
        print(measure(shape, tasks, workers, batch))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
