"""Each of the simulator's checks objects when the world is doctored behind the cores' backs."""

from collections.abc import Callable
from contextlib import nullcontext

import pytest

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import ABSENT
from tidegraph.core.scheduler.policy.capacity import limits
from tidegraph.core.scheduler.safety import imports, stopping
from tidegraph.protocol.control import Assign, Manner
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.protocol.scheduler_io import CancelRequested
from tidegraph.protocol.worker_io import Execute
from tidegraph.sim.checks.failures import check_failure
from tidegraph.sim.checks.shares import Shares
from tidegraph.sim.cluster.client import Client
from tidegraph.sim.cluster.liveness import settle
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Datum, Job, Plan
from tidegraph.sim.model.timeline import NEVER, Violation


def diamond_under_way() -> tuple[World, Job]:
    """A random task has finished, and the first of its two readers is running."""
    world = World(Conditions())
    world.add_worker(Machine("w1", "host1"))
    plan = Plan("diamond", [[], [0], [0], [1, 2]], [1.0] * 4, [8] * 4, [0] * 4, random={0})
    job = world.add_client().submit(plan)
    world.run_for(1.5)
    return world, job


def graph_of(world: World, job: Job) -> Graph:
    return world.scheduler.core.graphs[job.graph]


def test_an_undoctored_run_settles() -> None:
    world, job = diamond_under_way()
    settle(world)
    assert job.outcome == "answered"


def swap_the_random_value(world: World, job: Job) -> None:
    other = Datum(job.plan, 0, 7, [], job.plan.content(0, 7, []), 8)
    world.workers["w1"].store.memory[1] = other


def corrupt_a_value(world: World, job: Job) -> None:
    world.workers["w1"].store.memory[1].content += 1


def miscount_readers(world: World, job: Job) -> None:
    graph_of(world, job).needed[0] += 1


def miscount_memory(world: World, job: Job) -> None:
    world.workers["w1"].core.stored += 1


def empty_the_store(world: World, job: Job) -> None:
    world.workers["w1"].store.memory.clear()


def leak_a_file(world: World, job: Job) -> None:
    world.workers["w1"].store.disk[99] = None


def skip_a_state(world: World, job: Job) -> None:
    graph_of(world, job).state[3] = ABSENT


def fail_for_no_reason(world: World, job: Job) -> None:
    graph_of(world, job).failure = GraphFailed(job.graph, Ending.RAISED, 1)
    world.scheduler.core.changed[job.graph] = graph_of(world, job)


def call_a_live_graph_stale(world: World, job: Job) -> None:
    world.scheduler.spools.remove(job.graph)
    world.scheduler.post(CancelRequested(job.graph))


def hang_the_executor(world: World, job: Job) -> None:
    batch = world.workers["w1"].executors[0].batch
    assert batch is not None
    batch.running = False


def hide_a_ready_task_from_an_idle_worker(world: World, job: Job) -> None:
    job.plan.seconds[2:] = [100.0, 1.0]
    world.scheduler.core.workers[1].retracted_at = 1e9
    world.workers["w1"].executors[0].kill(crash=True)
    job.plan.seconds[1] = 100.0
    world.run_for(1.0)
    world.add_worker(Machine("w2", "host2"))


@pytest.mark.parametrize(
    ("doctor", "complaint"),
    [
        (swap_the_random_value, "mixes two values"),
        (corrupt_a_value, "wrong answer"),
        (miscount_readers, "needed is"),
        (miscount_memory, "stored, incoming"),
        (empty_the_store, "cannot be in state|not in memory"),
        (leak_a_file, "left over"),
        (skip_a_state, "illegal move"),
        (fail_for_no_reason, "unjustified failure"),
        (call_a_live_graph_stale, "stale message changed"),
        (hang_the_executor, "did not end"),
        (hide_a_ready_task_from_an_idle_worker, "w2 idles"),
    ],
)
def test_a_doctored_run_is_rejected(doctor: Callable[[World, Job], None], complaint: str) -> None:
    world, job = diamond_under_way()
    with pytest.raises(Violation, match=complaint):
        doctor(world, job)
        settle(world)


