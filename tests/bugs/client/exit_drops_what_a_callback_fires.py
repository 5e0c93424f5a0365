"""Exiting waits for a fired call and runs its callback, but drops what that callback fires.

The script ends with status 0 and says nothing. In the control the callback runs before the exit.
"""

import sys
import threading
import time
from pathlib import Path

from kit import CONTROL, main, until, wait_until
from kit.core import Cluster

from tidegraph import Client, fire_and_forget


def compute(gate):
    while not gate.exists():
        time.sleep(0.02)
    return "the result"


def save(path, text):
    time.sleep(1)
    path.write_text(text)


def nightly(file, folder):
    def then(future):
        fire_and_forget(client.submit(save, folder / "saved", future.result()))
        fired.set()

    client, fired = Client(file), threading.Event()
    first = client.submit(compute, folder / "go")
    first.add_done_callback(then)
    fire_and_forget(first)
    (folder / "submitted").mkdir()
    if CONTROL:
        fired.wait()


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        folder = Path(cluster.shared)
        script = cluster.launch(
            [sys.executable, __file__, "nightly", cluster.file, folder, *sys.argv[1:]], "script"
        )
        until((folder / "submitted").exists, 90, "the script")
        time.sleep(3)  # for it to begin its exit
        (folder / "go").mkdir()
        status = script.wait(90)
        is_lost = not wait_until((folder / "saved").exists, 5)
        return is_lost and f"nothing was saved: status {status}, output {script.log.read_text()!r}"


if sys.argv[1:2] == ["nightly"]:
    nightly(sys.argv[2], Path(sys.argv[3]))
else:
    main(check)
