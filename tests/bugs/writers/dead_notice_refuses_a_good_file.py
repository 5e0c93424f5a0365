"""After a machine dies inside a lazy save, a good file at that path is refused as half written.

The analyst saves it again, or moves a good copy there.
The dead writer's notice stays, and goes only by the file's time.
``--control`` lets the save return before its process is killed.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

import numpy as np
import psutil
import xarray as xr
from kit import CONTROL, family, send, until
from kit.writers import Cluster, main

SAVER = """
import sys, time, numpy as np, xarray as xr, tidegraph
client = tidegraph.Client(sys.argv[1], progress=False)
data = xr.Dataset({"t": ("x", np.arange(40.0))}).chunk(10)
data = data.assign({f"v{n}": ("x", np.arange(40.0)) for n in range(300)})
data.to_netcdf(sys.argv[2], compute=False)
print(flush=True)
time.sleep(60)
"""


def die_in_a_save(cluster, path):
    """The client and all that it started, as when a batch job or a container is killed."""
    saver = subprocess.Popen(
        [sys.executable, "-c", SAVER, cluster.file, path],
        stdout=subprocess.PIPE,
        env=os.environ | {"DOOMED": path},
    )
    until(lambda: os.path.exists(path) and os.path.getsize(path) > 20_000, step=0.002)
    if CONTROL:
        saver.stdout.readline()
    send([saver.pid], signal.SIGSTOP)
    pids = family(saver.pid)
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.environ().get("DOOMED") == path:
                pids.append(process.pid)
    send(pids, signal.SIGSTOP)
    send(pids, signal.SIGKILL)
    saver.wait()


def save_again(good, path):
    good.chunk(10).to_netcdf(path)


def move_a_copy_there(good, path):
    good.to_netcdf(copy := f"{path}.yesterday")
    os.utime(copy, (time.time() - 86_400,) * 2)
    os.replace(copy, path)


def check(folder):
    wrong, good = [], xr.Dataset({"t": ("x", np.arange(40.0))})
    with Cluster(f"{folder}/a", 0) as first, Cluster(f"{folder}/b", 1) as second, second.client():
        for mend in (save_again, move_a_copy_there):
            die_in_a_save(first, path := os.path.join(folder, f"{mend.__name__}.nc"))
            try:
                mend(good, path)
                with xr.open_dataset(path) as found:
                    assert found.t.sum() == 780
            except OSError as error:
                wrong.append(f"{mend.__name__}: {error}")
    return "; ".join(wrong)


main(check)
