"""Flaws that random runs found in the cores, each reduced to the few steps that show it."""

import pytest

from tidegraph.core.worker.machine import WorkerCore
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.control import Assign, Ping, Preempt
from tidegraph.protocol.names import WRITES
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.sim.cluster.liveness import settle
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan


@pytest.mark.parametrize("width", [8, 31, 32, 33, 64, 100])
@pytest.mark.parametrize("twice", [False, True])
def test_an_input_listed_twice_is_refused_wherever_the_slices_fall(width: int, twice: bool) -> None:
    world = World(Conditions(SchedulerSettings(slice_size=1)))  # 32 edges at a time
    world.add_worker(Machine("w1", "host1"))
    shape = [[]] * width + [[*range(width), *[0] * twice]]
    count = len(shape)
    plan = Plan("fan", shape, [0.0] * count, [8] * count, [0] * count, malformed=twice)
    job = world.add_client().submit(plan)
    settle(world)
    assert job.outcome == ("cut off by the scheduler" if twice else "answered")


def test_a_file_found_damaged_during_a_load_is_written_again_before_its_value_is_evicted() -> None:
    core = WorkerCore(io.WorkerSettings(worker=1, slots=1, memory_limit=10_000))

    def step(*stimuli: io.WorkerStimulus) -> dict[type, io.WorkerInstruction]:
        return {type(instruction): instruction for instruction in core.step(0.0, stimuli)}

    step(io.FromScheduler([Ping(0.0, 0.0), Assign(1, 1, [0], [0], [0], [], [], [])]))
    spill = step(io.Executed(0, 0, [1], [7000], [0], [1], []))[io.Spill]
    assert io.Evict in step(io.Spilled(spill.spill, True))
    load = step(io.FromScheduler([Assign(1, 2, [1], [0], [1], [1], [1], [7000])]))[io.Load]
    step(io.SpillDamaged([1]))
    assert io.Execute in step(io.Loaded(load.load, []))
    instructions = step(io.Executed(0, 0, [2], [8], [0], [1], []))
    assert io.Spill in instructions and io.Evict not in instructions


def test_an_executor_seen_to_pass_the_limit_only_once_it_is_idle_is_recycled() -> None:
    core = WorkerCore(io.WorkerSettings(worker=1, slots=1, memory_limit=10_000))
    sample = io.MemorySampled(0, [11_000], [0])
    core.step(0.0, [sample])
    assert io.KillExecutor(0, 0) in core.step(1.0, [sample])


@pytest.mark.parametrize("flags", [0, WRITES])
def test_a_batch_is_not_preempted_while_it_may_have_gone_on_to_a_write(flags: int) -> None:
    """Batches are cut short too soon for random runs to find one that is this old."""
    core = WorkerCore(io.WorkerSettings(worker=1, slots=1, memory_limit=10_000))
    assign = Assign(1, 1, [0, 1], [0, flags], [0, 1], [1], [1], [0])
    instructions = core.step(0.0, [io.FromScheduler([Ping(0.0, 0.0), assign])])
    assert [x.assignments for x in instructions if type(x) is io.Execute] == [[1, 2]]
    killed = io.KillExecutor(0, 0) in core.step(0.0, [io.FromScheduler([Preempt(1)])])
    assert killed == (not flags)


def test_an_output_retired_while_it_is_being_restored_is_released_once_it_is_back() -> None:
    settings = SchedulerSettings(storage=True, checkpoint_seconds=1.0)
    world = World(Conditions(settings, audit_stride=1))
    holder, client = world.add_worker(Machine("w1", "host1")), world.add_client()
    kept = Plan("kept", [[], []], [5.0, 5.0], [2000, 2000], [0, 0], persist=True)
    reader = Plan("reader", [[], [0]], [0.0, 100.0], [2000, 8], [0, 0], imports={0: (kept, 0)})
    source, job = client.submit(kept), client.submit(reader)
    world.run_for(40.0)
    holder.kill()
    world.run_for(30.0)
    client.retire(source)
    world.run_for(1.0)
    world.add_worker(Machine("w2", "host2"))
    settle(world)
    assert job.outcome == "answered" and world.scheduler.core.counters["values restored"] == 2
