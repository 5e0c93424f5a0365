"""A task that tests for its output by opening it takes a lost run's half file for a result.

It does `try: open(out)`, and makes the file on `FileNotFoundError`, with SQLite or, under --child,
with Python's `open` in a forked child. Its worker is killed midway, and the next run counts half of
the rows. It should count all, or fail and name the file. The control tests with `exists` instead.
"""

import contextlib
import multiprocessing
import os
import sqlite3
import sys
import time
from pathlib import Path

import kit
from kit.writers import Cluster, main

from tidegraph import keep_files

IN_A_CHILD, BY_EXISTS = "--child" in sys.argv, kit.CONTROL


def rows(signs):
    yield from range(5)
    os.makedirs(signs, exist_ok=True)
    keep_files(signs)
    while "go" not in os.listdir(signs):
        time.sleep(0.05)
    yield from range(5, 10)


def is_there(out):
    if BY_EXISTS:
        return os.path.exists(out)
    with contextlib.suppress(FileNotFoundError), open(out, "rb"):
        return True


def write_lines(out, signs):
    with open(out, "w") as file:
        for row in rows(signs):
            print(row, file=file, flush=True)


def count_lines(out, signs):
    if not is_there(out):
        child = multiprocessing.get_context("fork").Process(target=write_lines, args=(out, signs))
        child.start()
        child.join()
    return len(Path(out).read_text().split())


def count_rows(out, signs):
    is_made = is_there(out)
    with contextlib.closing(sqlite3.connect(out, isolation_level=None)) as database:
        if not is_made:
            database.execute("create table t(a)")
            for row in rows(signs):
                database.execute("insert into t values (?)", [row])
        return database.execute("select count(*) from t").fetchone()[0]


def check(folder):
    out, signs = f"{folder}/rows", f"{folder}/midway"
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(count_lines if IN_A_CHILD else count_rows, out, signs)
        kit.until(lambda: os.path.exists(signs))
        time.sleep(1)  # for the scheduler to hear of the path
        cluster.kill(cluster.workers[0])
        cluster.add_worker()
        os.mkdir(f"{signs}/go")
        try:
            return (count := future.result(timeout=60)) != 10 and f"it counted {count}, not 10"
        except Exception as error:
            if out not in str(error):
                raise
            return kit.say("it failed, and named the file:", error)


if __name__ == "__main__":
    main(check)
