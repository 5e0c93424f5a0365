"""After a reload and one look at the new value, tasks silently keep the old one.

A module caches a table that it reads from a file. The file changes, and the analyst reloads the
module and checks the table. No fault is needed. ``--control`` checks only after the task.
"""

import importlib
import sys
import tempfile
from pathlib import Path

from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client

MODULE = """
import functools

@functools.cache
def rate(path):
    with open(path) as file:
        return int(file.read())
"""


def check():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "rates.py").write_text(MODULE)
        (table := Path(folder, "rate.txt")).write_text("1")
        sys.path.insert(0, folder)
        rates = importlib.import_module("rates")
        with Client(n_workers=1, progress=False) as client:
            assert client.submit(lambda: rates.rate(table)).result() == 1
            table.write_text("2")
            importlib.reload(rates)
            assert CONTROL or rates.rate(table) == 2
            got = client.submit(lambda: rates.rate(table) + 0).result()
    return [] if got == 2 else [f"a task has the rate {got}, and the script 2"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
