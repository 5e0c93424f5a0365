"""A dataset that holds an ExceptionGroup, and that 0.4.0 stored, cannot be made again.

Promises: P2 and P112. The task is deterministic, and 0.4.0 makes it again. This is J414's kin.

Trigger: a task returns a caught group of errors. Its worker is lost, and the cluster is upgraded.
$OLD_PYTHON must have 0.4.0. --control restarts that release instead.

Cause: not found. None of the `earlier_forms` of values/causes.py gives the stored fingerprint.
"""

import time

from kit import CONTROL, NEW, OLD, CannotTell, Cluster, kill, said, verdict

PUBLISH = """
    import dask, numpy as np
    from tidegraph import Client

    class BadRow(Exception):
        pass

    def parse():
        try:
            raise ExceptionGroup("two rows", [ValueError(1), BadRow(2)])
        except Exception as error:
            return [np.zeros(2000), error]

    with Client(progress=False) as client:
        client.publish_dataset(x=dask.delayed(parse)().persist())
"""
READ = """
    from tidegraph import Client

    with Client(progress=False) as client:
        try:
            print("CAME", client.get_dataset("x").compute()[1])
        except Exception as error:
            print("CAME", repr(error))
"""


def main():
    if not OLD:
        raise CannotTell("$OLD_PYTHON is not set")
    with Cluster(python=OLD) as c:
        c.start_scheduler()
        c.start_workers(1)
        c.script(PUBLISH)
        kill(*c.workers)
        time.sleep(1)
        c.stop_scheduler()
        c.python = OLD if CONTROL else NEW
        c.start_scheduler()
        c.start_workers(1)
        wanted, came = "two rows (2 sub-exceptions)", said(c.script(READ, name="read"), "CAME")
        print(f"expected {wanted}\ncame     {came}")
        return came == wanted


verdict(main)
