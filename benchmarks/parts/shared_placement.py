"""The jobs of ``fleet-sharing`` on the large simulator: one user's 40 GB, and then sixty users'.

Each job is run serially on two coarse grids, which gives its graph and every value's size on the
real one. Times are modelled as in ``array_placement``. Recordings are cached.
Run ``python -m benchmarks.parts.shared_placement --help``.
"""

import itertools
import pickle
from array import array
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import click
import numpy as np
from msgspec import structs

from benchmarks.support import options
from benchmarks.support.references import cache_folder
from benchmarks.workloads.sharing import JOBS, shares
from tests.graph.serial_runner import Run, columns
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.protocol.jobs import Structure, Submit
from tidegraph.sim.large import Report, Scenario, simulate
from tidegraph.sim.large.graphs import Graph, content

_MAP_BYTES, _TOTAL = 360 * 720 * 8, 40e9
_CLUSTER = Scenario(workers=48, memory=3 * 10**9, link_rate=1.2e8, one_core=True, give_up=60)


class _Recording(NamedTuple):
    submit: Submit
    structure: list[Structure]
    inputs: list[list[int]]
    outputs: list[int]
    sizes: list[int]


def _record(job: str, chunks: int, steps: int) -> _Recording:
    path = cache_folder() / f"shared-placement-{job}-{chunks}x{steps}.pickle"
    if not path.exists():
        sizes = []
        for rows in (8, 16):
            collection = JOBS[job].build(chunks, (rows, 8), steps, 0)
            compiled = compile_graph(*Arguments((collection,), True).graph())
            sizes.append(np.array(list(map(len, Run(compiled).values))))  # type: ignore[no-untyped-call]
        scaled = sizes[0] + np.maximum(0, sizes[1] - sizes[0]) * (_MAP_BYTES // 512 - 1)
        inputs, _, _ = columns(compiled)  # type: ignore[no-untyped-call]
        parts = compiled.submit(1), list(compiled.structure(1)), inputs, compiled.outputs
        path.write_bytes(pickle.dumps((*parts, scaled.tolist())))
    return _Recording(*pickle.loads(path.read_bytes()))


class _Job(Graph):
    def __init__(self, job: str, chunks: int, steps: int, scenario: Scenario, user: int) -> None:
        self._recording = recording = _record(job, chunks, steps)
        draw = np.random.default_rng([scenario.seed, user])
        self.sizes, self.exchanges = array("q", recording.sizes), []
        self.seconds, self.started = array("d"), bytearray(len(self.sizes))
        values: list[int] = []
        readers = Counter(itertools.chain(*recording.inputs))
        for task, read in enumerate(recording.inputs):
            size = self.sizes[task]
            made = 3 * steps * _MAP_BYTES if size > _MAP_BYTES and not read else size  # a chunk
            is_slice = len(read) == 1 and readers[read[0]] > 1
            touched = made + (size if is_slice else sum(self.sizes[x] for x in read))
            self.seconds.append((1e-3 + touched / 1e9) * draw.uniform(0.8, 1.2))
            values.append(content(task, [values[x] for x in read]))
        self.answer = [values[task] for task in recording.outputs]

    def submission(self, graph: int) -> tuple[Submit, list[Structure]]:
        submit = structs.replace(self._recording.submit, graph=graph, environment={})
        return submit, [structs.replace(x, graph=graph) for x in self._recording.structure]


def _part(job: str, steps: int, scenario: Scenario, user: int) -> Graph:
    chunks = shares(round(_TOTAL / _MAP_BYTES / steps), scenario.users)[user]
    if job != "rechunk":
        return _Job(job, chunks, steps, scenario, user)
    size = steps * _MAP_BYTES  # a recording has no exchanges, so this is the simulator's own shape
    own = replace(scenario, shape=job, tasks=4 * chunks, users=1, size=size, seconds=size / 8e8)
    return Graph(own, user)


def _play(case: tuple[str, int, Scenario]) -> Report:
    job, steps, scenario = case
    report = simulate(scenario, partial(_part, job, steps))
    assert report.outcome == "ok", report
    return report


@click.command(context_settings={"show_default": True})
@options.many("--jobs", click.Choice(JOBS), ",".join(JOBS), "What to run.")
@options.many("--steps", int, "16,2", "Maps of 2 MB in a chunk.")
@options.many("--users", int, "1,60", "Among whom the data are divided.")
@options.one("--arrivals", float, "1", "Seconds over which the sixty submit.")
@options.one("--slots", int, "1", "Of each machine. There are 48 in all.")
@options.one("--seeds", int, "2", "Runs of each case. Their means are printed.")
@options.one("--processes", int, "6", "Runs at once.")
def main(
    jobs: list[str],
    steps: list[int],
    users: list[int],
    arrivals: float,
    slots: int,
    seeds: int,
    processes: int,
) -> None:
    alone = replace(_CLUSTER, slots=slots, workers=48 // slots, memory=slots * _CLUSTER.memory)
    kinds = list(itertools.product(jobs, steps))
    cases = [
        (*kind, replace(alone, users=count, arrivals=arrivals * (count > 1), seed=seed))
        for kind in kinds
        for count in users
        for seed in range(seeds)
    ]
    with ProcessPoolExecutor(processes) as pool:
        reports = pool.map(_play, cases)
        for job, length in kinds:
            line = f"{job:9} {length * 2:2} MB"
            for count in users:
                runs = list(itertools.islice(reports, seeds))
                figures = [(x.seconds, x.moved / 1e9, np.median(x.waits)) for x in runs]
                seconds, moved, wait = np.mean(figures, axis=0)
                line += (
                    f" | {count:2}: {seconds:4.1f} s, {moved:4.1f} GB, median wait {wait:4.1f} s"
                )
            print(line, flush=True)


if __name__ == "__main__":
    main()
