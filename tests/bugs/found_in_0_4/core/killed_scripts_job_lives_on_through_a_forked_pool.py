"""A killed script's job runs on, and writes over its corrected rerun, if the script had a pool.

The script uses a ``ProcessPoolExecutor`` after opening its client, and is ended by ``kill``. The
pool's idle process outlives it. Well over a lease later the corrected job runs and returns, and the
dead script's job then starts its last task.

Promise: P83 (a killed client loses its jobs and data after a lease).
Cause: a forked child keeps the client's socket open. ``ClientSession.tick`` looks at the client's
process only once the link has gone, and a silent link is kept for ever.
``--control``: the script has no pool.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

import dask
import kit
import psutil

SCRIPT = """
import concurrent.futures, multiprocessing, os, pathlib, sys, time
import dask, tidegraph

def simulate():
    while not os.path.exists("go"):
        time.sleep(0.2)
    return "old"

def save(text):
    pathlib.Path("result.txt").write_text(text)

client = tidegraph.Client(sys.argv[1], progress=False)
client.wait_for_workers(2)
if sys.argv[2] == "pool":
    pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
    pool.submit(abs, -1).result()
job = client.submit(dask.delayed(save)(dask.delayed(simulate)()), optimize_graph=False)
pathlib.Path("submitted").touch()
job.result()
"""


def save(path, text):
    path.write_text(text)


def scenario(cluster):
    cluster.start_scheduler("--lease", "15")
    cluster.add_workers(2)
    (cluster.data / "night.py").write_text(SCRIPT)
    words = [sys.executable, "night.py", cluster.file, "none" if kit.CONTROL else "pool"]
    script = subprocess.Popen(words, cwd=cluster.data)
    cluster.processes.append(script)
    kit.until((cluster.data / "submitted").exists, 90, "the submission")
    children = psutil.Process(script.pid).children(recursive=True)
    try:
        time.sleep(2)
        os.kill(script.pid, signal.SIGTERM)
        script.wait(30)
        time.sleep(45)
        print("three leases after the kill:", cluster.command("status").stdout, sep="\n")
        result = cluster.data / "result.txt"
        cluster.client().compute(dask.delayed(save)(result, "corrected"))
        (cluster.data / "go").touch()
        kit.until(lambda: result.read_text() == "old", 15)
        print("the file says:", result.read_text())
        return result.read_text() == "corrected"
    finally:
        with contextlib.suppress(psutil.Error):
            kit.send(children, signal.SIGKILL)


kit.main(scenario)
