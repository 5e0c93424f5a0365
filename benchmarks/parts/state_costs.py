"""What keeping the scheduler's state costs, and what a power cut costs.

Run as ``python -m benchmarks.parts.state_costs overhead|power``.
"""

import os
import signal
import statistics
import sys
import time
from pathlib import Path

import psutil

from tidegraph import Client, LocalCluster
from tidegraph.eventlog.frames import FrameReader
from tidegraph.runtime.scheduler.state import files


def cell(seconds: float, *inputs: int) -> int:
    if seconds:
        time.sleep(seconds)
    return (sum(inputs) + 1) % 1_000_003


def stencil(width: int, depth: int, seconds: float) -> tuple[dict, list]:
    def reads(layer: int, i: int) -> list:
        return [("c", layer - 1, (i + j) % width) for j in (-1, 0, 1)] if layer else []

    graph = {("c", n, i): (cell, seconds, *reads(n, i)) for n in range(depth) for i in range(width)}
    return graph, list(graph)[-width:]


def overhead() -> None:
    graph, outputs = stencil(1000, 300, 0)
    for keep_state in [False, True] * 3:
        with LocalCluster(4, keep_state=keep_state) as cluster, Client(cluster) as client:
            trips = []
            for _ in range(300):
                began = time.perf_counter()
                client.get({"x": (abs, -1)}, "x")
                trips.append(time.perf_counter() - began)
            scheduler = psutil.Process(cluster.scheduler_pid)
            used, began = sum(scheduler.cpu_times()[:4]), time.perf_counter()
            client.get(graph, outputs)
            print(
                f"state {keep_state!s:5}: one task {1000 * statistics.median(trips):.1f} ms; "
                f"{len(graph):,} tasks {time.perf_counter() - began:.2f} s, "
                f"scheduler's processor time {sum(scheduler.cpu_times()[:4]) - used:.2f} s"
            )


def lose_last_steps(state: Path, seconds: float) -> None:
    log = files.log_path(state, files.numbers(state, "log")[-1])
    frames = list(FrameReader(log))
    end = max(frame.time for frame in frames) - seconds
    kept = next(index for index, frame in enumerate(frames) if frame.time > end)
    os.truncate(log, sum(frame.size for frame in frames[:kept]))


def power() -> None:
    """The log loses its last 0.1 s, which is two of its intervals between syncs."""
    for width, depth, seconds in [(1000, 300, 0.0), (64, 300, 0.001), (16, 100, 0.02)] * 3:
        graph, outputs = stencil(width, depth, seconds)
        with LocalCluster(4, keep_state=True) as cluster, Client(cluster) as client:
            job = client.submit(graph, outputs)
            while job.progress().done < len(graph) // 2:
                time.sleep(0.01)
            os.kill(cluster.scheduler_pid, signal.SIGKILL)
            time.sleep(0.1)
            lose_last_steps(next(cluster.cluster_file.parent.glob("state/epoch-*")), 0.1)
            cluster.restart_scheduler()
            job.result()
            time.sleep(2.5)  # for the workers to send their counters
            again = client.status().driver.worker_counters["runs_finished"] / len(graph) - 1
            print(f"{width} wide, {1000 * seconds:g} ms a task: {again:.1%} run again")


if __name__ == "__main__":
    {"overhead": overhead, "power": power}[sys.argv[1]]()
