"""Real xarray graphs on the large simulator, to judge placement without the noise of a machine.

Each analysis is run once, serially, on a coarse grid. That gives its graph and the size of every
value, which is then scaled up to chunks of 33 MB. A task takes a nanosecond for each byte that it
reads or writes. Run ``python -m benchmarks.parts.array_placement [ANALYSIS...]``.
"""

import sys
from array import array
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from msgspec import structs

from benchmarks.workloads.analyses import ANALYSES
from benchmarks.workloads.inputs import Inputs
from tests.graph.serial_runner import Run, columns
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.protocol.jobs import Structure, Submit
from tidegraph.sim.large import Scenario, simulate
from tidegraph.sim.large.graphs import Graph, content

_COARSE = Inputs(rows=24, steps=24_000, chunk_steps=16)
_UNSCALED_BYTES = 2000  # a value this small does not grow with the grid
_CALM = Scenario(workers=48, size=33_000_000, memory=3 * 10**9, link_rate=2e8, give_up=30)
_SCENARIOS = {
    "calm": _CALM,
    "slow links": replace(_CALM, link_rate=6e7),
    "quick links": replace(_CALM, link_rate=1.25e9),
    "deaths": replace(_CALM, gap=5.0, replace_after=2.0),
    "silence": replace(_CALM, waves=((0.7, 0.1),), fault="silence"),
}


def _standardize(inputs: Inputs) -> Any:
    tas = inputs.field("tas")
    return (((tas - tas.mean("time")) / tas.std("time")) ** 3).mean("time")


_ANALYSES = {
    **{name: ANALYSES[name] for name in ("anomaly", "quadratic-means", "vorticity", "resample")},
    "correlation": lambda inputs: xr.corr(inputs.field("u", 0.5), inputs.field("v", 0.5), "time"),
    "standardize": _standardize,
}


class Recorded(Graph):
    def __init__(self, compiled: Any, sizes: list[int], scenario: Scenario, user: int) -> None:
        inputs, _, _ = columns(compiled)  # type: ignore[no-untyped-call]
        scale, draw = scenario.size / _COARSE.chunk_bytes, np.random.default_rng(user)
        self._compiled, self.exchanges = compiled, []
        self.sizes = array("q", [int(x * scale) if x > _UNSCALED_BYTES else x for x in sizes])
        self.seconds, self.started = array("d"), bytearray(len(sizes))
        values: list[int] = []
        for task, read in enumerate(inputs):
            touched = sum(self.sizes[x] for x in read) + self.sizes[task] * (1 if read else 3)
            self.seconds.append((1e-3 + touched / 1e9) * draw.uniform(0.8, 1.2))
            values.append(content(task, [values[x] for x in read]))
        self.answer = [values[task] for task in compiled.outputs]

    def submission(self, graph: int) -> tuple[Submit, list[Structure]]:
        submit = structs.replace(self._compiled.submit(graph), environment={})
        return submit, list(self._compiled.structure(graph))


def main() -> None:
    for name in sys.argv[1:] or _ANALYSES:
        compiled = compile_graph(*Arguments((_ANALYSES[name](_COARSE),), True).graph())
        sizes = list(map(len, Run(compiled).values))  # type: ignore[no-untyped-call]
        for label, scenario in _SCENARIOS.items():
            report = simulate(scenario, partial(Recorded, compiled, sizes))
            print(f"{name}, {label}: {report}", flush=True)


if __name__ == "__main__":
    main()
