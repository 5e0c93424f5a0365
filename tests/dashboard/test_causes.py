"""Jobs that are slow for known reasons, on real clusters, and what their reports say.

Tasks sleep rather than compute where they can, so that a busy machine changes little.
"""

import json
import os
import random
import re
import signal
import time

import dask
import pytest

from tests.support.tasks import Gate
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.runtime.sampling import weighted_sample

pytestmark = pytest.mark.own_cores(4)


def nap(seconds, *inputs):
    time.sleep(seconds)
    return 1


def naps(name, count, seconds, *inputs):
    return {(name, i): (nap, seconds, *inputs) for i in range(count)}


def figures(report):
    """What a report's file holds, with its operations by name."""
    data = json.loads(re.search(r'id="report">(.*?)</script>', report.path.read_text())[1])
    return data | {"operations": {each["name"]: each for each in data["operations"]}}


@pytest.fixture
def run(tmp_path):
    def run(client, graph, keys=None):
        job = client.submit(graph, keys or list(graph))
        job.wait()
        return job.report(tmp_path / "report.html")

    return run


@pytest.fixture(scope="module")
def warm():
    with LocalCluster(2, slots=2) as cluster, Client(cluster) as client:
        client.get(graph := naps("warm", 8, 0.2), list(graph))
        yield client


def test_a_few_slow_tasks_among_many_quick_ones(warm, run):
    graph = {("quick", i): (abs, i) for i in range(3000)} | naps("rolling", 40, 0.3)
    report = run(warm, graph)
    assert report.limit == "compute" and "'rolling' (40 tasks of 3" in report.verdict
    operations = figures(report)["operations"]
    assert operations["quick"]["done"] == 3000
    assert operations["quick"]["seconds"] < 2 < 11 < operations["rolling"]["seconds"]
    assert all(run["key"].startswith("('rolling', ") for run in figures(report)["longest"])


def test_a_chain(warm, run):
    chain = {("step", i): (nap, 0.1, ("step", i - 1)) for i in range(30)}
    report = run(warm, chain | naps("aside", 4, 0.1))
    assert report.limit == "the critical path" and "4 slots, mostly during 'step'" in report.verdict


def test_other_jobs_have_the_slots(warm, run):
    others = [warm.submit(graph := naps("other", 2000, 0.05), list(graph)) for _ in range(3)]
    report = run(warm, naps("mine", 80, 0.05))
    for job in others:
        job.cancel()
    assert report.limit == "its share" and "other jobs had the slots" in report.verdict


def test_a_users_cap(fresh, run):
    fresh.open()
    fresh.succeed("user", "cap", "ada", "--slots", 1)
    with fresh.client("ada") as ada:
        report = run(ada, naps("mine", 40, 0.1))
    assert report.limit == "its share" and "only 1 of the cluster's 4 slots" in report.verdict


def test_a_resource_that_no_worker_has(warm, tmp_path):
    with dask.annotate(resources={"GPU": 1}):
        job = warm.submit([dask.delayed(nap)(i) for i in range(8)])
    eventually(lambda: "asked for resources" in job.report(tmp_path / "report.html").verdict)
    job.cancel()


def test_progress_goes_by_time_and_not_by_count(warm):
    quick = {("split", i): (abs, i) for i in range(5000)}
    graph = quick | {"all": (len, list(quick))} | naps("merge", 400, 0.25, "all")
    job = warm.submit(graph, [("merge", i) for i in range(400)])
    progress = eventually(lambda: (now := job.progress()).done > 5040 and now)
    job.cancel()
    assert progress.done / progress.total > 0.9 and progress.fraction < 0.3
    assert progress.seconds_left > 15  # 22 s of sleep are left for each slot


def test_no_end_is_promised_for_a_step_that_has_not_been_timed(warm, tmp_path):
    gate = Gate(tmp_path)
    graph = naps("chunk", 24, 0.25)
    job = warm.submit(graph | {"compress": (gate, list(graph))}, "compress")
    early = eventually(lambda: (now := job.progress()).seconds_left and now)
    assert early.untimed == 1 and "at least 0:00:0" in str(early)
    eventually(lambda: (now := job.progress()).done == 24 and "left" not in str(now))
    job.cancel(force=True)