@pytest.mark.parametrize(
    ("story", "excused"),
    [
        ("make lend lose make", True),
        ("alone: make lose make", True),  # its client had been told that it was done
        ("alone: lose make lose", False),
        ("make lend", False),
        ("make lend lose", False),  # it has started again, but nothing has changed yet
        ("lose make lend", False),  # it has started twice, but made only one value
        ("make lose make lend", False),  # the value changed before anybody was given it
        ("make" + " lose make" * 9, True),
        ("make" + " lose make" * 8, False),
        ("lose " * 9 + "make lose make", False),  # many starts and losses, but one change
    ],
)
def test_a_value_may_be_called_unstable_only_if_it_changed_beyond_mending(story, excused) -> None:
    world = World(Conditions())
    worker = world.add_worker(Machine("w0", "host"))
    client = world.add_client()
    tasks = 1 if story.startswith("alone") else 2  # the second keeps the graph from being done
    columns = [[], [0]][:tasks], [NEVER] * tasks, [9000] * tasks, [0] * tasks
    source = Plan("source", *columns, {0}, random={0}, persist=True)
    job = client.submit(source)
    for number, event in enumerate(story.removeprefix("alone:").split(), 1):
        world.run_for(1.0)
        if event == "make":
            world.workers[worker.name].executors[0].finish()
        elif event == "lend":
            client.submit(Plan("reader", [[]], [0.1], [9000], [0], imports={0: (source, 0)}))
        else:
            worker.kill()
            worker = world.add_worker(Machine(f"w{number}", "host"))
    world.run_for(1.0)
    with nullcontext() if excused else pytest.raises(Violation, match="unjustified"):
        check_failure(world.scheduler, job, GraphFailed(job.graph, Ending.UNSTABLE, 0))


def test_a_lent_value_that_is_remade_the_same_is_not_unstable() -> None:
    """It has a random task behind it, but the scheduler kept that one's ``None``."""
    world = World(Conditions())
    worker = world.add_worker(Machine("w0", "host"))
    client = world.add_client()
    sizes, outputs = [NONE_SIZE, 9000], {0, 1}
    source = Plan("source", [[], [0]], [0.1, 0.1], sizes, [0, 0], outputs, random={0}, persist=True)
    job = client.submit(source)
    world.run_for(1.0)
    client.submit(Plan("reader", [[]], [0.1], [9000], [0], imports={0: (source, 1)}))
    world.run_for(1.0)
    worker.kill()
    world.add_worker(Machine("w1", "host"))
    world.run_for(2.0)
    assert job.lent and job.starts == [1, 2]
    with pytest.raises(Violation, match="unjustified"):
        check_failure(world.scheduler, job, GraphFailed(job.graph, Ending.UNSTABLE, 1))


@pytest.mark.parametrize(("size", "last"), [(4_000_000, 1), (4_000_000, 5), (9000, 5)])
@pytest.mark.parametrize("crash", [False, True])
def test_a_crash_excuses_no_change_even_in_a_unit(size, last, crash) -> None:
    """If values are large, the last task may be given inner ones, and task 1 is given none."""
    world = World(Conditions())
    executor = world.add_worker(Machine("w0", "host")).executors[0]
    shape = [[], [0], [1], [2], [2], [3, 4]]
    plan = Plan("pair", shape, [NEVER] * 6, [size] * 6, [0] * 6)
    world.run_for(0.1)
    job = world.add_client().submit(plan)
    for _ in range(last):
        world.run_for(0.005)
        executor.finish()
    world.run_for(0.005)
    assert executor.running() == (job, last)
    if crash:
        executor.kill(crash=True)
    world.run_for(0.1)
    assert not world.scheduler.losses(job.graph) and job.starts[0] == 1


