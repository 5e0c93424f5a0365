"""Instructions that both cores execute for a fixed run, to price the checks that stay on.

The run is the replay of a cluster's event logs, so it is the same for any two commits with the same
protocol and decisions. Record once, then count on each commit (valgrind is needed)::

    python -m benchmarks.parts.checks_cost record LOG_DIR
    python -m benchmarks.parts.checks_cost count LOG_DIR
"""

import re
import subprocess
import sys
from pathlib import Path

from benchmarks.workloads.graphs import SHAPES, Graph
from tidegraph import Client, LocalCluster
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.replay import check

TASKS = 20_000


def record(folder: str) -> None:
    with LocalCluster(4, log_dir=folder) as cluster, Client(cluster, progress=False) as client:
        for shape in SHAPES.values():
            graph = shape(Graph(seed=1), TASKS)
            client.get(graph.tasks, graph.outputs)


def instructions(*arguments: str) -> int:
    counter = ["valgrind", "--tool=callgrind", "--callgrind-out-file=/dev/null"]
    done = subprocess.run(
        [*counter, sys.executable, *arguments], capture_output=True, text=True, check=True
    )
    return int(re.findall(r"Collected : (\d+)", done.stderr)[-1])


def replay(folder: str, whose: str) -> None:
    for log in find_logs(Path(folder)):
        if whose == ("workers" if log.worker else "scheduler"):
            assert not check(log).error


def count(folder: str) -> None:
    start_up, *totals = (
        instructions("-m", __spec__.name, "replay", folder, whose)
        for whose in ("nobody", "scheduler", "workers")
    )
    for whose, total in zip(("scheduler", "workers"), totals, strict=True):
        print(f"{whose}: {(total - start_up) / 1e6:,.0f} million instructions")


if __name__ == "__main__":
    {"record": record, "replay": replay, "count": count}[sys.argv[1]](*sys.argv[2:])
