"""What is written to disk when a graph's data is many times the workers' memory."""

from tests.sim.test_units import MB, seconds_to_answer
from tidegraph.core.worker import memory
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

CHUNK = 10 * MB


def share_written(monkeypatch, workers, chunks, lag):
    """Each link of a chain reads a new load, and the load of ``lag`` links before."""
    inputs, written, spill = [[], [0]], [], memory._spill
    for n in range(1, chunks):
        inputs += [[], [2 * n - 1, 2 * n] + [2 * (n - lag)] * (0 < lag <= n)]

    def counting(w, values):
        written.extend(value.size for value in values if not value.on_disk)
        spill(w, values)

    monkeypatch.setattr(memory, "_spill", counting)
    world = World(Conditions(audit_stride=200))
    for n in range(workers):
        world.add_worker(Machine(f"w{n}", "host", slots=1, memory_limit=50 * CHUNK))
    world.run_for(2.0)
    plan = Plan("chain", inputs, [0.03, 0.002] * chunks, [CHUNK, 1000] * chunks, [0, 1] * chunks)
    seconds_to_answer(world, world.add_client().submit(plan))
    return sum(written) / (chunks * CHUNK)


def test_loads_do_not_run_far_ahead_of_a_running_sum(monkeypatch):
    assert share_written(monkeypatch, workers=6, chunks=400, lag=0) <= 0.02


def test_a_window_a_little_larger_than_memory_is_mostly_kept_there(monkeypatch):
    assert share_written(monkeypatch, workers=1, chunks=400, lag=36) <= 0.6
