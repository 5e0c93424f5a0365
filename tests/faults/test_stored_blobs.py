"""Blobs that are kept by their digests are sent once, and last as long as what names them."""

import os
import signal

import dask
import pytest
from xxhash import xxh3_128_digest

from tests.faults.rig import AMPLE, PATIENCE, Rig
from tests.faults.test_failing_state_disk import small_disk  # noqa: F401
from tests.faults.test_state_mirror import HARMS, PRIVATE, rot, start, stop_cleanly
from tests.support.waiting import eventually
from tidegraph import ClusterError
from tidegraph.client.connection import Patience
from tidegraph.client.upload import Upload

pytestmark = pytest.mark.slow

SIZE = 3 << 20
PIECES = 12


@pytest.fixture
def blob(monkeypatch):
    return name_in_every_graph(monkeypatch, os.urandom(SIZE))


def name_in_every_graph(monkeypatch, data):
    """And no other, such as one of the image of the tests' own modules."""
    monkeypatch.setattr("tidegraph.client.own_modules.module_images.capture", lambda *_: None)
    rest_on = Upload.rest_on

    def with_it(upload, stored):
        stored[xxh3_128_digest(data)] = data
        rest_on(upload, stored)

    monkeypatch.setattr(Upload, "rest_on", with_it)
    return xxh3_128_digest(data)


def task_for(digest):
    def pull(_):
        import sys

        frame = sys._getframe()
        while type(runner := frame.f_locals.get("self")).__name__ != "Runner":
            frame = frame.f_back
        return xxh3_128_digest(runner._pull(runner._graph.id, digest)) * 1000

    return dask.delayed(pull)(0)


def received(rig, kind):
    return rig.client.status().driver.received.get(kind, 0)


def test_it_is_sent_once_to_the_scheduler_and_once_to_a_worker(rig, blob):
    rig.start(1)
    jobs = [rig.client.submit(task_for(blob)) for _ in range(5)]
    assert [job.result(PATIENCE) for job in jobs] == [blob * 1000] * 5
    rig.client.submit(task_for(blob), detach=True).cancel()  # after which it is durable
    assert rig.connect().submit(task_for(blob)).result(PATIENCE) == blob * 1000
    assert (received(rig, "StoredPiece"), received(rig, "PullBlob")) == (PIECES, 3)
    assert rig.client.status().driver.stored == SIZE


@pytest.mark.parametrize("end", ["killed", "stopped", "standby"])
def test_a_graph_a_job_and_a_dataset_keep_it_through_a_restart(rig, blob, end):
    rig.start(1)
    with rig.connect() as owner:
        owner.publish_dataset(kept=owner.persist(task_for(blob)))
        rig.workers[0].kill()
        job = owner.submit(task_for(blob), detach=True).id
    waiting = rig.client.submit(task_for(blob))
    if end == "standby":
        standby = rig.launch_scheduler("--standby")
        eventually(lambda: "standing by" in rig.messages())
        os.kill(rig.scheduler.pid, signal.SIGKILL)
        rig.scheduler = standby
    else:
        stop_cleanly(rig) if end == "stopped" else rig.scheduler.kill()
        rig.start_scheduler()
    rig.add_worker()
    assert waiting.result(PATIENCE) == blob * 1000
    found = rig.client.job(job)
    assert found.result(PATIENCE) == blob * 1000
    assert rig.client.get_dataset("kept").compute(scheduler=rig.client) == blob * 1000
    assert received(rig, "StoredPiece") == 0
    found.cancel()
    rig.client.unpublish_dataset("kept")


def leave_a_job(rig, blob):
    with rig.connect() as owner:
        job = owner.submit(task_for(blob), detach=True).id
    stop_cleanly(rig)
    return job


@pytest.mark.parametrize("harm", [HARMS["emptied"], lambda rig: rot(rig, "user-data-*")])
def test_the_mirror_mends_it(rig, blob, harm):
    start(rig, 0)
    job = leave_a_job(rig, blob)
    harm(rig)
    rig.start_scheduler()
    rig.add_worker()
    found = rig.client.job(job)
    assert found.result(PATIENCE) == blob * 1000
    assert received(rig, "StoredPiece") == 0
    found.cancel()


@pytest.mark.parametrize("is_sent_again", [False, True])
def test_damage_fails_a_job_unless_any_graph_has_sent_it_again(rig, blob, is_sent_again):
    rig.start(0)
    job = leave_a_job(rig, blob)
    (file,) = (x for x in rig.folder.glob(f"{PRIVATE}/state/*/user-*") if x.stat().st_size > SIZE)
    rot(rig, file.name)
    rig.start_scheduler()
    if is_sent_again:
        other = rig.client.submit(task_for(blob))
        eventually(lambda: rig.client.status().driver.stored == SIZE)
    rig.add_worker()
    found = rig.client.job(job)
    if is_sent_again:
        assert found.result(PATIENCE) == other.result(PATIENCE) == blob * 1000
    else:
        with pytest.raises(ClusterError, match="its state"):
            found.result(PATIENCE)
    assert "a stored blob of" in rig.messages()
    found.cancel()


def test_a_damaged_spool_fails_the_graph_and_the_next_sends_it_again(rig, blob):
    (spool := rig.folder / "spool").mkdir()
    rig.start(0, AMPLE, f"--spool-dir={spool}")
    job = rig.client.submit(task_for(blob))

    def written():
        opened = [x.path for x in os.scandir(f"/proc/{rig.scheduler.pid}/fd")]
        own = [x for x in opened if os.path.realpath(x).startswith(f"{spool}/")]
        return [x for x in own if os.stat(x).st_size > SIZE // 2]

    with open(eventually(written)[0], "r+b") as file:
        file.write(b"rotten")
    rig.add_worker()
    with pytest.raises(ClusterError, match="spool disk"):
        job.result(PATIENCE)
    assert rig.client.submit(task_for(blob)).result(PATIENCE) == blob * 1000


def test_an_upload_goes_on_after_a_restart_that_lost_its_end(rig, blob, monkeypatch):
    rig.start(1)
    session = rig.client._connection.session(Patience())
    send, count = session.send, iter(range(1000))

    def killing(*messages):
        if type(messages[0]).__name__ == "StoredPiece" and next(count) == PIECES // 2:
            os.kill(rig.scheduler.pid, signal.SIGKILL)
        send(*messages)

    monkeypatch.setattr(session, "send", killing)
    job = rig.client.submit(task_for(blob))
    rig.scheduler.process.wait(PATIENCE)
    rig.start_scheduler()
    assert job.result(PATIENCE) == blob * 1000
    assert rig.client.status().driver.stored == SIZE


def test_no_job_is_confirmed_whose_blob_has_no_room(small_disk, tmp_path, monkeypatch):  # noqa: F811
    if small_disk is None:
        return
    digest = name_in_every_graph(monkeypatch, os.urandom(50 << 20))
    with Rig(tmp_path) as rig:
        (small_disk / "filler").write_bytes(bytes(160 << 20))
        rig.start(1, AMPLE, f"--state-dir={small_disk / 'state'}")
        assert rig.client.submit(task_for(digest)).result(PATIENCE) == digest * 1000
        with pytest.raises(ClusterError, match=r"cannot be kept.*no room"):
            rig.client.submit(task_for(digest), detach=True)
        rig.workers[0].kill()
        (small_disk / "filler").unlink()
        with rig.connect() as owner:
            job = owner.submit(task_for(digest), detach=True).id
        rig.restart()
        rig.add_worker()
        assert rig.client.job(job).result(PATIENCE) == digest * 1000
        assert received(rig, "StoredPiece") == 0
