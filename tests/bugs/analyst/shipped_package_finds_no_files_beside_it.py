"""A package that is shipped with ``modules=`` applies whichever corrections it finds in its own folder,
by ``Path(__file__).parent.glob``. In tasks that folder looks empty, so they silently apply none.
They should give the serial answer, or raise.

With --exists it tests for one file instead. With --control the package is not shipped.
"""

import importlib
import sys

from kit import CONTROL, main, say
from kit.isolation import Cluster

from tidegraph import TaskError

SOURCE = """
from pathlib import Path

def by_listing(value):
    return value + sum(float(x.read_text()) for x in Path(__file__).parent.glob("*.csv"))

def by_testing(value):
    path = Path(__file__).with_name("offset.csv")
    return value + float(path.read_text()) if path.exists() else value
"""


def check():
    with Cluster(1, users=["alice"]) as cluster:
        (folder := cluster.root / "work" / "stations").mkdir()
        (folder / "__init__.py").write_text(SOURCE)
        (folder / "offset.csv").write_text("1.5")
        sys.path.insert(0, str(folder.parent))
        stations = importlib.import_module("stations")
        correct = stations.by_testing if "--exists" in sys.argv else stations.by_listing
        client = cluster.client("alice", modules=[] if CONTROL else [stations])
        try:
            got = client.submit(correct, 20.0).result(120)
        except TaskError as error:
            return say("raised", error)
        if got != correct(20.0):
            return f"{got} for {correct(20.0)}"


main(check)
