"""A sentinel of the analyst's own module loses its identity, so ``value is MISSING`` is false in tasks.

That happens to a module's global after ``importlib.reload``, and always to a class attribute.
With --control there is no reload, and only the global is sent.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import importlib
import pathlib
import tempfile

from tidegraph import Client

SOURCE = """
MISSING = object()

class Gauge:
    UNSET = object()

def is_missing(value):
    return value is MISSING

def is_unset(value):
    return value is Gauge.UNSET
"""


def check():
    problems = []
    with tempfile.TemporaryDirectory() as top, Client(n_workers=1, dashboard_address=None) as client:
        pathlib.Path(top, "gauges.py").write_text(SOURCE)
        sys.path.insert(0, top)
        import gauges

        for reloads in range(4):  # the cell is run again and again
            if reloads and not CONTROL:
                importlib.reload(gauges)
            if not client.submit(gauges.is_missing, gauges.MISSING).result(60):
                problems.append(f"after reload {reloads}, is_missing(MISSING) is False")
        if not CONTROL and not client.submit(gauges.is_unset, gauges.Gauge.UNSET).result(60):
            problems.append("is_unset(Gauge.UNSET) is False")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
