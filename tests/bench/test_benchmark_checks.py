"""The benchmarks' own arithmetic, and their checks: a figure is only as good as these."""

import os
from pathlib import Path

import click
import dask
import pytest
from dask.local import get_sync

from benchmarks.commands.storm import await_serving
from benchmarks.support.report import figure, percentile
from benchmarks.support.trials import WrongAnswerError, timed_get
from benchmarks.workloads.climate import WORKLOADS, AnomalyVariance, Weather
from benchmarks.workloads.graphs import SHAPES, Graph, chain_beside_tree, inputs_of


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("size", [8, 1000, 80_000])
def test_the_serial_answer_is_dasks_own(shape: str, size: int) -> None:
    timed_get(get_sync, SHAPES[shape](Graph(1, size), 200))


@pytest.mark.parametrize("shape", SHAPES)
def test_every_task_is_needed_and_the_count_is_near_what_was_asked(shape: str) -> None:
    graph = SHAPES[shape](Graph(1), 20_000)
    read = {key for task in graph.tasks.values() for key in inputs_of(task)}
    assert graph.tasks.keys() - read == set(graph.outputs)
    assert len(graph.tasks) == pytest.approx(20_000, rel=0.02)


@pytest.mark.parametrize("shape", SHAPES)
def test_one_wrong_value_is_noticed(shape: str) -> None:
    graph = SHAPES[shape](Graph(1), 200)
    spoiled = {**graph.tasks, next(iter(graph.tasks)): bytes(8)}
    with pytest.raises(WrongAnswerError):
        timed_get(lambda _, keys: get_sync(spoiled, keys), graph)


def test_seeds_share_no_key_and_no_answer() -> None:
    one, two = (SHAPES["tree"](Graph(seed), 50) for seed in (1, 2))
    assert one.tasks.keys().isdisjoint(two.tasks)
    assert one.serial_answer() != two.serial_answer()


def test_the_chain_beside_a_tree_is_as_long_as_the_work() -> None:
    graph = chain_beside_tree(Graph(1, seconds=1), 1600, slots=16)
    assert graph.shortest_makespan(slots=10**6) == 101
    assert graph.shortest_makespan(slots=16) == pytest.approx(101, rel=0.01)


@pytest.mark.parametrize("name", WORKLOADS)
def test_a_workload_accepts_its_own_answer_and_no_other(name: str, tmp_path: Path) -> None:
    workload, other = (
        WORKLOADS[name](Weather(seed, 320_000, 8000), tmp_path / str(seed)) for seed in (1, 2)
    )
    with dask.config.set(scheduler="sync"):
        answer = workload.compute()
    assert workload.is_right(answer)
    if name == "climatology":  # its answer is the store that it wrote
        (tmp_path / "1" / "output").rename(tmp_path / "2" / "output")
    assert not other.is_right(answer)


def test_the_xarray_shape_matches_numpy() -> None:
    workload = AnomalyVariance(Weather(1, 8000, 80))
    assert workload.is_right(workload.collection().compute(scheduler="sync"))


def test_figures_are_judged_against_their_targets() -> None:
    assert percentile([float(n) for n in range(1, 201)], 99) == 198
    assert figure("ratio", 1.26, "<=", 1.25)["verdict"] == "MISSED"
    assert figure("ratio", 1.25, "<=", 1.25)["verdict"] == "met"


def test_a_storm_is_not_awaited_once_its_graph_has_ended(client, tmp_path: Path) -> None:
    gate = tmp_path / "gate"
    for task, error in [((int, "1"), click.ClickException), ((int, "one"), ValueError)]:
        gate.touch()
        with pytest.raises(error, match=r"no storm|invalid literal"):
            await_serving(os.getpid(), 1 << 40, gate, client.submit({"a": task}, "a"))
