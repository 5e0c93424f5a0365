"""Races around recomputation, each staged by holding up a task or a link.

The simulator explores their interleavings. Here one of each is put through the real drivers.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import pytest

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, NO_STATE, PATIENCE
from tests.support.waiting import eventually
from tidegraph import TaskError, wait

slow = pytest.mark.slow


def test_a_random_value_lost_between_two_readers_gives_one_answer(rig, diary):
    rig.start(1, AMPLE, NO_SPARES)
    graph = {
        "random": (diary.draw,),
        "first": (diary.note, "random"),
        "pause": (diary.wait, "go", None, "first"),
        "second": (diary.note, "random", "pause"),
    }
    job = rig.client.submit(graph, ["first", "second"])
    rig.host_of(rig.started("pause")).kill()
    diary.open("go")
    rig.add_worker()
    first, second = job.result(PATIENCE)
    assert first == second
    assert len(diary.runs("random")) == 2


@slow
def test_a_reader_of_a_superseded_run_is_superseded_with_it(rig, diary):
    """A worker runs a random task and its reader, and both reports arrive after its death."""
    rig.start(0, BRIEF, NO_SPARES)
    late = rig.add_worker(link=True)
    graph = {
        "random": (lambda: diary.wait("drawn", os.urandom(16)),),
        "first": (diary.note, "random"),
        "second": (diary.wait, "go", "random", "first"),
    }
    job = rig.client.submit(graph, ["first", "second"])
    rig.started("random")
    late.link.up.allowance = 0
    diary.open("drawn")
    rig.await_state(late, "gone")
    other = rig.add_worker()
    eventually(lambda: any(run.worker == other.pid for run in diary.runs("second")))
    late.link.heal()
    rig.await_state(late, "active")
    diary.open("go")
    first, second = job.result(PATIENCE)
    assert first == second


@slow
def test_only_an_answer_completes_a_steal(rig, diary):
    rig.start()
    victim = rig.add_worker(link=True)
    graph = {("task", i): (diary.wait, "go", i) for i in range(2)}
    job = rig.client.submit(graph, list(graph))
    rig.started("task")
    victim.link.down.allowance = 0
    rig.add_worker()
    eventually(lambda: rig.count("retractions"))
    victim.link.up.allowance = 0
    diary.open("go")
    rig.started("task", 2)  # it has run what it was being asked to give back
    victim.link.heal()
    assert list(job.result(PATIENCE)) == [0, 1]
    assert not diary.repeats()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_outputs_that_are_lost_before_they_are_fetched_are_recomputed(rig, diary, fault):
    rig.start(2, 3, NO_SPARES, NO_STATE)  # or they would be on disk
    graph = {("x", i): (diary.note, (bytes, 100_000 + i)) for i in range(6)}
    with rig.connect() as first:
        submitted = first.submit(graph, list(graph), detach=True)
        expected = submitted.result()
    victims = list(rig.workers)
    rig.add_worker()
    for victim in victims:  # so that the second cannot hand its copies over
        os.kill(victim.pid, signal.SIGSTOP)
    for victim in victims:
        os.kill(victim.pid, fault)
        time.sleep(0.2)  # time enough to remake its outputs, which nobody has asked for yet
    assert len(diary.runs()) == 6
    job = rig.client.job(submitted.id)
    assert job.result(PATIENCE) == expected
    assert len(diary.runs()) == 12
    rig.command("cancel", job.id)  # or it would be kept for a day


@slow
def test_outputs_that_all_exist_are_not_announced_while_a_rollback_is_due(rig, diary):
    """The changed value is the last output to be made, and the others come of its old self."""
    rig.start(1, AMPLE, NO_SPARES)
    (holder,) = rig.workers
    graph = {
        "random": (diary.draw, 1_000_000),  # too large to be uploaded, so it dies with its holder
        "seen": (lambda value: value[:16], "random"),
        ("sink", 0): (diary.wait, "go-0", "seen"),
        ("sink", 1): (diary.wait, "go-1", "seen"),
    }
    job = rig.client.submit(graph, ["random", ("sink", 0), ("sink", 1)])
    near = rig.started("sink").key[1]
    survivor = rig.add_worker()
    assert rig.started("sink", 2).worker == survivor.pid
    diary.open(f"go-{near}")
    eventually(lambda: job.progress().done == 3)
    holder.kill()
    eventually(lambda: job.progress().done == 2)
    diary.open(f"go-{1 - near}")  # this sink has the only slot, so it ends before the new draw
    random, *sinks = job.result(PATIENCE)
    assert sinks == [random[:16]] * 2
    assert rig.count("fingerprint mismatches") == 1


@slow
def test_a_rollback_of_many_slices_gives_one_answer(rig, diary):
    """Undoing 20,000 readers takes many steps, and an old reader ends at about the same time."""

    def draw():
        if len(diary.runs("random")) == 1:
            diary.open("go")
        return diary.draw()

    rig.start(1, AMPLE, NO_SPARES)
    (holder,) = rig.workers
    graph = {"random": (draw,), "seen": (bytes, "random")}
    readers = [("reader", i) for i in range(20_000)]
    graph |= dict.fromkeys(readers, (bytes, "random"))
    graph["pause"] = (diary.wait, "paused", None, readers)
    graph["old"] = (diary.wait, "go", "seen", readers)
    graph["new"] = (diary.note, "random", "pause")
    job = rig.client.submit(graph, ["old", "new", *readers])
    eventually(lambda: diary.runs("pause") or diary.runs("old"))
    rig.add_workers(2)
    rig.started("pause")
    rig.started("old")
    holder.kill()
    diary.open("paused")
    assert len(set(job.result(PATIENCE))) == 1
    assert rig.count("tasks rolled back") >= len(readers)


@slow
def test_a_copy_whose_report_crosses_its_release_does_not_leak(rig, diary):
    rig.start(1, AMPLE, NO_SPARES)
    (draining,) = rig.workers
    graph = {
        "big": (bytes, 1_000_000),
        "reader": (diary.wait, "read", None, "big"),
        "end": (diary.wait, "go", 7, "reader"),
    }
    job = rig.client.submit(graph, "end")
    rig.started("reader")
    heir = rig.add_worker(link=True)
    name = rig.view(heir).worker
    heir.link.up.allowance = 0
    draining.process.terminate()
    eventually(lambda: rig.core_of(name).stored >= 1_000_000)
    diary.open("read")
    draining.process.wait(PATIENCE)
    heir.link.heal()
    rig.started("end")
    assert rig.count("stale Copied")
    assert rig.core_of(name).stored < 1_000_000
    diary.open("go")
    assert job.result(PATIENCE) == 7


def test_a_persisted_value_that_changes_names_the_random_task_behind_it(rig, diary):
    rig.start(1, AMPLE, NO_SPARES)
    draw = dask.delayed(diary.draw)(dask_key_name="random")
    both = dask.delayed(bytes.__add__)(draw[:4], draw[4:], dask_key_name="kept")
    kept = rig.client.persist(both, optimize_graph=False)
    rig.workers[0].kill()
    rig.add_worker()
    with pytest.raises(TaskError, match="different value") as caught:
        rig.client.compute(dask.delayed(bytes.hex)(kept))
    assert caught.value.key == "random"


@slow
@pytest.mark.parametrize("seen", [True, False])
def test_a_persisted_random_value_cannot_change(rig, diary, seen):
    rig.start(1, AMPLE, NO_SPARES)
    kept = rig.client.persist(dask.delayed(diary.draw)(dask_key_name="random"))
    reader = dask.delayed(bytes.hex)
    if seen:
        rig.client.compute(reader(kept))
    rig.workers[0].kill()
    rig.add_worker()
    with pytest.raises(TaskError, match=r"random.*different value"):
        rig.client.compute(reader(kept))


@slow
def test_a_random_value_may_be_drawn_again_until_its_persisted_graph_is_done(rig, diary):
    rig.start(1, AMPLE, NO_SPARES)
    drawn = dask.delayed(diary.draw)(dask_key_name="random")
    held = dask.delayed(diary.wait)("go", None, drawn, dask_key_name="held")
    kept, rest = rig.client.persist(drawn, held, wait=False)
    rig.started("held")
    rig.workers[0].kill()
    diary.open("go")
    rig.add_worker()
    wait(rest, PATIENCE)
    reader = dask.delayed(bytes.hex)
    assert rig.client.compute(reader(kept)) == rig.client.compute(reader(kept))
    assert len(diary.runs("random")) == 2


@slow
@pytest.mark.parametrize("length", [3, 100_000])
def test_a_retry_sees_neither_its_own_mutation_of_an_input_nor_of_a_literal(rig, diary, length):
    def spoil_then_fail(made, literal):
        lengths = len(made), len(literal)
        made.append(0)
        literal.append(0)
        diary.note()
        return lengths if len(diary.runs("spoiler")) == 3 else 1 / 0

    rig.start(1)
    graph = {
        "made": (list, range(length)),
        "spoiler": (spoil_then_fail, "made", bytearray(length)),
    }
    assert rig.client.get(graph, "spoiler", retries=2) == (length, length)


@slow
@pytest.mark.parametrize("kind", ["set of strings", "set of objects", "random"])
def test_a_hot_unstable_value_survives_a_drizzle(rig, diary, kind):
    """Whoever made the value last is killed again and again, and replaced."""

    class Word:  # hashed by address, so the order of a set of these differs in every process
        def __init__(self, text):
            self.text = text

    def make():
        words = [os.urandom(4).hex() if kind == "random" else f"w{i}" for i in range(200)]
        return diary.note(set(map(Word, words) if kind == "set of objects" else words))

    def read(layer, words, before):
        texts = tuple(sorted(getattr(word, "text", word) for word in words))
        return diary.wait(f"layer-{layer}", before | {texts})

    rig.start(3, AMPLE, NO_SPARES)
    graph = {"hot": (make,)} | {("layer0", i): (frozenset,) for i in range(4)}
    for layer in range(1, 7):
        graph |= {
            (f"layer{layer}", i): (read, layer, "hot", (f"layer{layer - 1}", (i + 1) % 4))
            for i in range(4)
        }
    job = rig.client.submit(graph, [("layer6", i) for i in range(4)])
    for layer in range(1, 7):
        rig.started(f"layer{layer}")
        living = [worker for worker in rig.workers if worker.process.poll() is None]
        maker = rig.host_of(diary.runs("hot")[-1])
        for victim in living if layer == 3 else [maker if maker in living else living[0]]:
            victim.kill()
            rig.launch_worker()
        diary.open(f"layer-{layer}")
    (texts,) = frozenset.union(*job.result(PATIENCE))
    assert len(diary.runs("hot")) > 1
    if kind == "set of strings":
        assert not rig.count("fingerprint mismatches")
        assert texts == tuple(sorted(f"w{i}" for i in range(200)))


@slow
@pytest.mark.parametrize("lost", [False, True])
def test_a_value_waits_for_readers_whose_recipes_have_not_arrived(rig, diary, lost):
    def read(value, padding):
        return value

    rig.start(1, AMPLE, NO_SPARES)
    link, cluster_file = rig.proxied_file()
    client = rig.connect(cluster_file)
    client.status()
    readers = [("reader", i) for i in range(20_000)]
    graph = {"random": (diary.draw,)} | {key: (read, "random", os.urandom(100)) for key in readers}
    link.up.allowance = 1_500_000  # the edges, and about half of the recipes
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(client.get, graph, readers)
        rig.started("random")

        def caught_up():
            (view,) = rig.client.status().cluster.graphs
            return link.up.allowance <= 0 and 1 < view.done < len(readers) and not view.assigned

        eventually(caught_up)
        if lost:
            rig.workers[0].kill()
            rig.launch_worker()
        link.heal()
        assert len(set(answer.result(PATIENCE))) == 1
    assert len(diary.runs("random")) == 1 + lost


@slow
def test_a_value_that_keeps_changing_fails_its_graph_by_name(rig, diary):
    """There is only ever one worker, so no copy can save it."""
    rig.start(1, AMPLE, NO_SPARES)
    graph = {
        "random": (diary.draw,),
        "pause": (diary.wait, "never", None, "random"),
        "second": (diary.note, "random", "pause"),
    }
    job = rig.client.submit(graph, "second")
    for changes in range(9):
        eventually(lambda: rig.count("fingerprint mismatches") == changes)  # noqa: B023
        eventually(lambda: job.progress().done == 1 and job.progress().state == "running")
        rig.workers[-1].kill()
        rig.add_worker()
    with pytest.raises(TaskError, match=r"random.*different value"):
        job.result(PATIENCE)
    assert len(diary.runs("random")) == 10
