"""After ``%cd``, tasks run another folder's module of the same name, not the one that was imported.

A notebook has "" in ``sys.path``. No file is edited. With --control it stays in the first folder.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import os
import pathlib
import tempfile

import dask

from tidegraph import Client


def check():
    sys.path.insert(0, "")  # as in IPython
    with tempfile.TemporaryDirectory() as top, Client(n_workers=1, dashboard_address=None):
        for number in (1, 2):
            os.mkdir(f"{top}/run{number}")
            pathlib.Path(top, f"run{number}/experiment.py").write_text(f"def gain(): return {number}")
        os.chdir(f"{top}/run1")
        import experiment

        if not CONTROL:
            os.chdir("../run2")
        try:
            got = dask.delayed(experiment.gain)().compute()
        except Exception as error:
            print("it failed loudly, which is allowed:", error)
            return []
        finally:
            os.chdir("/")
    return [] if got == experiment.gain() else [f"{got}, serially {experiment.gain()}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
