"""A fingerprint tells apart what a reader can, and nothing else."""

import itertools
import threading
from functools import partial

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd

from tests.faults.rig import AMPLE, NO_SPARES, NO_STATE, PATIENCE
from tests.support.waiting import eventually
from tidegraph import TaskError, as_completed, wait


def test_a_set_made_again_in_another_order_is_not_mixed_with_the_first(rig, diary):
    def stations():
        return {"ids": set((np.random.default_rng().permutation(200) * 1000).tolist())}

    def listed(found):
        return hash(tuple(found["ids"]))  # small enough for the scheduler to keep

    rig.start(0, AMPLE, NO_SPARES)
    worker = rig.add_worker("--slots=2")
    graph = {
        "stations": (stations,),
        "first": (listed, "stations"),
        "second": (listed, (diary.wait, "go", "stations")),
    }
    job = rig.client.submit(graph, ["first", "second"])
    eventually(lambda: job.progress().done == 2, PATIENCE)
    worker.kill()
    diary.open("go")
    rig.add_worker()
    first, second = job.result(PATIENCE)
    assert first == second


def test_a_persisted_frame_is_made_again_by_an_executor_with_another_past(rig, diary):
    rig.start(1, AMPLE, NO_SPARES)
    rows = np.arange(10_000)
    frame = dd.from_pandas(pd.DataFrame({"v": rows, "n": pd.array(rows % 7, "Int64")}), 4)
    options = {"scheduler": rig.client.get}
    frame.groupby("v").n.max(split_out=2).compute(**options)
    frame.n.fillna(0).sum().compute(**options)
    kept = rig.client.persist(frame[frame.v % 2 == 0])
    before = kept.n.sum().compute(**options)
    job = rig.client.submit({"pause": (diary.wait, "go", None)}, "pause")
    rig.host_of(rig.started("pause")).kill()
    diary.open("go")
    rig.add_worker()
    job.result(PATIENCE)
    assert kept.n.sum().compute(**options) == before


def read_afresh(path):
    return path.read_bytes()


def persisted(client, path):
    return client.persist(dask.delayed(read_afresh)(path)).compute


def detached(client, path):
    job = client.submit(dask.delayed(read_afresh)(path), detach=True)
    job.wait(PATIENCE)

    def collect():
        try:
            return client.job(job.id).result(PATIENCE)
        finally:
            job.cancel()

    return collect


def called_back(future):
    heard = threading.Event()
    future.add_done_callback(lambda _: heard.set())
    assert heard.wait(PATIENCE)


def awaited(await_it, client, path):
    await_it(future := client.submit(read_afresh, path))
    return future.result


FINISHED = {
    "persisted": persisted,
    "detached": detached,
    "wait": partial(awaited, wait),
    "as_completed": partial(awaited, lambda future: list(as_completed([future]))),
    "done": partial(awaited, lambda future: eventually(future.done)),
    "exception": partial(awaited, lambda future: future.exception()),
    "callback": partial(awaited, called_back),
}


def test_a_file_that_changes_once_its_reader_is_done_does_not_change_the_answer(rig, tmp_path):
    rig.start(1, AMPLE, NO_SPARES, NO_STATE)  # or a detached job's result would be on disk
    answers = {}
    for way, changes in itertools.product(FINISHED, [False, True]):
        (path := tmp_path / f"{way}-{changes}").write_bytes(b"old" * 10_000)
        answers[way, changes] = FINISHED[way](rig.client, path)
        if changes:
            path.write_bytes(b"new" * 10_000)
    rig.workers[0].kill()
    rig.add_worker()

    def outcome(answer):
        try:
            return answer()[:3]
        except TaskError as error:
            assert "different value" in str(error)
            return "error"

    found = {case: outcome(answer) for case, answer in answers.items()}
    assert found == {(way, changes): "error" if changes else b"old" for way, changes in answers}
