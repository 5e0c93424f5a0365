"""After the upgrade, a dataset that holds a caught FileNotFoundError of ``open`` cannot be made again.

Promise: P82 and P112. $OLD_PYTHON must have 0.4.0, which makes it again in the control.
Likely cause: the stored fingerprint is of a traceback with a frame of Tidegraph's own hook on
``open``, whose path and line no earlier form can bring back.
"""

from kit import CONTROL, NEW, OLD, Cluster, kill, said, verdict

PUBLISH = """
import dask, dask.array, dask.dataframe, numpy as np
from tidegraph import Client
def read(path):
    import dask.array, xarray  # with which 0.4.0 sends tracebacks
    try:
        return open(path).read()
    except OSError as error:
        return error, np.zeros(5000)
with Client() as client:
    client.publish_dataset(report=dask.delayed(read)("/no/such/file").persist())
"""
OPEN = """
from tidegraph import Client
with Client() as client:
    try:
        print("CAME", type(client.get_dataset("report").compute()[0]).__name__)
    except Exception as error:
        print("CAME", error)
"""


def main():
    with Cluster(python=OLD) as c:
        c.start_scheduler()
        ada = c.user("ada")
        c.start_workers(1, "--slots", "1")
        c.script(PUBLISH, file=ada)
        kill(*c.workers)
        c.stop_scheduler()
        c.python = OLD if CONTROL else NEW
        c.start_scheduler()
        c.start_workers(1, "--slots", "1")
        print("came", came := said(c.script(OPEN, file=ada), "CAME"))
        return came == "FileNotFoundError"


verdict(main)
