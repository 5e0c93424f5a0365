"""A call is retried as soon as it fails, and succeeds, but many of its readers keep its old error.

In the control the retry waits until all of them have failed.
"""

import operator
import time
from pathlib import Path

from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client, wait, keep_files

READERS = 10_000


def flaky(folder):
    while not folder.exists():
        time.sleep(0.02)
    if not (folder / "tried").exists():
        (folder / "tried").mkdir()
        keep_files()
        raise OSError("a passing error")
    return 1


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        client = Client(cluster.file)
        for attempt in range(8):
            source = client.submit(flaky, folder := Path(cluster.shared, str(attempt)))
            readers = client.map(operator.add, range(READERS), [source] * READERS)
            client.submit(abs, 1).result()  # by when the readers are waiting
            folder.mkdir()
            wait(readers if CONTROL else readers[0])
            source.retry()
            wait(readers)
            if failed := sum(x.status == "error" for x in readers):
                return f"the retry gave {source.result()}, but {failed} readers have its old error"
    return None


main(check)
