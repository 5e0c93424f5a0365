"""When late workers are used, in the simulator. The ``late_worker`` scenarios have the rest."""

from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan


def test_a_backlog_is_priced_by_the_tasks_that_wait_and_not_by_those_that_finished_last():
    world = World(Conditions(audit_stride=50))
    prompt, late = (world.add_worker(Machine(name, name, 1, 16 << 30)) for name in "ab")
    late.troubled, late.up.lag = True, 2.0
    world.run_for(4)
    pairs = 100  # of a slow load and a quick sum
    inputs = [[task - 1] * (task % 2) for task in range(2 * pairs)]
    plan = Plan("graph", inputs, [1.0, 1e-4] * pairs, [8000] * len(inputs), [0, 1] * pairs)
    job = world.add_client().submit(plan)
    world.run_for(2 * pairs)
    assert job.answer is not None
    finished = {name: w.finished for name, w in world.scheduler.core.workers.items()}
    assert finished[late.id] > finished[prompt.id] // 4
