"""After one call's error, ``shutdown(cancel_futures=True)`` stops the others in mid-write.

The other call rewrites the only copy of a table. The standard library's executors cancel only calls
that have not started. The control has no corrupt input.
"""

import time
from concurrent.futures import FIRST_EXCEPTION, wait
from pathlib import Path

from kit import CONTROL, main, wait_until
from kit.core import Cluster

from tidegraph import Client


def correct(path):
    """Rewrites a table in place. The bad one raises once the other is under way."""
    began = path.with_name("began")
    if path.name == "bad":
        while not began.exists():
            time.sleep(0.02)
        if path.exists():
            raise ValueError("a corrupt input")
        return
    rows = path.read_text().splitlines()
    with open(path, "w") as file:
        began.touch()
        for row in rows:
            print(row.upper(), file=file, flush=True)
            time.sleep(0.2)


def lay_out(folder):
    folder.mkdir()
    (folder / "table").write_text("row\n" * 20)
    if not CONTROL:
        (folder / "bad").touch()
    return [folder / "bad", folder / "table"]


def rows_left(path):
    wait_until(lambda: path.read_text().count("\n") == 20, 8)
    return path.read_text().count("\n")


def check():
    with Cluster() as cluster:
        cluster.add_workers(2, "--slots", "1")
        paths = lay_out(Path(cluster.shared) / "data")
        with Client(cluster.file) as client:
            executor = client.get_executor()
            wait([executor.submit(correct, path) for path in paths], return_when=FIRST_EXCEPTION)
            executor.shutdown(cancel_futures=True)
            rows = rows_left(paths[1])
        return rows != 20 and f"the table has {rows} rows, not 20"


main(check)
