"""A user with a cap on memory maps a function that corrects a file in place and returns its array.
The finished results pass the cap while one call is writing, on a healthy worker.

"On a healthy worker, a run that may have effects finishes unless you stop it." But the call is
interrupted in mid-write, so the only copy of its file is cut short, and no error names the file.

With --control the same calls are one graph, which fails for the cap only once the write has ended.
"""

import time
from pathlib import Path

import dask
import numpy as np
from kit import CONTROL, main, say, until, wait_until, within
from kit.core import Cluster

from tidegraph import Client

LINES = 100


def correct(path):
    lines = path.read_text().upper().splitlines(keepends=True)
    try:
        with open(path, "w") as file:
            file.writelines(lines[:10])
            while path.name == "day3" and not path.with_name("gate").exists():  # a slow write
                path.with_name("writing").touch()
                time.sleep(0.05)
            file.writelines(lines[10:])
    finally:
        path.with_suffix(".ended").touch()
    return np.ones(2_000_000)


def check():
    with Cluster() as cluster:
        ada, shared = cluster.user("ada"), Path(cluster.shared)
        cluster.command("user", "cap", "ada", "--memory", "20MB")
        cluster.add_workers(1, "--slots", "4", "--memory-limit", "2GB")
        paths = [shared / f"day{n}" for n in range(4)]
        for path in paths:
            path.write_text("rain\n" * LINES)
        client = Client(ada, progress=False)
        if CONTROL:
            last = client.submit([dask.delayed(correct)(path) for path in paths])
        else:
            *_finished, last = client.map(correct, paths)
        until((shared / "writing").exists, 60, "the slow write")
        held = lambda: sum(user.held_bytes for user in client.status().cluster.users)
        until(lambda: held() > 20e6, 60, "the cap to be passed", 0.2)
        wait_until(lambda: last.done() or not held(), 25)  # a cap is enforced after 10 s
        wait_until((shared / "day3.ended").exists, 3)
        (shared / "gate").touch()
        say("it ended with:", ending := repr(within(60, last.result))[:300])
        wait_until((shared / "day3.ended").exists, 30)
        if (left := len(paths[3].read_text().splitlines())) != LINES:
            return f"day3 has {left} of its {LINES} lines"
        if "may hold no more than" not in ending:
            return "the cap was not enforced"


main(check)
