"""A task waits for its input, and then has a passing error. Its retry calls the input half written.

No task ever writes that file. In the control it is there from the start.
"""

import time
from pathlib import Path

import dask
from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client, TaskError, keep_files


def read_when_there(path):
    while not path.exists():
        path.with_name("waiting").mkdir(exist_ok=True)
        time.sleep(3)
    text = path.read_text()
    if path.with_name("trouble").is_dir():
        path.with_name("trouble").rmdir()
        keep_files(path.with_name("trouble"), path.with_name("waiting"))
        raise OSError("a passing error")
    return text


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "1")
        path = Path(cluster.shared, "input")
        path.with_name("trouble").mkdir()
        if CONTROL:
            path.write_text("whole")
        with Client(cluster.file) as client:
            job = client.submit(dask.delayed(read_when_there)(path), retries=1)
            if not CONTROL:
                until(path.with_name("waiting").exists)
                path.write_text("whole")
            try:
                return job.result() != "whole" and "it read something else"
            except TaskError as error:
                return str(error)[:200]


main(check)
