"""A future that a callback retries counts as ended for a ``gather`` or ``wait`` that is under way.

``gather(errors="skip")`` leaves out its value, and ``wait`` returns while it is running.
In the control the retry is made before they are called.
"""

import os
import time
from pathlib import Path

from kit import CONTROL, Background, main, until
from kit.core import Cluster

from tidegraph import Client, wait, keep_files


def gated(gate, value):
    while not gate.exists():
        time.sleep(0.02)
    return value


def flaky(folder):
    if not (folder / "tried").exists():
        gated(folder / "fail", None)
        os.mkdir(folder / "tried")
        keep_files()
        raise OSError("a passing error")
    os.makedirs(folder / "again", exist_ok=True)
    return gated(folder / "finish", 1)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        client, folder = Client(cluster.file), Path(cluster.shared)
        futures = [client.submit(flaky, folder), client.submit(gated, folder / "other", 2)]
        futures[0].add_done_callback(lambda future: future.retry())

        def fail_once():
            (folder / "fail").mkdir(exist_ok=True)
            until((folder / "again").exists, 60, "the retry")

        if CONTROL:
            fail_once()
        gathering = Background(client.gather, futures, errors="skip")
        waiting = Background(wait, futures)
        gathering.wait(1)
        fail_once()
        (folder / "other").mkdir()  # only now, so that there is no moment at which both have ended
        futures[1].result()
        gathering.wait(2)
        waiting.wait(2)
        (folder / "finish").mkdir()
        if not (gathering.wait(60) and waiting.wait(60)) or gathering.error or waiting.error:
            return f"gather {gathering}, and wait {waiting}"
        running = len(waiting.value.not_done)
        is_wrong = gathering.value != [1, 2] or running
        return (
            is_wrong
            and f"gather gave {gathering.value} for [1, 2], and wait left {running} running"
        )


main(check)
