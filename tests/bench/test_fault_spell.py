"""Real analyses on two workers, with faults that come faster than workers are replaced."""

import os
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from benchmarks.commands.real_night import _BALLAST, _squeeze, analyse, mix
from benchmarks.support.clusters import meanwhile
from benchmarks.support.preemption import Preemption
from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.references import FULL_SIZE, prepare, stored
from benchmarks.support.trials import warm_up
from benchmarks.workloads.inputs import Inputs
from tidegraph import Client, LocalCluster

GAP, SPELL = 1, 36  # six turns of the rotation, so that every freeze and notice can run its course
RECOVERY = 60  # promise 4
MEMORY = 10**9


@pytest.mark.slow
@pytest.mark.own_cores(4)
@pytest.mark.compiles_ahead
@pytest.mark.timeout(400)
def test_every_user_gets_the_serial_answer_after_a_fault_every_second(tmp_path, monkeypatch):
    monkeypatch.setenv("BENCHMARK_CACHE", str(tmp_path))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    cases = mix(3, ["median", "resample"], [stored(Inputs.sized(0.005 * FULL_SIZE, 100_000))], 0)
    prepare(cases)
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(2, memory_limit=MEMORY, share_memory=False))
        hog = stack.enter_context(Client(cluster, user="memory-hog", progress=False))
        warm_up(hog.get, 2)
        start = SPAWN.Event()
        analyst = partial(Child, analyse, "tidegraph", str(cluster.cluster_file))
        analysts = [stack.enter_context(analyst(case, start)) for case in cases]
        for each in analysts:
            each.receive()
        faults = Preemption(cluster, 0, lambda: _squeeze(hog, int(_BALLAST * MEMORY), faults.over))
        start.set()
        with meanwhile(faults.over, partial(faults.run, GAP)):
            time.sleep(SPELL)
        deadline = time.monotonic() + RECOVERY + sum(case.reference().work for case in cases)
        assert faults.struck >= 3
        cluster.add_workers(1, wait=False)  # the end of the spell called off any replacements
        for each in analysts:
            each.receive(max(0, deadline - time.monotonic()))  # raises unless the answer is right
