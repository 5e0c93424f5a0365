"""The graph of ``large-graph``, compiled a layer at a time or by Dask's optimiser.

    python -m benchmarks.parts.layers [--general] [--scale 1] [--workers 16] [--floor]

That benchmark first runs the whole graph serially, which takes many minutes. This one prints a
digest of the answer instead, and estimates the floor from a twentieth of the graph.
"""

import hashlib
import math
import os

import click

from benchmarks.support.phases import timed_compute
from benchmarks.support.references import Case, prepare
from benchmarks.workloads.analyses import eddy_fluxes
from benchmarks.workloads.inputs import Inputs
from tidegraph import Client, LocalCluster
from tidegraph.integrations.dask.layers import selection

_SAMPLE = 20


def _case(scale: float) -> Case:
    return Case(eddy_fluxes, Inputs(32, round(34_500 * scale), chunk_steps=1, interval="h"))


@click.command(help=__doc__)
@click.option("--general", is_flag=True, help="Leave the graph to Dask's optimiser.")
@click.option("--scale", default=1.0)
@click.option("--workers", default=16)
@click.option("--floor", is_flag=True, help="Estimate the floor too.")
def main(general: bool, scale: float, workers: int, floor: bool) -> None:
    for library in ("OMP", "OPENBLAS", "MKL", "NUMBA"):
        os.environ[f"{library}_NUM_THREADS"] = "1"
    if general:
        vars(selection)["_FEWEST_TASKS"] = math.inf
    case = _case(scale)
    with LocalCluster(workers) as cluster, Client(cluster, progress=False):
        case.miniature(workers).build().compute()
        answer, row = timed_compute(case, cluster.cluster_file)
    if floor:
        prepare([sample := _case(scale / _SAMPLE)])
        row["floor"] = sample.reference().work * _SAMPLE / workers
    digest = hashlib.sha256(answer.to_dataarray().values.tobytes()).hexdigest()[:12]
    print(", ".join(f"{name} {value:.2f}" for name, value in row.items()), "answer", digest)


if __name__ == "__main__":
    main()
