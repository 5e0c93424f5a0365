"""One task's error still has another stopped in mid-write, in two ways.

A client closes while its job is failing, before the error has been raised. Or the error leaves the
function that held unfinished persisted data. The control has no corrupt input.
"""

import contextlib
import gc
import sys
import time
from pathlib import Path

import dask
from kit import CONTROL, main, until, wait_until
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


def by_closing(client, paths):
    job = client.submit(*map(dask.delayed(correct), paths))
    until(lambda: job.done() or job.progress().state == "failing")
    client.close()


def by_dropping(client, paths):
    corrected = dask.delayed(correct)(paths[1]).persist(wait=False)
    dask.compute(corrected, dask.delayed(correct)(paths[0]))


def check():
    way = by_dropping if "--dropped" in sys.argv else by_closing
    with Cluster() as cluster:
        cluster.add_workers(2, "--slots", "2")
        paths = lay_out(Path(cluster.shared) / way.__name__)
        with Client(cluster.file) as client:
            with contextlib.suppress(ValueError):
                way(client, paths)
            gc.collect()
            return (rows := rows_left(paths[1])) != 20 and f"the table has {rows} rows, not 20"


main(check)
