"""A shipped package with ``HERE = Path(__file__).parent`` cannot read its own files there (B1).

The original is in a folder that is closed to tasks. The files are shipped and unpacked, but ``HERE`` is
given the script's value.

In the control the function goes by ``__file__`` itself.
"""

import importlib
import sys

from kit import CONTROL, PROMISE, main, within
from kit.operating import Cluster
from plain import undeclared_folder

from tidegraph import Client

SOURCE = """
from pathlib import Path

HERE = Path(__file__).parent

def correct(value):
    return value + sum(float(x.read_text()) for x in FOLDER.glob("*.csv"))
"""


def check():
    (folder := undeclared_folder() / "stations").mkdir()
    (folder / "__init__.py").write_text(SOURCE.replace("FOLDER", "Path(__file__).parent" if CONTROL else "HERE"))
    (folder / "offset.csv").write_text("1.5")
    sys.path.insert(0, str(folder.parent))
    stations = importlib.import_module("stations")
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(1)
        with Client(cluster.file, progress=False, modules=[stations]) as client:
            got = within(PROMISE, client.submit(stations.correct, 20.0).result)
        if got != 21.5:
            return f"{got!r} for 21.5"


main(check)
