"""Kept data is made again from the finished outputs of a graph that has failed."""

import dask
import dask.array as da
import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually
from tidegraph import CannotRetry, TaskError, TidegraphError, at_most_once
from tidegraph.client import submission

pytestmark = pytest.mark.slow


def publish_beside_a_failure(rig, diary, mark=lambda x: x):
    def check():
        diary.wait("gate")
        raise ValueError("a bad station")

    rig.start(2)
    lazy = [da.arange(4000, chunks=1000), dask.delayed(mark(check))()]
    field, checked = rig.client.persist(lazy, wait=False)
    rig.client.publish_dataset(anomaly=rig.client.persist(field - 7))
    diary.open("gate")
    with pytest.raises(TaskError, match="a bad station"):
        checked.compute(scheduler=rig.client)
    return field, checked


def after_losing_all(rig):
    for worker in rig.workers:
        worker.kill()
    rig.add_worker()
    return rig.client.submit(rig.client.get_dataset("anomaly").sum()).result(PATIENCE)


@pytest.mark.parametrize("meanwhile", ["nothing", "it is dropped", "it expires", "a restart"])
def test_a_dataset_outlasts_a_failed_sibling_of_its_input(rig, diary, monkeypatch, meanwhile):
    if meanwhile == "it expires":
        monkeypatch.setattr(submission, "_RETRY_SECONDS", 0.1)
    kept = [*publish_beside_a_failure(rig, diary)]
    if meanwhile == "it is dropped":
        kept.clear()
    if meanwhile == "it expires":
        eventually(lambda: not rig.client.status().cluster.failed, PATIENCE)
    assert after_losing_all(rig) == sum(range(4000)) - 28_000
    if meanwhile == "a restart":
        rig.restart()
        assert after_losing_all(rig) == sum(range(4000)) - 28_000
    for checked in kept[1:]:
        with pytest.raises(CannotRetry):
            rig.client.retry(checked)
    assert len(diary.runs()) == 1
    rig.client.unpublish_dataset("anomaly")


@open_bug("J506: a graph that cannot be retried is removed as it fails")
def test_even_one_that_may_not_run_again(rig, diary):
    _kept = publish_beside_a_failure(rig, diary, at_most_once)
    try:
        after_losing_all(rig)
    except TidegraphError as error:
        expect(False, str(error))
    finally:
        rig.client.unpublish_dataset("anomaly")
