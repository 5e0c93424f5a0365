"""Executors empty a module's ``functools`` caches though nobody called ``cache_clear``.

The module fills a cached registry as it is imported. The client takes a reload, or its own first
import after a submission, for a ``cache_clear``. An executor that has the module empties the cache,
and does not import it again, so tasks silently find nothing registered.
No fault is needed. ``--control`` leaves out the reload, and the client's later import.
"""

import importlib
import os
import sys
import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client

SOURCE = """
import functools

@functools.cache
def corrections():
    return {}

def register(function):
    corrections()[function.__name__] = function
    return function

@register
def oslo(x):
    return x + 273

def correct(station, x):
    return corrections().get(station, float)(x)
"""


def imports_it_itself(x):
    import lazily

    return lazily.correct("oslo", x)


def check():
    wrong = []
    with tempfile.TemporaryDirectory() as folder:
        for name in ("reloaded", "lazily"):
            with open(os.path.join(folder, f"{name}.py"), "w") as file:
                file.write(SOURCE)
        sys.path.insert(0, folder)
        module = importlib.import_module("reloaded")
        with Client(n_workers=1, progress=False):
            assert dask.delayed(module.correct)("oslo", 7).compute() == 280
            if not CONTROL:
                importlib.reload(module)
            assert module.correct("oslo", 7) == 280
            if (got := dask.delayed(module.correct)("oslo", 7).compute()) != 280:
                wrong.append(f"after a reload: {got}, and not 280")
            assert dask.delayed(imports_it_itself)(7).compute() == 280
            if not CONTROL:
                assert imports_it_itself(7) == 280
            if (got := dask.delayed(imports_it_itself)(7).compute()) != 280:
                wrong.append(f"after the script called the function too: {got}, and not 280")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
