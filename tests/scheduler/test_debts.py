"""A graph's first runs pay for a new executor's imports, and would take minutes to live down."""

import pytest

from tests.scheduler.stepping import Stepper


def submit(cluster, user, count):
    keys = [("x", i) for i in range(count)]
    return cluster.submit(user, dict.fromkeys(keys, (abs, 1)), keys)


def after_a_slow_start(rival, tasks, slots, always=False):
    """The two graphs 30 s later, on workers that finish 50 ms tasks as fast as they are given."""
    cluster = Stepper(slots)
    debtor, other = submit(cluster, "debtor", tasks), submit(cluster, rival, 5000 * slots)

    def micros_of(graph):
        return 300_000_000 if graph is debtor and (always or not debtor.tally.done) else 50_000

    for step in range(300):
        cluster.step(step / 10, micros_of)
    return debtor, other


@pytest.mark.parametrize("rival", ["debtor", "another user"])
def test_a_graph_billed_for_a_few_slow_runs_does_not_starve(rival):
    small, large = after_a_slow_start(rival, 20, slots=1)
    assert small.collecting
    assert not large.collecting


def test_a_debt_to_another_user_is_still_paid():
    debtor, rival = after_a_slow_start("another user", 5000, slots=5)
    assert 100 < debtor.tally.done < rival.tally.done / 10


def test_tasks_that_are_all_long_do_not_keep_earning_a_turn():
    debtor, _ = after_a_slow_start("another user", 5000, slots=1, always=True)
    assert debtor.tally.done <= 4  # its first window, and one more out of turn


def test_the_deepest_of_several_debtors_has_its_turn():
    cluster = Stepper(1)
    graphs = [submit(cluster, f"user {n}", 10 if n == 5 else 5000) for n in range(1, 6)]
    debts = {graph: 100_000_000 * n for n, graph in enumerate(graphs)}
    for step in range(600):
        cluster.step(step / 10, lambda graph: 50_000 + debts.pop(graph, 0))
    assert graphs[-1].collecting


@pytest.mark.parametrize(("users", "most"), [(2, 16), (32, 4)])
def test_among_many_users_each_keeps_to_a_few_workers_and_still_gets_a_share(users, most):
    cluster = Stepper(16)
    graphs = [submit(cluster, f"user {n}", 5000) for n in range(users)]
    for step in range(100):
        cluster.step(step / 10, lambda _: 50_000)
    assert most / 4 <= sum(len(graph.loads) for graph in graphs) / users <= most
    done = [graph.tally.done for graph in graphs]
    assert max(done) - min(done) <= 400  # 20 s
