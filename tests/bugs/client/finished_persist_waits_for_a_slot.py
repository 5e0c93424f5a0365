"""A small ``persist`` that has finished does not return until some long task has ended.

Its function reads a chunked global of the script, here only for its length. Long calls that were
submitted while it ran then take every slot. No fault is needed. With ``--control`` the function
names no Dask collection. For tests/bugs/client/.
"""

import os
import tempfile
import threading
import time

from kit import CONTROL, main_with_exit_hooks

import dask.array as da
import numpy as np

from tidegraph import Client

DATA = np.ones(10) if CONTROL else da.ones(10, chunks=5)
LONG = 20


def scaled(block, mark):
    open(mark, "w").close()
    time.sleep(2)
    return block / len(DATA)


def check():
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, progress=False) as client:
        mark, calls = f"{folder}/started", []

        def occupy():
            while not os.path.exists(mark):
                time.sleep(0.05)
            calls.extend(client.submit(time.sleep, LONG + each / 100) for each in range(8))

        threading.Thread(target=occupy, daemon=True).start()
        began = time.monotonic()
        da.arange(4.0).map_blocks(scaled, mark, meta=np.empty(0)).persist()
        took = time.monotonic() - began
        for call in calls:
            call.cancel()
    print(f"persist took {took:.1f} s")
    return [f"a persist of one 2 s task took {took:.0f} s"] if took > LONG * 0.75 else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
