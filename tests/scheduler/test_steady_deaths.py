"""Graphs that outlast their workers many times over must still end, without much repeated work.

The core runs against workers that answer at once. Time is virtual, and passes with the tasks
reported, as it does for a graph that has a small share of a busy scheduler.
"""

import random

import pytest

from benchmarks.parts.scheduler_core import answers
from benchmarks.workloads.graphs import SHAPES, Graph
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id

TASKS = 100_000
WORKERS = 16
TASKS_A_SECOND = 2000
STEP_SECONDS = 0.01
DEATH_GAP = 2.0


def joined(worker):
    return io.WorkerJoined(control.Peer(worker, "", ""), 1, 1 << 32, 0.0)


def start(shape, graphs=1, tasks=TASKS, **settings):
    graph = SHAPES[shape](Graph(seed=1), tasks)
    compiled = compile_graph(graph.tasks, graph.outputs)
    core = SchedulerCore(io.SchedulerSettings(**settings))
    stimuli = [*map(joined, range(1, WORKERS + 1)), io.ClientJoined(1, "analyst")]
    names = [graph_id(1, number) for number in range(1, graphs + 1)]
    core.step(0, [*stimuli, io.FromClient(1, [compiled.submit(name) for name in names])])
    stimuli = [io.FromClient(1, list(compiled.structure(name))) for name in names]
    return core, stimuli + [io.RecipesSpooled(name, compiled.tasks) for name in names]


def replies(instructions):
    sent = [each for each in instructions if isinstance(each, io.ToWorker)]
    return [io.FromWorker(each.worker, answers(each, batch=256)) for each in sent]


@pytest.mark.parametrize("shape", SHAPES)
def test_a_graph_ends_though_a_worker_dies_every_few_seconds(shape):
    core, stimuli = start(shape)
    (g,) = core.graphs.values()
    draw, now, deaths = random.Random(1), 0.0, 0
    while not g.collecting:
        if now > (deaths + 1) * DEATH_GAP:
            deaths += 1
            stimuli += [io.WorkerExited(draw.choice(list(core.workers))), joined(WORKERS + deaths)]
        before = core.finished
        stimuli = replies(core.step(now, stimuli))
        now += STEP_SECONDS + (core.finished - before) / TASKS_A_SECOND
        assert g.tally.recomputed < TASKS
    assert deaths > WORKERS


def test_a_lone_newcomer_finds_the_tasks_that_were_queued_for_the_dead():
    core, stimuli = start("stencil", tasks=20_000, bulk=1, slice_size=100)
    (g,) = core.graphs.values()
    g.profile.bulky = True  # or it would have one queue for all
    while g.tally.done < 5000:
        stimuli = replies(core.step(0, stimuli))
    core.step(0, [*stimuli, *map(io.WorkerExited, core.workers)])
    homes = sorted(g.queues.homes.items(), key=lambda queue: -queue[1][0])  # the lowest last
    g.queues.homes = dict(homes)
    assert len(homes) > 1
    stimuli = [joined(WORKERS + 1)]
    for step in range(5000):
        stimuli = replies(core.step(step / 100, stimuli))
    assert g.collecting


def test_a_sweep_of_large_graphs_that_hold_little_takes_few_steps():
    """Nothing is mended until a sweep ends, and the next death starts it again."""
    core, stimuli = start("stencil", graphs=10, slice_size=300)
    while core.finished < 10_000 or core.building:
        stimuli = replies(core.step(0, stimuli))
    core.step(0, [io.WorkerExited(1)])
    for _ in range(10):
        core.step(0, [])
    assert all(g.repairs.sweep_cursor < 0 for g in core.graphs.values())


def share_a_cluster(large_frontier):
    """Four users' shuffles and a fifth's tree. Gives when each ended, and the most values held."""
    core = SchedulerCore(io.SchedulerSettings(large_frontier=large_frontier))
    core.step(0, map(joined, range(1, WORKERS + 1)))
    stimuli = []
    for client, shape in enumerate(["shuffle"] * 4 + ["tree"], 1):
        graph, name = SHAPES[shape](Graph(seed=1), 60_000), graph_id(client, 1)
        compiled = compile_graph(graph.tasks, graph.outputs)
        submission = io.FromClient(client, [compiled.submit(name)])
        core.step(0, [io.ClientJoined(client, f"user{client}"), submission])
        stimuli.append(io.FromClient(client, list(compiled.structure(name))))
        stimuli.append(io.RecipesSpooled(name, compiled.tasks))
    draw, now, deaths, ended, peak = random.Random(1), 0.0, 0, {}, 0
    while len(ended) < 5:
        if now > (deaths + 1) * DEATH_GAP:
            deaths += 1
            stimuli += [io.WorkerExited(draw.choice(list(core.workers))), joined(WORKERS + deaths)]
        before = core.finished
        stimuli = replies(core.step(now, stimuli))
        now += STEP_SECONDS + (core.finished - before) / (2 * TASKS_A_SECOND)
        running = [g for g in core.graphs.values() if g.id not in ended]
        ended |= {g.id: now for g in running if g.collecting}
        peak = max(peak, sum(g.cuts.frontier for g in running))
        assert all(now - g.user.progress_at < 30 for g in running)
    return [ended[name] for name in sorted(ended)], peak


def test_large_graphs_take_turns_and_nobody_ends_much_later_for_it():
    (shared, crowded), (queued, peak) = share_a_cluster(10**9), share_a_cluster(2000)
    assert peak < 0.7 * crowded
    assert all(after < 1.1 * before for before, after in zip(shared, queued, strict=True))
    assert min(queued) < 0.7 * min(shared)
