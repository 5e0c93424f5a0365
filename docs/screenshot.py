"""Retake ``dashboard.png``. From the top folder: ``python -m docs.screenshot``."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.support.clusters import add_user, await_workers, command
from benchmarks.workloads.graphs import Graph, tree
from tests.dashboard.chromium import chromium
from tests.support.waiting import eventually
from tidegraph import Client

_WORKERS = 100
# Each user's weight, and the name and tasks of each of their jobs.
_USERS = {
    "climate": (2, {"anomalies": 200_000}),
    "ocean": (1, {"eddies": 40_000, "heat_content": 12_000}),
    "ice": (1, {"extent": 300, "thickness": 10_000}),
}


def main() -> None:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        admin = folder / "cluster.json"
        up = [sys.executable, "-m", "tidegraph", "up", f"--workers={_WORKERS}"]
        up += [f"--cluster-file={admin}", "--memory-limit=900MB", "--http=127.0.0.1:0"]
        stack.callback(stack.enter_context(subprocess.Popen(up)).terminate)
        eventually(admin.exists)
        watcher = stack.enter_context(Client(admin))
        await_workers(watcher, _WORKERS)
        files = {user: add_user(admin, folder, user, _USERS[user][0]) for user in _USERS}
        browser = stack.enter_context(chromium())
        browser.set_window_size(1360, 1400)
        browser.get(command("dashboard", "--cluster-file", admin).strip())
        jobs = []
        for user, (_, sizes) in _USERS.items():
            client = stack.enter_context(Client(files[user], progress=False))
            for name, size in sizes.items():
                graph = tree(Graph(size, seconds=0.2), size)
                jobs.append(client.submit(graph.tasks, graph.outputs, name=name))
        pids = list(watcher.status().driver.worker_pids.values())
        for ending in (signal.SIGKILL, signal.SIGKILL, signal.SIGTERM):
            time.sleep(12)
            os.kill(pids.pop(), ending)
        time.sleep(8)
        browser.find_element("xpath", f"//button[.='{jobs[1].id}']").click()
        time.sleep(2)
        browser.find_element("tag name", "body").screenshot("docs/dashboard.png")


if __name__ == "__main__":
    main()
