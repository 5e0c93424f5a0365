"""A graph's first runs pay for a new executor's imports, and would take minutes to live down."""

import pytest

from benchmarks.parts.scheduler_core import answers
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.graph.compiler import compile_graph
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id

DEBTOR, RIVAL = graph_id(1, 1), graph_id(2, 1)


def after_a_slow_start(rival, tasks, slots, always=False):
    """The two graphs 30 s later, on workers that finish 50 ms tasks as fast as they are given."""
    core = SchedulerCore(io.SchedulerSettings())
    core.step(0, [io.WorkerJoined(control.Peer(w, "", ""), 1, 1 << 32, 0.0) for w in slots])
    core.step(0, [io.ClientJoined(1, "debtor"), io.ClientJoined(2, rival)])
    stimuli = []
    for client, name, count in ((1, DEBTOR, tasks), (2, RIVAL, 5000 * len(slots))):
        keys = [("x", i) for i in range(count)]
        compiled = compile_graph(dict.fromkeys(keys, (abs, 1)), keys)
        core.step(0, [io.FromClient(client, [compiled.submit(name)])])
        stimuli.append(io.FromClient(client, list(compiled.structure(name))))
        stimuli.append(io.RecipesSpooled(name, count))
    for step in range(300):
        instructions, stimuli = core.step(step / 10, stimuli), []
        for sent in instructions:
            if isinstance(sent, io.ToWorker):
                stimuli.append(io.FromWorker(sent.worker, answers(sent, batch=1)))
                for report in stimuli[-1].messages:
                    if isinstance(report, control.Finished):
                        cold = report.graph == DEBTOR and (always or not core.graphs[DEBTOR].done)
                        report.micros = [300_000_000 if cold else 50_000]
    return core.graphs[DEBTOR], core.graphs[RIVAL]


@pytest.mark.parametrize("rival", ["debtor", "another user"])
def test_a_graph_billed_for_a_few_slow_runs_does_not_starve(rival):
    small, large = after_a_slow_start(rival, 20, slots=[1])
    assert small.collecting
    assert not large.collecting


def test_a_debt_to_another_user_is_still_paid():
    debtor, rival = after_a_slow_start("another user", 5000, slots=range(1, 6))
    assert 100 < debtor.done < rival.done / 10


def test_tasks_that_are_all_long_do_not_keep_earning_a_turn():
    debtor, _ = after_a_slow_start("another user", 5000, slots=[1], always=True)
    assert debtor.done <= 4  # its first window, and one more out of turn


def test_the_deepest_of_several_debtors_has_its_turn():
    core = SchedulerCore(io.SchedulerSettings())
    core.step(0, [io.WorkerJoined(control.Peer(1, "", ""), 1, 1 << 32, 0.0)])
    debts, stimuli = {graph_id(n, 1): 100_000_000 * (n - 1) for n in range(1, 6)}, []
    for client, name in enumerate(debts, 1):
        keys = [("x", i) for i in range(10 if client == 5 else 5000)]
        compiled = compile_graph(dict.fromkeys(keys, (abs, 1)), keys)
        core.step(0, [io.ClientJoined(client, f"user {client}")])
        core.step(0, [io.FromClient(client, [compiled.submit(name)])])
        stimuli.append(io.FromClient(client, list(compiled.structure(name))))
        stimuli.append(io.RecipesSpooled(name, len(keys)))
    for step in range(600):
        instructions, stimuli = core.step(step / 10, stimuli), []
        for sent in [each for each in instructions if isinstance(each, io.ToWorker)]:
            stimuli.append(io.FromWorker(1, answers(sent, batch=1)))
            for report in stimuli[-1].messages:
                if isinstance(report, control.Finished):
                    report.micros = [50_000 + debts.pop(report.graph, 0)]
    assert core.graphs[graph_id(5, 1)].collecting
