"""Tasks that need resources, on the core alone, with workers that finish at random and die.

Some values come out differently each time, so a death can fence one graph while the other goes on.
"""

import random
from array import array
from collections import defaultdict

import pytest
from msgspec.structs import replace

from tests.scheduler.stepping import joined
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.core.scheduler.tuning import PINNED_TASKS
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.resources import SLOTS, covers
from tidegraph.sim.checks.audit_scheduler import audit_scheduler
from tidegraph.sim.model.ledger import Ledger

NEEDS = [{"GPU": 1.0}, {"GPU": 0.5, "licence": 1.0}]
EQUIPPED = {"GPU": 2.0, "licence": 1.0}


class Play:
    def __init__(self, seed):
        self.draw, self.now, self.wake_at = random.Random(seed), 0.0, 0.0
        self.core = SchedulerCore(io.SchedulerSettings(lease=1500.0, checkpoint_seconds=0.0))
        self.ledgers, self.offers, self.runs, self.needs = {}, {}, {}, {}
        self.given = defaultdict(set)  # workers, by graph
        self.placed = []  # each assignment's graph and task, and its worker
        self.stops = []  # answers to cancellations, which are slow to come
        self.step(io.ClientJoined(1, "analyst"))

    def join(self, resources, **traits):
        worker = len(self.offers) + 1
        self.ledgers[worker], self.offers[worker] = Ledger(), resources
        self.step(replace(joined(worker), slots=4, resources=resources, **traits))

    def submit(self, job, harmless=False):
        draw, graph, tasks = self.draw, graph_id(1, job), {}
        for number in range(40):
            tasks[f"t{number}"] = (max, 0, *draw.sample(list(tasks), min(number, number % 3)))
        compiled = compile_graph(tasks, list(tasks))
        needy = {task: draw.randrange(2) for task in draw.sample(range(compiled.tasks), 20)}
        self.needs.update({(graph, task): NEEDS[index] for task, index in needy.items()})
        pairs = array("i", [x for pair in needy.items() for x in pair]).tobytes()
        submit = replace(compiled.submit(graph), needs=NEEDS, needy=pairs)
        request = io.FromClient(1, [submit, *compiled.structure(graph)])
        self.step(request, io.RecipesSpooled(graph, compiled.tasks, harmless))
        return graph

    def step(self, *stimuli):
        self.now += 0.02
        for order in self.core.step(self.now, stimuli):
            if isinstance(order, io.WakeAt):
                self.wake_at = order.time
            for message in order.messages if isinstance(order, io.ToWorker) else ():
                self.ledgers[order.worker].note_order(message)
                if isinstance(message, control.Assign):
                    self.given[message.graph].add(order.worker)
                    self.placed += [((message.graph, x), order.worker) for x in message.tasks]
                    rows = enumerate(message.tasks, message.first)
                    self.runs.update({name: (message.graph, task) for name, task in rows})
                elif isinstance(message, control.Cancel):
                    stopped = control.Stopped(message.graph, message.ticket)
                    self.stops.append(io.FromWorker(order.worker, [stopped]))
        audit_scheduler(self.core, self.ledgers, self.wake_at)
        for worker, ledger in self.ledgers.items():
            needs = [self.needs.get(self.runs[name], {}) for name in ledger.runs]
            for name in EQUIPPED:
                assert sum(need.get(name, 0) for need in needs) <= self.offers[worker].get(name, 0)

    def finish_one(self):
        if self.stops and self.draw.random() < 0.2:
            if (stop := self.stops.pop(0)).worker in self.ledgers:
                self.ledgers[stop.worker].note_report(stop.messages[0])
            return self.step(stop)
        worker = self.draw.choice(list(self.ledgers))
        if not (runs := self.ledgers[worker].runs):
            return self.step()
        graph, task = self.runs[name := min(runs)]
        mark, micros = 1 if task % 3 else 2 * name + 1, self.draw.choice((9, 9999))
        report = control.Finished(graph, [task], [name], [5000], [mark], [micros])
        self.ledgers[worker].note_report(report)
        return self.step(io.FromWorker(worker, [report]))

    def replace_one(self):
        worker = self.draw.choice(list(self.ledgers))
        del self.ledgers[worker]
        self.step(io.WorkerExited(worker))
        self.join(self.offers[worker])


