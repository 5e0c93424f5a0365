"""``gather`` raises while another call is writing, and the same calls, made again, read its file.

Each call makes its output unless that exists. The user mends the bad input and runs the same line
again. The control waits for the first calls to end before it does.
"""

import contextlib
import time
from pathlib import Path

from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client


def convert(path):
    began = path.with_name("began")
    if path.name == "bad":
        while not began.exists():
            time.sleep(0.02)
        if path.exists():
            raise ValueError("a corrupt input")
        return 20
    if not path.exists():
        with open(path, "w") as file:
            began.touch()
            for _ in range(20):
                print("row", file=file, flush=True)
                time.sleep(0.3)
    return path.read_text().count("\n")


def check():
    with Cluster() as cluster:
        cluster.add_workers(2, "--slots", "2")
        paths = [Path(cluster.shared) / name for name in ("bad", "table")]
        paths[0].touch()
        with Client(cluster.file) as client:
            with contextlib.suppress(ValueError):
                client.gather(client.map(convert, paths))
            paths[0].unlink()
            time.sleep(9 if CONTROL else 0)
            rows = client.gather(client.map(convert, paths))
        return rows != [20, 20] and f"{rows} rows, not [20, 20]"


main(check)
