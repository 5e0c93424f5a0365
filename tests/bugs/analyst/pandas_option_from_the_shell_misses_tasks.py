"""A pandas option that the analyst's shell sets does not reach tasks, so they count other rows.

With ``PANDAS_FUTURE_INFER_STRING=0``, as a script from before pandas 3 may need, ``astype(str)``
turns NaN into text. In tasks it stays missing. The control sets the option in the script instead.
"""

import os
import subprocess
import sys

import kit
from kit.core import Cluster

PROGRAM = """
import sys
import dask, pandas as pd
from tidegraph import Client

pd.set_option("future.infer_string", False)
count = dask.delayed(lambda: int(pd.Series([1.0, None, 2.0]).astype(str).count()))()
serial = count.compute(scheduler="sync")
with Client(sys.argv[1], progress=False):
    print(serial, count.compute())
"""


def check():
    with Cluster() as cluster:
        cluster.add_workers(1)
        shell = os.environ | ({} if kit.CONTROL else {"PANDAS_FUTURE_INFER_STRING": "0"})
        command = [sys.executable, "-c", PROGRAM, str(cluster.file)]
        serial, got = subprocess.check_output(command, env=shell, text=True, timeout=150).split()
    return got != serial and f"a task counted {got} rows, and serially {serial}"


if __name__ == "__main__":
    kit.main(check)
