"""After one call's error, an executor's ``map`` and joblib stop the other calls in mid-write.

The other call rewrites the only copy of a table. The user cancels nothing, and the client stays
open. The standard library's executors let a running call finish. The control has no corrupt input.
"""

import contextlib
import time
from pathlib import Path

import joblib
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


def with_executor(client, paths):
    with client.get_executor() as executor:
        list(executor.map(correct, paths))


def with_joblib(client, paths):
    with joblib.parallel_config(backend="tidegraph"):
        joblib.Parallel()(joblib.delayed(correct)(path) for path in paths)


def check():
    wrong = []
    with Cluster() as cluster:
        cluster.add_workers(2, "--slots", "1")
        with Client(cluster.file) as client:
            for way in (with_executor, with_joblib):
                paths = lay_out(Path(cluster.shared) / way.__name__)
                with contextlib.suppress(ValueError):
                    way(client, paths)
                if (rows := rows_left(paths[1])) != 20:
                    wrong.append(f"{way.__name__}: the table has {rows} rows, not 20")
    return "; ".join(wrong)


main(check)
