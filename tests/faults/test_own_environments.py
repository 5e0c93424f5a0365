"""Analysts' environments, pinned graphs and tasks of several cores, through deaths and restarts."""

import importlib
import os

import dask

from chaos import environments
from tests.faults.rig import AMPLE
from tests.support.waiting import eventually


def step(diary, gate, *earlier):
    diary.wait(gate)
    return {importlib.import_module(environments.LIBRARY).VERSION}.union(*earlier)


def test_a_pinned_graph_in_its_own_environment_survives(rig, diary, tmp_path_factory):
    rig.start(1, AMPLE)
    doomed, survivor = rig.add_workers(2, "--resources=mine=1")
    prefix = environments.make(tmp_path_factory.mktemp("env"), 7)
    graph = {("a", i): (step, diary, "first") for i in range(150)}
    graph |= {("b", i): (step, diary, "second", ("a", i), ("a", 149 - i)) for i in range(150)}
    diary.open("first")
    with dask.annotate(resources={"mine": 1}):
        job = rig.connect(environment=prefix).submit(graph, list(graph)[150:])
    eventually(lambda: doomed.pid in {run.worker for run in diary.runs("b")})
    doomed.kill()
    rig.restart()
    newcomer = rig.add_worker("--resources=mine=1")
    eventually(lambda: newcomer.pid in {run.worker for run in diary.runs()})
    survivor.kill()
    diary.open("second")
    assert job.result(90) == ({7},) * 150
    assert {run.worker for run in diary.runs()} <= {doomed.pid, survivor.pid, newcomer.pid}


def threaded(diary, gate, *earlier):
    diary.wait(gate)
    return os.environ["NUMBA_NUM_THREADS"], *earlier


def test_tasks_of_several_cores_survive(rig, diary):
    rig.start(1, AMPLE)
    workers = rig.add_workers(2, "--slots=3")
    with dask.annotate(cores=3):
        wide = [dask.delayed(threaded)(diary, "go", dask_key_name=f"wide{i}") for i in range(4)]
    job = rig.client.submit([dask.delayed(threaded)(diary, "go", x) for x in wide])
    eventually(lambda: len(diary.runs()) == 2)
    assert {run.worker for run in diary.runs()} == {worker.pid for worker in workers}
    workers[0].kill()
    rig.restart()
    diary.open("go")
    assert job.result(90) == [("1", ("3",))] * 4