def test_a_lost_worker(run, tmp_path):
    gate = Gate(tmp_path)
    chain = {("step", i): (nap, 0.1, ("step", i - 1)) for i in range(20)}
    graph = chain | {"end": (gate, ("step", 19))}
    with LocalCluster(1) as cluster, Client(cluster) as client:
        job = client.submit(graph, "end")
        gate.executor()
        os.kill(cluster.worker_pids[0], signal.SIGKILL)
        gate.open()
        cluster.add_workers(1)
        job.wait()
        report = job.report(tmp_path / "report.html")
    assert "recomputation" in report.verdict and "20 tasks were run again" in report.verdict
    assert "the worker is gone" in figures(report)["log"][0]["text"]


def passes(blocks, size, rounds):
    """Every block is read again in each round."""
    graph = {("block", i): (bytearray, size) for i in range(blocks)}
    for turn in range(rounds):
        looks = {
            ("look", turn, i): (nap, 0, ("block", i), ("round", turn - 1)) for i in range(blocks)
        }
        graph |= looks | {("round", turn): (sum, list(looks))}
    return graph, ("round", rounds - 1)


def test_more_data_than_memory(run):
    with LocalCluster(1, memory_limit="400MB") as cluster, Client(cluster) as client:
        report = run(client, *passes(40, 10_000_000, 25))
    assert "spilling" in report.verdict and "results of 'block'" in report.verdict
    assert "'look' waited longest for it" in report.verdict
    block = figures(report)["operations"]["block"]
    assert block["spilled"] > 100e6 and 390e6 < block["most_held"] < 410e6
    assert max(figures(report)["memory"]["spilled"]) > 100e6


def test_inputs_that_are_slow_to_arrive(tmp_path):
    """The holder is frozen for a while, just as its value is wanted."""
    made, wanted = Gate(tmp_path), tmp_path / "holder"

    def make(size):
        made.executor()  # so the other is running, on the other worker
        wanted.write_text(str(os.getppid()))
        return bytes(size)

    def make_later(size):
        made()
        return bytes(size)

    def is_waiting():
        return figures(job.report(tmp_path / "report.html"))["operations"]["join"]["waited"]

    graph = {"small": (make, 1_000_000), "large": (make_later, 9_000_000)}
    graph["join"] = (nap, 0, "small", "large")
    with LocalCluster(2, share_memory=False, lease=60) as cluster, Client(cluster) as client:
        began = time.monotonic()
        job = client.submit(graph, "join", speculate=False)
        eventually(lambda: job.progress().done)
        starting = time.monotonic() - began
        os.kill(holder := int(wanted.read_text()), signal.SIGSTOP)
        try:
            made.open()
            eventually(is_waiting)
            time.sleep(max(2, 2 * starting))  # or starting executors would be the greater cause
        finally:
            os.kill(holder, signal.SIGCONT)
        job.wait()
        report = job.report(tmp_path / "report.html")
    join = figures(report)["operations"]["join"]
    assert join["waited"] > max(1, starting) and 1e6 <= join["moved"] < 1.1e6
    assert "by transfer" in report.verdict and "mostly for 'join'" in report.verdict


@pytest.mark.parametrize("most", [20, 999, 1000])
def test_a_sample_keeps_the_total_the_shares_and_the_heavy_items(most):
    weights = [1, 9] * 500
    weights[700] = 1000
    random.seed(most)
    light = 0
    for _ in range(300):
        sample = weighted_sample(weights, most)
        assert len(sample) <= most and 700 in sample
        assert sum(sample.values()) == pytest.approx(sum(weights))
        light += sum(weight for i, weight in sample.items() if weights[i] == 1)
    assert light / 300 == pytest.approx(499, rel=0.25)
