"""A shipped package silently finds none of its plug-ins, if tasks may not read its original (B1).

It gets the script's ``__file__`` because that file exists, which a confined task can learn in any
folder. With --data it reads its table with ``pkgutil.get_data``, which raises. With --in-memory that
raises although the original can be read, on a worker that has no mount namespace.
With --c-code, C code also looks for files in the package and above it.

d82a7ff1 gives the serial answer in each case. In the control the original is in a folder for data.
"""

import importlib
import sys

from kit import CONTROL, PROMISE, main, within
from kit.operating import Cluster
from plain import undeclared_folder

from tidegraph import Client, GraphError

IN_MEMORY, BY_C = "--in-memory" in sys.argv, "--c-code" in sys.argv
NO_MOUNTS = "unshare", "-r", "sh", "-c", 'echo 0 > /proc/sys/user/max_mnt_namespaces; exec "$@"', "-"
SOURCE = """
import ctypes, importlib, os, pkgutil

def by_plugins(value):
    for found in pkgutil.iter_modules([os.path.dirname(__file__)]):
        value += importlib.import_module(f"stations.{found.name}").OFFSET
    return value

def by_table(value):
    return value + float(pkgutil.get_data(__name__, "offset.csv"))

def by_c_code(value, name, real):
    here = os.path.dirname(os.path.realpath(__file__) if real else __file__)
    return value + 1.5 * (not ctypes.CDLL(None).access(os.fsencode(f"{here}/{name}"), 0))
"""


def check():
    home = undeclared_folder()
    with Cluster() as cluster:
        (folder := (cluster.work if CONTROL or (IN_MEMORY and not BY_C) else home) / "stations").mkdir()
        (folder / "__init__.py").write_text(SOURCE)
        (folder / "altitude.py").write_text("OFFSET = 1.5")
        (folder / "offset.csv").write_text("1.5")
        sys.path.insert(0, str(folder.parent))
        stations = importlib.import_module("stations")
        correct = stations.by_table if IN_MEMORY or "--data" in sys.argv else stations.by_plugins
        cluster.start_scheduler()
        cluster.start_workers(1, prefix=NO_MOUNTS if IN_MEMORY and not CONTROL else ())
        with Client(cluster.file, progress=False, modules=[stations]) as client:
            for name in ("offset.csv", "../stations", "../../srv") * BY_C:
                for real in (False, True):
                    look = client.submit(stations.by_c_code, 20.0, name, real)
                    is_refused = isinstance(within(PROMISE, look.exception), GraphError)
                    if not is_refused and look.result() != stations.by_c_code(20.0, name, real):
                        return f"C code missed {name}"
            got = within(PROMISE, client.submit(correct, 20.0).result)
        if got != correct(20.0):
            return f"{got!r} for {correct(20.0)}"


main(check)
