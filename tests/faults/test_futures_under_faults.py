"""A future has one value for all its readers, or a loud error, whichever workers die."""

import hashlib
import os
import random
import time

import pytest
from dask.delayed import delayed

from tests.faults.rig import AMPLE, NO_SPARES, NO_STATE, PATIENCE
from tests.faults.tasks import blend
from tests.support.waiting import eventually
from tidegraph import GraphLost, SchedulerUnavailable, TaskError, as_completed, wait

LARGE = 1 << 16


def digest(data):
    return hashlib.sha256(data).digest()


def replace_all_workers(rig):
    for worker in list(rig.workers):
        worker.kill()
    rig.add_workers(2)


def test_what_each_kind_of_future_does_when_every_worker_is_lost(rig, diary):
    rig.start(2, AMPLE, NO_SPARES)
    client, data = rig.client, os.urandom(LARGE)
    scattered = client.scatter(data)
    derived = client.submit(
        blend, "derived", LARGE, client.submit(blend, "dropped", LARGE, scattered)
    )
    small, unseen, fetched, read = client.map(diary.draw, [16, LARGE, LARGE, LARGE])
    drawn, reader = small.result(), client.submit(digest, read)
    fetched.result()
    wait([derived, reader])
    eventually(lambda: "finished" in repr(unseen))  # which, unlike waiting for it, seals nothing

    replace_all_workers(rig)

    assert scattered.result(PATIENCE) == data
    assert derived.result(PATIENCE) == blend("derived", LARGE, blend("dropped", LARGE, data))
    assert small.result() == client.submit(bytes, small).result() == drawn
    assert digest(unseen.result(PATIENCE)) == client.submit(digest, unseen).result()
    for seen in (fetched, read):
        with pytest.raises(TaskError, match="different value"):
            seen.result(PATIENCE)
        with pytest.raises(TaskError, match="different value"):
            client.submit(digest, seen).result()
    assert reader.status == "finished"


@pytest.mark.parametrize("kept", [True, False])
def test_whatever_reads_a_future_that_changed_names_its_task(rig, diary, kept):
    """The readers were sent before the loss. If not ``kept``, the client has let go of the rest."""
    rig.start(2, AMPLE, NO_SPARES)
    client = rig.client
    drawn = client.submit(diary.draw, LARGE, key=("draw", kept))
    derived = client.submit(blend, "derived", LARGE, drawn)
    wait([derived])
    call = client.submit(diary.wait, "never", derived, key=("reader", 0))
    job = client.submit({("reader", 1): (diary.wait, "never", derived)}, ("reader", 1))
    eventually(lambda: len(diary.runs("reader")) == 2)
    futures = [call, derived, drawn] if kept else [call]
    del drawn, derived

    replace_all_workers(rig)

    for handle in (job, *futures):
        with pytest.raises(TaskError, match="different value") as caught:
            handle.result(PATIENCE)
        assert caught.value.key == ("draw", kept)


def test_readers_get_the_exception_of_a_future_that_cannot_be_made_again(rig, diary, tmp_path):
    rig.start(2, AMPLE, NO_SPARES)
    (path := tmp_path / "input").write_bytes(bytes(LARGE))
    loaded = rig.client.submit(path.read_bytes, key=("load", 0))
    call = rig.client.submit(diary.wait, "never", loaded)
    job = rig.client.submit(delayed(diary.wait)("never", loaded))
    eventually(lambda: len(diary.runs()) == 2)
    path.unlink()

    replace_all_workers(rig)

    for handle in (call, job, loaded):
        with pytest.raises(FileNotFoundError) as caught:
            handle.result(PATIENCE)
        assert caught.value.key == ("load", 0)


@pytest.mark.parametrize("options", [(), (NO_SPARES,)], ids=["copied", "not copied"])
def test_maps_that_read_each_other_while_workers_keep_dying(rig, diary, options):
    """Some values are random. Two tasks and the client read each, at different times."""
    rig.start(3, AMPLE, *options)
    client, draw, base = rig.client, random.Random(1), os.urandom(LARGE)

    def make(number, shared):
        time.sleep(0.02)
        size = LARGE if number % 2 else 32
        return os.urandom(size) if number % 3 == 0 else blend(str(number), size, shared)

    count, shared = 300, client.scatter(base)
    values = client.map(make, range(count), shared=shared)
    early = client.map(digest, values)
    for done, _ in enumerate(as_completed(early, timeout=PATIENCE)):
        if done % 60 == 30:
            draw.choice([w for w in rig.workers if w.process.poll() is None]).kill()
            rig.add_worker()
    late = client.map(digest, values)

    for number, (value, *readers) in enumerate(zip(values, early, late, strict=True)):
        seen = set()
        for future in (value, *readers):
            try:
                result = future.result(PATIENCE)
                seen.add(digest(result) if future is value else result)
            except TaskError as error:
                assert number % 6 == 3, error  # only a value that is both large and random
        assert len(seen) <= 1
        if number % 3:
            assert seen == {digest(blend(str(number), LARGE if number % 2 else 32, base))}
    assert rig.count("values lost") or (not options and rig.count("backups promoted"))


def test_futures_end_loudly_with_their_scheduler(rig, diary):
    rig.start(1, AMPLE, NO_STATE)
    small, large = rig.client.map(bytes, [1, LARGE])
    wait([small, large])
    running = rig.client.submit(diary.wait, "never", key="endless")
    reader = rig.client.submit(repr, running)
    rig.started("endless")

    rig.scheduler.kill()
    with pytest.raises(SchedulerUnavailable):
        rig.client.submit(abs, 1).result(PATIENCE)
    rig.start_scheduler()

    for future in (large, running, reader):
        with pytest.raises(GraphLost):
            future.result(PATIENCE)
    assert rig.client.submit(len, small).result(PATIENCE) == 1


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_calls_that_wait_for_their_inputs_outlast_an_outage(rig, diary, fault):
    """With so many quick chains, some link is always on its way to the scheduler."""
    rig.start(2)
    ends = [rig.client.submit(diary.wait, "open", 0) for _ in range(20)]
    for _ in range(100):
        ends = [rig.client.submit(lambda x: diary.note(x + 1), end) for end in ends]
    diary.open("open")
    eventually(lambda: len(diary.runs()) > 200)
    getattr(rig.scheduler, fault)()
    time.sleep(5)  # longer than a submission waits
    rig.start_scheduler() if fault == "kill" else rig.scheduler.thaw()
    assert rig.client.gather(ends) == [100] * 20


def test_each_new_call_is_refused_as_soon_as_the_scheduler_is_found_silent(rig, diary):
    rig.start(1)
    rig.scheduler.freeze()
    first = rig.client.submit(diary.note)
    time.sleep(0.5)
    second = rig.client.submit(diary.note)
    assert isinstance(first.exception(PATIENCE), SchedulerUnavailable)
    rig.scheduler.thaw()  # which would accept the second, had its own wait begun only now
    assert isinstance(second.exception(PATIENCE), SchedulerUnavailable)
    assert rig.client.submit(abs, -1).result(PATIENCE) == 1