def _hoard(name: str) -> Plan:
    """It holds 9,000 bytes and never finishes. A finished one would not be ended for a cap."""
    return Plan(name, [[], [0]], [0.01, NEVER], [9000, 8], [0, 1], persist=True)


@pytest.mark.parametrize("enforced", [True, False])
def test_only_ending_a_graph_buys_time_for_a_user_over_the_cap(monkeypatch, enforced) -> None:
    """Each graph that is ended is replaced at once, and more arrive if none is ended."""
    if not enforced:
        monkeypatch.setattr(limits, "PATIENT_TICKS", 1000)
    world = World(Conditions(memory_cap=5000))
    world.add_worker(Machine("w0", "host", slots=8))
    early, late = world.add_client(), world.add_client()

    def hoard(client: Client) -> Job:
        name = f"hoard{len(world.jobs)}"
        return client.submit(_hoard(name))

    hoard(late)
    world.run_for(0.5)
    newest = hoard(early)
    with nullcontext() if enforced else pytest.raises(Violation, match="over the cap"):
        for step in range(2500):
            world.run_for(0.01)
            if newest.failure or (not enforced and step % 500 == 0):
                newest = hoard(early)
    assert not enforced or len(world.jobs) == 4


@pytest.mark.parametrize(
    ("waited", "tasks", "excused"), [(11.0, 25, True), (9.0, 25, False), (11.0, 40, False)]
)
def test_a_user_can_be_starved_before_their_first_task(waited, tasks, excused) -> None:
    shares = Shares()
    for graph, user in enumerate(["ada", "bo"]):
        job = Job(Plan(user, [[]] * 100, [0.1] * 100, [8] * 100, [0] * 100))
        job.graph, job.arrived_at = graph, 50.0
        shares.note_submission(job, user, 1.0)
    with nullcontext() if excused else pytest.raises(Violation, match="unfair"):
        for graph, count in enumerate([1, tasks]):
            shares.judge(Assign(graph, 1, [*range(count)], [], [], [], [], []), 1, 50.0 + waited)


@pytest.mark.parametrize("imported", [True, False])
def test_a_closed_graph_counts_against_the_cap_only_while_an_importer_keeps_it(imported) -> None:
    world = World(Conditions(memory_cap=5000))
    world.add_worker(Machine("w0", "host"))
    client = world.add_client()
    source = Plan("source", [[]], [0.01], [9000], [0], persist=True)
    kept = client.submit(source)
    world.run_for(0.5)
    imports = {0: (source, 0)} if imported else {}
    shape = [[], [], [0, 1]]
    job = client.submit(Plan("reader", shape, [0.0, 0.0, NEVER], [8] * 3, [0] * 3, imports=imports))
    world.run_for(0.5)
    client.close(kept)
    world.run_for(12.0)
    assert kept.removed and job.removed == imported
    with nullcontext() if imported else pytest.raises(Violation, match="unjustified"):
        check_failure(world.scheduler, job, GraphFailed(job.graph, Ending.OVER_CAP))


def test_a_newcomers_wait_excuses_no_lead_of_its_rival() -> None:
    shares = Shares()
    for graph, user in enumerate(["ada", "bo"]):
        job = Job(Plan(user, [[]] * 100, [0.1] * 100, [8] * 100, [0] * 100))
        job.graph, job.arrived_at = graph, 50.0 + 5 * graph
        shares.note_submission(job, user, 1.0)

    def assign(graph: int, tasks: range) -> None:
        shares.judge(Assign(graph, 1, [*tasks], [], [], [], [], []), 1, 61.0)

    assign(1, range(1))
    assign(0, range(1))
    with pytest.raises(Violation, match="unfair"):
        assign(1, range(1, 21))


