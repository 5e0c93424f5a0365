"""``wait({submit(f, x): x})`` returns with the calls pending, if each ``x`` was scattered.

In the control the inputs are plain values.
"""

import contextlib
import time
from pathlib import Path

from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client, wait


def fit(member, gate):
    while not gate.exists():
        time.sleep(0.02)
    return member


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        with Client(cluster.file) as client:
            wait(members := [1, 2] if CONTROL else client.scatter([1, 2]))
            runs = {client.submit(fit, x, Path(cluster.shared, "never")): x for x in members}
            with contextlib.suppress(TimeoutError):
                wait(runs, 5)
                return f"wait returned with {[run.status for run in runs]}"
    return None


main(check)
