"""A helper module has a function under ``numba.njit(cache=True)``, and is shipped with ``modules=``.
No task can import it: "cannot cache function: no locator available".

With --control the function has no cache.
"""

import importlib
import sys

from kit import CONTROL, main, within
from kit.isolation import Cluster

SOURCE = f"""
import numba

@numba.njit(cache={not CONTROL})
def kelvin(celsius):
    return celsius + 273
"""


def check():
    with Cluster(1, users=["alice"]) as cluster:
        (cluster.root / "home" / "helper.py").write_text(SOURCE)
        sys.path.insert(0, str(cluster.root / "home"))
        helper = importlib.import_module("helper")
        client = cluster.client("alice", modules=[helper])
        got = within(120, client.submit(lambda: helper.kelvin(20)).result)
        if got != 293:
            return repr(got)


main(check)
