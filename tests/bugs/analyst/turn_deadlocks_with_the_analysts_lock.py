"""Tasks that update their run's manifest under a lock of their own stall for minutes, and fail (B1).

The folder is named by a module's random id, so a task keeps its turn at the manifest after it has
unlocked. The second takes the lock and waits for that turn, and the first then waits for the lock.
d82a7ff1 finishes at once. In the control the folder has a fixed name.
"""

import importlib
import json
import sys

from kit import CONTROL, PROMISE, main, until, within
from kit.operating import Cluster

from tidegraph import Client

SOURCE = """
import fcntl, json, pathlib, time, uuid

OUT = pathlib.Path(__file__).with_name("run-" + NAME)

def note(day, state):
    with open(OUT.with_name("lock"), "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        OUT.with_name(f"locked-{day}").touch()
        states = json.loads((OUT / "manifest.json").read_text())
        (OUT / "manifest.json").write_text(json.dumps(states | {day: state}))

def work(day):
    note(day, "started")
    while not OUT.with_name("locked-tuesday").exists():
        time.sleep(0.05)
    note(day, "finished")
"""


def check():
    with Cluster() as cluster:
        source = SOURCE.replace("NAME", "'fixed'" if CONTROL else "uuid.uuid4().hex")
        (cluster.work / "nightly.py").write_text(source)
        sys.path.insert(0, str(cluster.work))
        (nightly := importlib.import_module("nightly")).OUT.mkdir()
        (manifest := nightly.OUT / "manifest.json").write_text("{}")
        cluster.start_scheduler()
        cluster.start_workers(2, "--slots", "1")
        client = Client(cluster.file, progress=False)
        futures = [client.submit(nightly.work, "monday")]
        until((cluster.work / "locked-monday").exists, what="the first task")
        futures.append(client.submit(nightly.work, "tuesday"))
        until((cluster.work / "locked-tuesday").exists, what="the second task")
        got = within(PROMISE / 2, lambda: client.gather(futures))
        if got != [None, None] or list(json.loads(manifest.read_text()).values()) != ["finished"] * 2:
            return f"they gave {got!r}, and the manifest has {manifest.read_text()}"


main(check)