@pytest.mark.parametrize("seed", range(30))
def test_no_worker_has_more_than_it_can_run_and_every_task_ends(seed):
    play = Play(seed)
    for resources in ({}, {"GPU": 1.0}, {}, EQUIPPED):
        play.join(resources)
    graphs = [play.submit(1), play.submit(2)]
    for turn in range(1500):
        if turn in (20, 45, 70, 95):
            play.replace_one()
        play.finish_one()
        if all(views.progress(play.core, graph).state == "done" for graph in graphs):
            return
    pytest.fail("it never ended")


@pytest.mark.parametrize("libraries", [{}, {"cupy": "13"}], ids=["alike", "another environment"])
@pytest.mark.parametrize("first", [{}, {"GPU": 1.0}], ids=["none", "some"])
def test_a_need_that_nobody_can_meet_is_shown_until_somebody_can(first, libraries):
    play = Play(0)
    play.join(first)
    graph = play.submit(1)
    for _ in range(100):
        play.finish_one()
    assert views.progress(play.core, graph).unmet_needs in (
        [[NEEDS[1]]] if first else [NEEDS, NEEDS[::-1], NEEDS[:1], NEEDS[1:]]
    )
    play.join(EQUIPPED, environment=libraries)
    play.now += play.core.tick_seconds * bool(libraries)
    for _ in range(300):
        play.finish_one()
    assert views.progress(play.core, graph).state == "done"


def workers_by_kind(play, graph):
    """Those that were given its ordinary tasks, and those that were given the others."""
    given = [(task, worker) for (x, task), worker in play.placed if x == graph]
    return [{w for x, w in given if ((graph, x) in play.needs) == kind} for kind in (False, True)]


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_each_kind_of_task_keeps_to_one_list_of_libraries(seed, is_late):
    """V75."""
    play = Play(seed)
    play.join({})
    play.join({})
    graph = is_late and play.submit(1)
    play.join(EQUIPPED, environment={"cupy": "13"})
    g = play.core.graphs[graph or play.submit(1)]
    play.now += play.core.tick_seconds
    play.finish_one()
    play.join({}, environment={"bottleneck": "1"})
    play.join(EQUIPPED, environment={"cupy": "13", "bottleneck": "1"})
    finish(play, g)
    ordinary, needy = workers_by_kind(play, g.id)
    assert ordinary <= ({1, 2} if is_late else {3}) and needy == {3}


def test_a_graph_keeps_its_libraries_while_it_waits_for_its_only_equipped_worker():
    play = Play(0)
    play.join({})
    play.join(EQUIPPED, environment={"cupy": "13"})
    g = play.core.graphs[play.submit(1)]
    play.finish_one()
    del play.ledgers[2]
    play.step(io.WorkerExited(2))
    for _ in range(2):
        play.now += play.core.tick_seconds
        play.step()
    play.join(EQUIPPED, environment={"cupy": "13"})
    finish(play, g)


@pytest.mark.parametrize("added", [{}, {"bottleneck": "1"}], ids=["same", "another library"])
@pytest.mark.parametrize("leaver", [1, 2])
def test_a_graph_begins_again_if_either_kind_of_its_workers_gains_a_library(leaver, added):
    play, lists = Play(0), {1: {}, 2: {"cupy": "13"}}
    play.join({})
    g = play.core.graphs[play.submit(1, harmless=True)]
    play.join(EQUIPPED, environment=lists[2])
    play.now += play.core.tick_seconds
    while len({task in g.needs for task, mark in enumerate(g.fingerprint) if mark}) < 2:
        play.finish_one()
    del play.ledgers[leaver]
    play.step(io.WorkerExited(leaver))
    play.join(play.offers[leaver], environment=lists[leaver] | added)
    finish(play, g)
    assert bool(play.core.counters["graphs begun again"]) == bool(added)


def test_an_inherited_graph_goes_on_where_namespace_packages_are_listed_in_full():
    """N154."""
    play = Play(0)
    play.join(EQUIPPED, environment={"google": "2"})
    g = play.core.graphs[play.submit(1)]
    for _ in range(5):
        play.finish_one()
    g.queues.is_inherited, g.queues.versions_for = True, {}
    del play.ledgers[1]
    play.step(io.WorkerExited(1))
    play.join(EQUIPPED, environment={"google": "2", "google/protobuf": "5"})
    finish(play, g)


