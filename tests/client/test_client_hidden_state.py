"""State that hides in functions and processes, and must not change an answer or cause a hang."""

import multiprocessing
import random

import numpy as np
import pytest

from tests.support.tasks import Gate
from tidegraph import ClusterError, LocalCluster, keep_files
from tidegraph.client.compile.compiler import compile_graph


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1) as one_executor:
        yield one_executor


def through_a_closure(draw):
    return lambda: draw()


@pytest.mark.parametrize("wrap", [lambda draw: draw, through_a_closure])
@pytest.mark.parametrize("draw", [random.random, random.gauss, np.random.normal])
def test_a_librarys_own_generator_is_not_copied_to_every_task(client, draw, wrap):
    graph = {("draw", i): (wrap(draw),) for i in range(20)}
    assert len(set(client.get(graph, list(graph)))) == 20


def test_closures_that_look_alike_keep_their_own_state(client):
    def counter():
        count = 0

        def add(step):
            nonlocal count
            count += step
            return count

        return add

    graph = {("count", i): (counter(), 1) for i in range(20)}
    graph |= {("list", i): (lambda own=[]: own.append(0) or len(own),) for i in range(20)}
    assert set(client.get(graph, list(graph))) == {1}


def test_a_retry_does_not_see_what_it_did_to_its_closure(client, tmp_path):
    items = [1, 2, 3]

    def take_last():
        last = items.pop()
        (tmp_path / f"attempt-{len(attempts := list(tmp_path.glob('attempt-*')))}").touch()
        keep_files()
        return last if len(attempts) == 2 else 1 / 0

    assert client.get({"last": (take_last,)}, "last", retries=2) == 3


def test_a_forked_process_is_refused_its_parents_job(client, tmp_path):
    gate = Gate(tmp_path)
    job = client.submit({"x": (gate, 7)}, "x")

    def use():
        for method in (job.result, job.cancel):
            with pytest.raises(ClusterError, match="forked"):
                method()

    child = multiprocessing.get_context("fork").Process(target=use, daemon=True)
    child.start()
    child.join(60)
    gate.open()
    assert (child.exitcode, job.result()) == (0, 7)


@pytest.mark.slow
def test_a_literal_of_over_two_gigabytes():
    size = 2**31 + 1
    graph = {"short": (len, b"x"), "long": (len, bytes(size))}
    chunks = compile_graph(graph, list(graph)).recipes()
    assert max(len(blob) for chunk in chunks for _, blob in chunk.blobs) > size
