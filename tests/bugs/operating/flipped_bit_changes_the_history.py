"""One flipped bit in history.sqlite changes a job, or hides one, with no warning (V4).

Summaries and usage have no checksum, and the file's indexes are never checked.
The bit is in a job's name. With --drop it is in an index's count of rows.
In the control the file is left alone.
"""

import contextlib
import sqlite3
import sys

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

NAMES = "year-2001", "year-2003", "year-2005"


def flip(history):
    data = bytearray(history.read_bytes())
    if "--drop" in sys.argv:
        with contextlib.closing(sqlite3.connect(history)) as database:
            query = "SELECT rootpage FROM sqlite_master WHERE name = 'jobs_by_time'"
            (page,), (size,) = (database.execute(x).fetchone() for x in (query, "PRAGMA page_size"))
        data[(page - 1) * size + 4] ^= 1
    else:
        data[data.index(b"year-2003") + 8] ^= 1
    history.write_bytes(data)


def check():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            for name in NAMES:
                client.compute(dask.delayed(abs)(-1), name=name)
        cluster.cli("jobs")
        cluster.stop_scheduler()
        if not CONTROL:
            flip(cluster.state.parent / "history.sqlite")
        cluster.start_scheduler()
        jobs = cluster.cli("jobs", check=False)
        say(shown := jobs.stdout + jobs.stderr)
        if (missing := [x for x in NAMES if x not in shown]) and "damaged" not in shown:
            return f"the history lacks {missing}, with no warning"


main(check)
