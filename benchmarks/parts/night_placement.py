"""The night of ``fleet-shared-night`` on the large simulator, with machines of eight slots.

Tasks' times and links' rates are those measured on such machines.
Run ``python -m benchmarks.parts.night_placement --help``.
"""

from array import array
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import click
import numpy as np
from msgspec import structs

from benchmarks.commands.fleet_shared_night import deal
from benchmarks.support import options
from benchmarks.workloads.sharing import JOBS
from tests.graph.serial_runner import columns
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.protocol.jobs import Structure, Submit
from tidegraph.sim.large import Report, Scenario, simulate
from tidegraph.sim.large.graphs import Graph, content

_MACHINES = Scenario(
    users=60,
    arrivals=1.0,
    slots=8,
    memory=33 * 10**9,
    latency=1e-3,
    link_rate=4e8,
    connection_rate=1.3e8,
)
_BYTES_PER_MACHINE = 25 * 10**9
_MAP, _MAP_BYTES = (360, 720), 360 * 720 * 8
# By a part of a task's name, first match first: the maps in its result, or -1 for a chunk; its
# seconds; and its seconds for each GB of a chunk.
_KINDS = {
    "data": (0, 3e-4, 0.0),
    "mean_chunk-mean_": (2, 0.03, 0.0),  # five steps
    "mean_": (2, 6e-3, 0.0),
    "nanmean-chunk": (2, 7e-3, 2.9),
    "transpose": (1, 0.025, 0.0),
    "reduce-cohorts": (2, 0.022, 0.0),
    "cohort": (2, 8e-3, 0.0),
    "_chunk": (-1, 0.0, 2.1),
    "overlap": (1, 0.0, 2.0),
    "sum": (1, 0.0, 0.6),
    "": (1, 3e-3, 0.0),
}
_RECHUNK = {0: 0.3, 1: 3.0, 2: 0.1, 4: 0.0, 5: 0.5}  # seconds a GB, by the simulator's groups


class _Job(Graph):
    def __init__(self, job: str, chunks: int, steps: int, seed: list[int]) -> None:
        collection = JOBS[job].build(chunks, (8, 8), steps, 0)
        self._compiled = compiled = compile_graph(*Arguments((collection,), True).graph())
        inputs, groups, _ = columns(compiled)  # type: ignore[no-untyped-call]
        kinds = [next(v for k, v in _KINDS.items() if k in name) for name in compiled.group_names]
        maps, fixed, rate = np.array(kinds)[groups].T
        noise = np.random.default_rng(seed).uniform(0.7, 1.3, len(groups))
        self.seconds = array("d", (fixed + rate * steps * _MAP_BYTES / 1e9) * noise)
        self.sizes = array("q", np.where(maps < 0, steps, maps).astype(int) * _MAP_BYTES + 100)
        self.started, self.exchanges = bytearray(len(groups)), []
        values: list[int] = []
        for task, read in enumerate(inputs):
            values.append(content(task, [values[x] for x in read]))
        self.answer = [values[task] for task in compiled.outputs]

    def submission(self, graph: int) -> tuple[Submit, list[Structure]]:
        submit = structs.replace(self._compiled.submit(graph), environment={})
        return submit, list(self._compiled.structure(graph))


def _job(total: int, scenario: Scenario, user: int) -> Graph:
    job, chunks, _, steps = deal(scenario.users, total, [32 * 10**6, 4 * 10**6], _MAP)[user]
    if job != "rechunk":
        return _Job(job, chunks, steps, [scenario.seed, user])
    size = steps * _MAP_BYTES
    graph = Graph(replace(scenario, shape=job, tasks=4 * chunks, users=1, size=size), user)
    graph.seconds = array("d", [_RECHUNK[group] * size / 1e9 for group in graph.groups])
    return graph


def play(total: int, scenario: Scenario) -> Report:
    return simulate(scenario, partial(_job, total))


@click.command(context_settings={"show_default": True})
@options.one("--machines", int, "14", "Each has eight slots.")
@click.option("--total", type=options.size, help="Of the data. Default: 25 GB a machine.")
@options.one("--link", options.size, "400MB", "Bytes a second that a machine sends.")
@options.one("--task-us", float, "2", "The scheduler's cost for each task that a message lists.")
@options.one("--seeds", int, "4", "Runs, all at once.")
@options.one("--lost", float, "0", "The share of the machines that are destroyed midway.")
@options.one("--give-up", float, "20", "After this many times the ideal, and a minute.")
def main(
    machines: int,
    total: int | None,
    link: int,
    task_us: float,
    seeds: int,
    lost: float,
    give_up: float,
) -> None:
    night = replace(_MACHINES, workers=machines, link_rate=link, task_cost=task_us / 1e6)
    night = replace(night, waves=((0.7, lost),), fault="silence", give_up=give_up)
    nights = [replace(night, seed=seed) for seed in range(seeds)]
    with ProcessPoolExecutor(seeds) as pool:
        for report in pool.map(partial(play, total or _BYTES_PER_MACHINE * machines), nights):
            print(report, f"tasks={report.tasks} median wait {np.median(report.waits):.1f}s")


if __name__ == "__main__":
    main()
