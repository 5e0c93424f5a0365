"""A task puts its backup back when it is cut short. That whole file is set aside, and then deleted.

The task moves a table to a backup and writes it again with one more row. A passing error cuts its
first run short, or with ``--cancel`` its user does. The control has neither.
With ``--force`` it is killed, and the next run must not move the half table over the backup.
"""

import sys
import time
from pathlib import Path

import dask
from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client, TaskError, keep_files

FORCES = "--force" in sys.argv
CANCELS = FORCES or "--cancel" in sys.argv


def add_row(table, trouble, seconds=0):
    backup = table.with_suffix(".bak")
    rows = table.rename(backup).read_text() if table.exists() else ""
    try:
        with open(table, "w") as file:
            file.write(rows)
            if trouble.is_dir():
                trouble.rmdir()
                keep_files(trouble)
                time.sleep(seconds)
                raise OSError("a passing error")
            file.write("row\n")
    except BaseException:
        backup.replace(table)
        raise
    backup.unlink(missing_ok=True)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        table, trouble = Path(cluster.shared, "table"), Path(cluster.shared, "trouble")
        table.write_text("row\n" * 20)
        if not CONTROL:
            trouble.mkdir()
        with Client(cluster.file) as client:
            if CANCELS and not CONTROL:
                job = client.submit(dask.delayed(add_row)(table, trouble, 60 if FORCES else 3))
                until(lambda: not trouble.exists())
                job.cancel(FORCES)
            try:
                client.compute(dask.delayed(add_row)(table, trouble), retries=1)
            except TaskError as error:
                if not (FORCES and "table may be half written" in str(error)):
                    raise
        found = {x.name: x.read_text().count("\n") for x in table.parent.iterdir()}
        return max(found.values()) < 20 and f"the 20 old rows are in no file: {found}"


main(check)
