"""A script that closes its client and ends loses the done callbacks of futures that had finished.

With --control the script waits before it ends.
"""

import sys

from kit import CONTROL, main_with_exit_hooks, program

import tempfile
import time
from pathlib import Path


def analyst(folder, pause):
    from tidegraph import Client

    def save(future):
        time.sleep(0.3)  # a plot, or an upload
        Path(folder, str(future.result())).touch()

    with Client(n_workers=1, dashboard_address=None) as client:
        futures = client.map(abs, range(10))
        for future in futures:
            future.add_done_callback(save)
        client.gather(futures)
    time.sleep(float(pause))


def check():
    with tempfile.TemporaryDirectory() as folder:
        status, _ = program(__file__, "analyst", folder, 5 * CONTROL, seconds=60)
        assert status == 0
        saved = len(list(Path(folder).iterdir()))
    return [f"exit status 0, but only {saved} of 10 callbacks ran"] if saved < 10 else []


if __name__ == "__main__":
    analyst(*sys.argv[2:]) if sys.argv[1:2] == ["analyst"] else main_with_exit_hooks(check)
