"""A state that is an old copy, or damaged, does not catch up from its mirror if it lacks only unmarked steps.

A confirmed detached job runs a chain of tasks. The state is backed up while the first runs, and put back after several
more. It passes for current, and the mirror, which has every step, is deleted (B4, B10, B11).

--rot damages one byte of the log instead. --pure has no at_most_once task. --control empties the state instead.
"""

import os
import shutil
import signal
import sys
import time

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded


def step(folder, name, *before):
    with unrecorded(), open(f"{folder}/{name}.runs", "a") as file:
        file.write("x")
    for _ in range(3000):
        if os.path.exists(f"{folder}/{name}.go"):
            break
        time.sleep(0.05)
    return name.encode() * 100_000


def first(folder):
    return step(folder, "a")


def shows_bug():
    with Cluster() as cluster:
        work, backup = cluster.work, cluster.folder / "backup"
        cluster.options = ["--state-mirror", cluster.folder / "mirror"]
        cluster.start_scheduler()
        cluster.start_workers(2)
        graph = {"A": (first if "--pure" in sys.argv else tidegraph.at_most_once(first), str(work))}
        for before, name in zip("ABC", "bcd"):
            graph[name.upper()] = step, str(work), name, before
        graph["E"] = step, str(work), "e", "D", "C", "B"
        with tidegraph.Client(cluster.file, progress=False) as client:
            job = client.submit(graph, "D" if "--chain" in sys.argv else "E", detach=True)
        until((work / "a.runs").exists, 30, "the first task")
        time.sleep(2)
        shutil.copytree(cluster.state, backup)
        (log,) = cluster.state.glob("epoch-*/log-*")
        length = log.stat().st_size
        for name in "abc":
            (work / f"{name}.go").touch()
            time.sleep(1)
        until((work / "d.runs").exists, 30, "the fourth task")
        time.sleep(5)
        cluster.stop_scheduler(signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
        if "--rot" in sys.argv:
            with log.open("r+b") as file:
                file.seek(length + 30)
                byte = file.read(1)[0]
                file.seek(length + 30)
                file.write(bytes([byte ^ 1]))
        else:
            shutil.rmtree(cluster.state)
            if not CONTROL:
                shutil.copytree(backup, cluster.state)
        started = cluster.start_scheduler()
        for name in "de":
            (work / f"{name}.go").touch()
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                return client.job(job.id).result(int(os.environ.get("PATIENCE", 35)))[:1] not in b"de"
            except Exception as error:
                say(repr(error))
                return True
            finally:
                say(started.log.read_text().strip())
                say("runs:", {path.stem: len(path.read_text()) for path in sorted(work.glob("*.runs"))})


main(shows_bug)