@pytest.mark.parametrize("large", [None, {}, EQUIPPED], ids=["nobody", "unequipped", "equipped"])
def test_a_task_that_is_too_big_for_every_worker_that_could_run_it_is_an_error(large):
    play = Play(0)
    play.join(EQUIPPED, memory_limit=1 << 20)
    g = play.core.graphs[play.submit(1)]
    ledger = play.ledgers[1]
    while not (needy := [name for name in ledger.runs if play.runs[name] in play.needs]):
        play.finish_one()
    if large is not None:
        play.join(large)
    task = play.runs[needy[0]][1]
    refusal = control.Failed(g.id, [task], needy[:1], control.Failure.TOO_BIG, 2 << 20)
    ledger.note_report(refusal)
    play.step(io.FromWorker(1, [refusal]))
    for _ in range(2):
        for _ in range(200):
            play.finish_one()
        play.now += play.core.tick_seconds
    assert g.collecting if large else (g.failure.ending, g.failure.task) == (Ending.TOO_BIG, task)


def pin(play, job, need, **options):
    graph, count = graph_id(1, job), PINNED_TASKS
    compiled = compile_graph({n: (abs, -n - 1) for n in range(count)}, list(range(count)))
    request = [replace(compiled.submit(graph), needs=[need], **options), *compiled.structure(graph)]
    play.step(io.FromClient(1, request), io.RecipesSpooled(graph, count))
    return play.core.graphs[graph]


def finish(play, *graphs):
    for turn in range(3000):
        play.now += play.core.tick_seconds * (turn % 50 == 0)
        play.step(
            *[io.FromWorker(x, [control.Pong(play.now, play.now, 0, 0)]) for x in play.ledgers]
        )
        play.finish_one()
        if all(g.collecting for g in graphs):
            return
    pytest.fail("it never ended")


@pytest.mark.parametrize("seed", range(5))
def test_pinned_graphs_keep_to_their_workers_as_those_come_and_go(seed):
    play = Play(seed)
    for resources in ({}, {"a": 4.0}, {"b": 8.0}, {"a": 4.0, "b": 8.0}, {"b": 1.0}):
        play.join(resources)
    graphs = [pin(play, 1, {"a": 1.0}), play.core.graphs[play.submit(2)], pin(play, 3, {"b": 2.0})]
    play.join(EQUIPPED)
    for _ in range(6):
        for _ in range(30):
            play.finish_one()
        play.replace_one()
    finish(play, *graphs)
    for g in graphs[::2]:
        assert g.pin and not g.needs
        assert all(covers(play.offers[worker], g.pin) for worker in play.given[g.id])


def test_a_pinned_graph_waits_for_its_workers_to_return_and_says_so():
    play = Play(0)
    play.join({})
    play.join({"a": 4.0})
    g = pin(play, 1, {"a": 1.0})
    play.step()
    del play.ledgers[2]
    play.step(io.WorkerExited(2))
    for _ in range(30):
        play.now += play.core.tick_seconds
        play.step(io.FromWorker(1, [control.Pong(play.now, play.now, 0, 0)]))
    assert views.progress(play.core, g.id).unmet_needs == [{"a": 1.0}]
    play.join({"a": 1.0})
    finish(play, g)
    assert play.given[g.id] == {2, 3}


def test_a_pinned_graph_is_assigned_ahead_and_not_taken_back_for_workers_that_lack_the_need():
    play = Play(0)
    play.join({})
    play.join({"a": 4.0})
    tasks = {("a", n): (abs, n) for n in range(PINNED_TASKS)}
    tasks |= {("b", n): (max, ("a", n), ("a", n ^ 1)) for n in range(PINNED_TASKS)}
    compiled = compile_graph(tasks, list(tasks)[PINNED_TASKS:])
    submit = replace(compiled.submit(graph := graph_id(1, 1)), needs=[{"a": 1.0}])
    play.step(io.FromClient(1, [submit, *compiled.structure(graph)]))
    play.step(io.RecipesSpooled(graph, compiled.tasks))
    for _ in range(20):
        play.finish_one()
    for _ in range(50):
        play.step()
    worker = play.core.workers[2]
    assert worker.load.ahead and worker.load.runs - worker.load.ahead > worker.slots
    assert not play.core.counters["retractions"]


@pytest.mark.parametrize("in_order", [False, True])
@pytest.mark.parametrize("amount", [2.0, 4.0])
def test_the_first_workers_to_have_the_need_decide_whether_it_pins(amount, in_order):
    """It does not if it limits how many tasks run at once."""
    play = Play(0)
    play.join({})
    g = pin(play, 1, {"a": 1.0}, in_order=in_order)
    play.step()
    play.join({"a": amount})
    play.step()
    assert bool(g.pin) == (amount == 4)
    assert len(play.ledgers[2].runs) > 4 if g.pin else len(play.ledgers[2].runs) == 2
    finish(play, g)
    assert play.given[g.id] == {2}