def test_a_source_that_was_itself_ended_excuses_no_ending_of_its_importer(monkeypatch) -> None:
    def end_all(s: Cluster) -> None:
        for g in reversed(s.graphs.values()) if s.now > 3 else ():
            s.fail(g, Ending.OVER_CAP)

    monkeypatch.setattr(limits, "enforce", end_all)
    world = World(Conditions(memory_cap=5000))
    world.add_worker(Machine("w0", "host"))
    client = world.add_client()
    source = Plan("source", [[], [0]], [0.01, NEVER], [9000, 8], [0, 1], {0}, persist=True)
    client.submit(source)
    world.run_for(0.5)
    imports = {0: (source, 0)}
    client.submit(Plan("reader", [[], [0]], [0.0, NEVER], [8] * 2, [0] * 2, imports=imports))
    with pytest.raises(Violation, match="unjustified failure of reader"):
        world.run_for(5.0)


def test_graphs_that_finish_buy_no_time_for_a_user_who_stays_over_the_cap(monkeypatch) -> None:
    monkeypatch.setattr(limits, "PATIENT_TICKS", 1000)
    world = World(Conditions(memory_cap=5000))
    world.add_worker(Machine("w0", "host", slots=2))
    client = world.add_client()
    client.submit(_hoard("hoard"))
    with pytest.raises(Violation, match="over the cap"):
        for number in range(5):
            client.submit(Plan(f"brief{number}", [[]], [0.01], [8], [0]))
            world.run_for(5.0)


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_unit_that_is_reported_in_part_excuses_no_failure(monkeypatch, is_whole) -> None:
    if not is_whole:
        monkeypatch.setattr(Execute, "unit_at", lambda _, at: range(at, at + 1))
    world = World(Conditions(audit_stride=1000))
    executor = world.add_worker(Machine("w0", "host")).executors[0]
    shape = [[], [0], [0, 1], [2], [3]]
    plan = Plan("once", shape, [NEVER] * 5, [4_000_000] * 5, [0] * 5, random={0}, at_most_once={1})
    job = world.add_client().submit(plan)
    for _ in range(4):
        world.run_for(0.005)
        executor.finish()
    world.run_for(0.005)
    assert executor.batch.news.passed_on or job.passed_on
    executor.kill(crash=True)
    with nullcontext() if is_whole else pytest.raises(Violation, match="unjustified"):
        for _ in range(10):
            world.run_for(0.1)
            if executor.running():
                executor.finish()
    assert not is_whole or job.outcome == "answered"


@pytest.mark.parametrize("is_hasty", [False, True])
@pytest.mark.parametrize("steps", [1, 2])
def test_dropped_data_may_stop_only_once_it_has_no_reader(monkeypatch, steps, is_hasty):
    def stop_at_once(s: Cluster, g: Graph, retire=imports.retire) -> None:
        retire(s, g)
        stopping.cancel_runs(s, g, Manner.STOP)

    if is_hasty:
        monkeypatch.setattr(imports, "retire", stop_at_once)
    world = World(Conditions())
    world.add_worker(Machine("w1", "host1", slots=2))
    client, options = world.add_client(), {"persist": True, "harmless": False}
    options["acts"] = {0: 1.0, 1: 0.0}
    jobs = [client.submit(Plan("siblings", [[], []], [30.0] * 2, [8] * 2, [0, 1], **options))]
    for step in range(steps):
        world.run_for(1.0)
        shape, read = ([[], [0]], [0.0, 0.1], [8] * 2, [0, 1]), {0: (jobs[-1].plan, step)}
        jobs.append(client.submit(Plan(f"reader{step}", *shape, imports=read, **options)))
    world.run_for(1.0)
    assert jobs[0].starts == [1, 1]
    for job in jobs[:-1]:
        client.retire(job)
    with pytest.raises(Violation, match="stopped unasked") if is_hasty else nullcontext():
        world.run_for(1.0)
        client.close(jobs[-1])
        world.run_for(60.0)
        assert all(job.removed for job in jobs) and jobs[0].interrupted.total() == 1
