"""Workers share no folder, and their checkpoints go to an S3 server."""

import os
import signal
import threading

import dask
import pytest

from tests.faults.rig import AMPLE, PATIENCE
from tests.faults.test_checkpoint_dir import Work
from tests.support import s3
from tests.support.waiting import eventually

pytestmark = pytest.mark.slow


@pytest.fixture
def server():
    pytest.importorskip("moto")
    pytest.importorskip("s3fs")
    yield (front := s3.Front())
    front.close()


@pytest.fixture
def bucket(rig, server, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    for name in ("key", "secret", "endpoint_url"):
        monkeypatch.setenv(f"FSSPEC_S3_{name.upper()}", server.options[name])
    bucket = s3.Bucket(server.options)
    rig.start(2, AMPLE, f"--checkpoint-bucket={bucket.url}/night")
    return bucket


def packs_in(bucket):
    return [name for name in bucket.files().find(bucket.name) if not name.endswith("in-use")]


def test_a_job_goes_on_when_every_worker_is_killed(rig, bucket):
    work = Work(rig.client, rig.diary)
    work.run_stage(0)
    for worker in rig.workers:
        worker.kill()
    rig.add_workers(2)
    assert work.finish() < 0.2
    assert rig.count("bytes_restored")
    del work
    eventually(lambda: not packs_in(bucket), PATIENCE)


def test_a_bucket_that_hangs_or_fails_holds_up_no_job(rig, server, bucket):
    work, woken, asked = Work(rig.client, rig.diary), threading.Event(), threading.Event()
    server.rule = lambda request: asked.set() or (woken.wait(PATIENCE) and (403, "AccessDenied"))
    try:
        work.run_stage(0, until_safe=False)
        assert asked.wait(PATIENCE)
        assert work.finish() < 0.2
    finally:
        woken.set()
    rig.restart()
    eventually(lambda: bucket.url in rig.connect().status().driver.checkpoint_error, PATIENCE)


def test_workers_that_drain_with_no_scheduler_leave_what_cannot_be_made_again(rig, bucket):
    kept = rig.client.persist(dask.delayed(rig.diary.draw)(80_000))
    drawn = rig.client.compute(kept)
    rig.scheduler.kill()
    for worker in rig.workers:
        os.kill(worker.pid, signal.SIGTERM)
    eventually(lambda: any(name.endswith(".left") for name in packs_in(bucket)), PATIENCE)
    for worker in rig.workers:
        worker.kill()
    rig.start_scheduler()
    rig.launch_worker()
    assert rig.client.compute(kept) == drawn