def test_different_amounts_do_not_multiply_the_environments():
    play = Play(0)
    play.join({})
    play.join({"memory": 1e9})
    for job in range(1, 20):
        assert pin(play, job, {"memory": float(job)}).pin
    assert len(play.core.environments) == 2


def test_a_graph_with_its_own_environment_uses_workers_with_any_libraries():
    play = Play(0)
    for version in "12":
        play.join({}, environment={"python": f"3.1{version}", "numpy": version})
    compiled = compile_graph({n: (abs, -n - 1) for n in range(50)}, list(range(50)))
    submit = compiled.submit(graph := graph_id(1, 1), self_contained=True)
    play.step(io.FromClient(1, [submit, *compiled.structure(graph)]), io.RecipesSpooled(graph, 50))
    finish(play, play.core.graphs[graph])
    assert play.given[graph] == {1, 2}


def submit_wide(play, job, count, cores):
    compiled = compile_graph({n: (abs, -n - 1) for n in range(count)}, list(range(count)))
    needs = [{SLOTS: float(cores)}] * (cores > 1)
    submit = replace(compiled.submit(graph := graph_id(1, job)), needs=needs)
    play.step(io.FromClient(1, [submit, *compiled.structure(graph)]))
    play.step(io.RecipesSpooled(graph, count))
    play.step()
    return play.core.graphs[graph]


def test_a_task_of_several_cores_goes_where_they_are_free_and_keeps_others_away():
    play = Play(0)
    for _ in range(3):
        play.join({SLOTS: 4.0})
    first, second = submit_wide(play, 1, 1, 1), submit_wide(play, 2, 1, 2)
    wide = submit_wide(play, 3, 1, 4)
    assert len(play.given[wide.id] - play.given[first.id] - play.given[second.id]) == 1
    assert play.given[submit_wide(play, 4, 4, 1).id].isdisjoint(play.given[wide.id])


def test_every_core_counts_towards_a_cap_and_a_share():
    play = Play(0)
    for _ in range(3):
        play.join({SLOTS: 4.0})
    play.step(io.UserChanged("analyst", 1.0, 5, 0))
    g = submit_wide(play, 1, 10, 2)
    assert sum(len(ledger.runs) for ledger in play.ledgers.values()) == 2
    finish(play, g)
    assert g.user.share.clock >= 2 * g.tally.busy_micros
    play.step(io.UserChanged("analyst", 1.0, 3, 0))
    g = submit_wide(play, 2, 1, 4)
    play.now += play.core.tick_seconds
    play.step()
    assert (g.failure.ending, g.failure.amount) == (Ending.TOO_MANY_CORES, 3)


@pytest.mark.parametrize("seed", range(8))
def test_tasks_of_several_cores_end_beside_others_under_deaths_and_caps(seed):
    play = Play(seed)
    for resources in ({}, {"a": 4.0}, EQUIPPED):
        play.join(resources | {SLOTS: 4.0})
    play.step(io.UserChanged("analyst", 1.0, play.draw.choice([0, 4, 7]), 0))
    graphs = [submit_wide(play, cores, 15, cores) for cores in (1, 2, 3, 4)]
    graphs += [play.core.graphs[play.submit(5)], pin(play, 6, {"a": 1.0})]
    for _ in range(4):
        for _ in range(20):
            play.finish_one()
        play.replace_one()
    finish(play, *graphs)


def wait(play, seconds):
    """Its lease is long, and so are its ticks."""
    for _ in range(2):
        play.now += max(seconds, play.core.tick_seconds)
        play.step()


def test_a_graph_that_has_long_waited_for_cores_may_have_the_last_free_slot():
    play = Play(0)
    play.join({SLOTS: 4.0})
    long, short = submit_wide(play, 1, 5, 3), submit_wide(play, 2, 1, 2)
    assert not play.given[short.id]
    wait(play, 15.0)
    assert play.given[short.id] and long.loads[1].runs == 1


def test_slots_that_come_free_under_a_cap_are_kept_for_a_task_that_has_long_waited():
    play = Play(0)
    for _ in range(2):
        play.join({SLOTS: 4.0})
    play.step(io.UserChanged("analyst", 1.0, 4, 0))
    small, wide = submit_wide(play, 1, 500, 1), submit_wide(play, 2, 1, 3)
    wait(play, 15.0)
    for _ in range(30):
        play.finish_one()
    assert play.given[wide.id]
    finish(play, small, wide)
