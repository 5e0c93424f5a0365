"""A child of ``multiprocessing`` opens a client of its own, and its exit waits for nothing.

Its ``fire_and_forget`` and executor's calls are dropped, and it ends with status 0. The standard
library's executors do wait there. In the control the child closes its executor and its client.
"""

import multiprocessing
import os
import time
from pathlib import Path

from kit import CONTROL, HarnessError, main, wait_until
from kit.core import Cluster

from tidegraph import Client, fire_and_forget


def compute(gate):
    while not gate.exists():
        time.sleep(0.02)
    return "the result"


def child(file, folder):
    client = Client(file)
    result = client.submit(compute, folder / "go")
    fire_and_forget(client.submit(Path.write_text, folder / "fired", result))
    executor = client.get_executor()
    executor.submit(Path.write_text, folder / "executed", result)
    if CONTROL:
        executor.shutdown()
        client.close()


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        folder, context = Path(cluster.shared), multiprocessing.get_context("fork")
        process = context.Process(target=child, args=(cluster.file, folder))
        process.start()
        process.join(10)
        (folder / "go").mkdir()
        process.join(90)
        if process.exitcode != 0:
            process.kill()
            raise HarnessError(f"the child's status is {process.exitcode}")
        is_saved = wait_until(lambda: {"fired", "executed"} <= set(os.listdir(folder)), 10)
        return not is_saved and "the child ended well, but its calls never ran"


main(check)
