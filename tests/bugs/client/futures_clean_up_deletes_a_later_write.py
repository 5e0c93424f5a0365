"""A cancelled call's clean-up deletes what the script writes after ``cancel`` has returned.

The call removes its output folder as it ends. The control writes after that.
"""

import shutil
import time
from pathlib import Path

from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client


def convert(out):
    try:
        out.mkdir()
        time.sleep(2)
    finally:
        time.sleep(2)
        shutil.rmtree(out)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2", "--memory-limit", "2GB")
        out = Path(cluster.shared) / "out"
        with Client(cluster.file) as client:
            future = client.submit(convert, out)
            until(out.exists)
            future.cancel()
            time.sleep(7 if CONTROL else 0)
            out.mkdir(exist_ok=True)
            (out / "table").write_text("row")
            time.sleep(7)
            return not (out / "table").exists() and "a write that had returned is gone"


main(check)
