"""What tasks write to a file that was opened with 'w+' or 'a+' goes to a StringIO, and is silently lost.

With --control the mode is 'a', which is refused.
"""

import os
import sys
import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client, GraphError


def answers():
    with tempfile.TemporaryDirectory() as top:
        with open(f"{top}/out.txt", "a" if CONTROL else "a+") as file:
            try:
                dask.compute([dask.delayed(lambda _: print("row", file=file))(n) for n in range(3)])
            except GraphError:
                return {}
        with open(f"{top}/out.txt") as file:
            return {"the file holds": file.read()}


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=2, dashboard_address=None):
        got = answers()
    return [f"{name}: {got[name]!r}, serially {serial[name]!r}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
