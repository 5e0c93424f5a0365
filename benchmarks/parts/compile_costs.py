"""What compiling costs the client, and how much its order holds in memory beside Dask's.

Run as ``python -m benchmarks.parts.compile_costs [TASKS]``. Times are microseconds a task.
"""

import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any

import dask
import dask.array as da
import numpy as np
import pandas as pd
import xarray as xr
from dask._expr import FinalizeCompute
from dask._task_spec import convert_legacy_graph
from dask.base import collections_to_expr
from dask.core import flatten
from dask.order import order

from benchmarks.workloads.graphs import SHAPES, Graph
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.order.streaming import peak_held
from tidegraph.integrations.dask.numbering import _post_order
from tidegraph.integrations.dask.scan import Scan

DAYS = 3000


def timed(action: Callable[[], Any]) -> tuple[Any, float]:
    start = time.perf_counter()
    result = action()
    return result, (time.perf_counter() - start) * 1e6


def plain(shape: str, tasks: int) -> None:
    graph = SHAPES[shape](Graph(seed=1), tasks)
    runs = []
    for _ in range(3):
        compiled, structure = timed(lambda: compile_graph(graph.tasks, graph.outputs))
        _, recipes = timed(lambda chunks=compiled: list(chunks.recipes()))
        runs.append((structure / compiled.tasks, recipes / compiled.tasks))
    structure, recipes = np.median(runs, axis=0)
    print(f"{shape:12} {compiled.tasks:8} tasks, structure {structure:.2f}, recipes {recipes:.2f}")


def collections(folder: str) -> dict[str, list[Any]]:
    def opened(name: str) -> xr.DataArray:
        values = (("time", "y", "x"), da.zeros((DAYS, 8, 8), chunks=(1, 4, 8)))
        data = xr.Dataset({name: values}, {"time": pd.date_range("2000", periods=DAYS)})
        data.to_zarr(f"{folder}/{name}", compute=False, consolidated=False)
        return xr.open_zarr(f"{folder}/{name}", consolidated=False)[name]

    def means(*arrays: xr.DataArray) -> list[Any]:
        return [array.mean("time").data for array in arrays]

    u, v, w = map(opened, "uvw")
    noise = da.random.default_rng(0).random((20, DAYS // 5), chunks=1)
    return {
        "mean": means(u),
        "quadratic": means(u * u, v * v, u * v),
        "pairs": means(u * v, u * w, v * w, u),
        "climatology": [u.groupby("time.month").mean().data],
        "anomaly": [(noise - noise.mean(axis=0)).std()],
        "difference": means(u.diff("time"), u),
    }


def real(name: str, arrays: list[Any]) -> None:
    expression = FinalizeCompute(collections_to_expr(arrays)).optimize()
    keys = list(flatten(expression.__dask_keys__()))
    _, with_dask = timed(lambda: compile_graph(expression, keys))
    compiled, structure = timed(lambda: compile_graph(expression, keys))  # Dask has cached its part
    chunks, recipes = timed(lambda: list(compiled.recipes()))
    count = compiled.tasks

    graph = convert_legacy_graph(expression.__dask_graph__())
    names = [compiled.key(task) for task in range(count)]
    scan = Scan(graph)
    ours = np.array(scan.find(names))
    plain_order, _ = _post_order(scan, scan.edges, ours[compiled.outputs].tolist())
    priorities, ordering = timed(lambda: order(graph))
    dask_order = ours[np.argsort([priorities[key] for key in names])]
    peaks = [
        peak_held(scan.edges.renumbered(np.array(nodes))[0])
        for nodes in (ours, plain_order, dask_order)
    ]
    print(
        f"{name:12} {count:8} tasks, structure {structure / count:.1f}"
        f" ({with_dask / count:.0f} with Dask's part; dask.order {ordering / count:.0f}),"
        f" recipes {recipes / count:.1f} of {sum(len(c.data) for c in chunks) // count} B,"
        f" values held {peaks[0]} (post-order {peaks[1]}; dask.order {peaks[2]})"
    )


def main(tasks: int = 100_000) -> None:
    for shape in SHAPES:
        plain(shape, tasks)
    with tempfile.TemporaryDirectory() as folder, dask.config.set(scheduler="sync"):
        for name, arrays in collections(folder).items():
            real(name, arrays)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
