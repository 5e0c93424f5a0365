"""A large graph of quick tasks, among a crowd of small graphs that keeps every slot busy."""

from random import Random
from statistics import median

from tests.scheduler.stepping import Stepper
from tests.scheduler.test_debts import submit
from tidegraph.core.scheduler import tuning

WORKERS, CROWD = 16, 48
FEW_RUNS = tuning.PROMPT_CLUSTER_RUNS // WORKERS


def beside_a_crowd(seconds_a_step):
    """The large graph, all the slot time used while it ran, and the size of each of its blocks."""
    cluster, rng = Stepper(WORKERS, slice_size=100_000), Random(0)
    large, small, blocks, before = None, [], [], 0
    for step in range(1000):
        small = [g for g in small if not g.collecting]
        small += [submit(cluster, "lab", rng.randint(5, 20)) for _ in range(CROWD - len(small))]
        user = cluster.core.users["lab"]
        if step == 200:
            large, before = submit(cluster, "lab", 100_000), user.busy_micros
        orders = cluster.step(step * seconds_a_step, lambda g: 100_000 if len(g.state) < 99 else 10)
        blocks += [len(order.tasks) for _, order in orders if large and order.graph == large.id]
        if large and large.collecting:
            return large, user.busy_micros - before, blocks
    raise AssertionError("it never ended")


def test_it_has_its_share_of_the_time_though_its_blocks_are_short():
    large, used, _ = beside_a_crowd(0.2)
    assert large.tally.work > 0.6 * used / CROWD  # its messages are billed too


def test_its_blocks_are_kept_small_only_while_reports_flood_the_scheduler():
    assert median(beside_a_crowd(0.2)[2]) > 4 * FEW_RUNS
    assert median(beside_a_crowd(0.05)[2]) <= FEW_RUNS
