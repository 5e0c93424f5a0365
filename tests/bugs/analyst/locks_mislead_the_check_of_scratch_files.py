"""A task that has locked a file of its own silently reads another task's scratch file (B1).

Any lock of the process turns off both the turn and the check. It should get its own text, or raise.
In the control it locks nothing.

With --folder-lock tasks update a manifest under a lock that is a folder, and one is refused since
the other has written it too. d82a7ff1 runs that.
"""

import importlib
import sys

from kit import CONTROL, PROMISE, main, until
from kit.operating import Cluster

from tidegraph import Client

SOURCE = """
import contextlib, fcntl, pathlib, time, uuid

OUT = pathlib.Path(__file__).with_name("run-" + uuid.uuid4().hex)

def pause(day):
    '''It has a limit, since the second task may rightly be waiting for its turn.'''
    OUT.with_name(f"began-{day}").touch()
    for _ in range(200):
        if not OUT.with_name("began-tuesday").exists():
            time.sleep(0.05)

def scratch(day):
    with open(OUT.with_name(f"{day}.lock"), "a") as lock:
        if LOCKS:
            fcntl.flock(lock, fcntl.LOCK_EX)
        (OUT / "namelist.txt").write_text(day)
        pause(day)
        return (OUT / "namelist.txt").read_text()

def note(day):
    while True:
        with contextlib.suppress(FileExistsError):
            OUT.with_name("lock").mkdir()
            break
        time.sleep(0.05)
    try:
        (OUT / "manifest.txt").write_text(day + (OUT / "manifest.txt").read_text())
    finally:
        OUT.with_name("lock").rmdir()

def noted(day):
    note(day), pause(day), note(day)
    return day
"""


def check():
    with Cluster() as cluster:
        (cluster.work / "nightly.py").write_text(SOURCE.replace("LOCKS", str(not CONTROL)))
        sys.path.insert(0, str(cluster.work))
        (nightly := importlib.import_module("nightly")).OUT.mkdir()
        (nightly.OUT / "manifest.txt").touch()
        work = nightly.noted if "--folder-lock" in sys.argv and not CONTROL else nightly.scratch
        cluster.start_scheduler()
        cluster.start_workers(2, "--slots", "1")
        with Client(cluster.file, progress=False) as client:
            futures = {}
            for day in "monday", "tuesday":
                until(lambda: not futures or (cluster.work / "began-monday").exists())
                futures[day] = client.submit(work, day)
            for day, future in futures.items():
                got = future.exception(PROMISE) or future.result()
                if got != day and not (work is nightly.scratch and "written over" in str(got)):
                    return f"{day} gave {got!r}"


main(check)
