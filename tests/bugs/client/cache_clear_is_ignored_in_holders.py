"""Tasks ignore ``cache_clear`` on a module's cached function unless it is bound in the plainest way.

One behind a decorator that forwards ``cache_clear``, one that an object made for itself, and one
in a dictionary all give a file's old contents after they were cleared.
No fault is needed. ``--control`` runs it serially.
"""

import importlib
import os
import sys
import tempfile
from pathlib import Path

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client

SOURCE = """
import functools
from pathlib import Path

def cached_by_path(function):
    cached = functools.lru_cache(32)(function)

    @functools.wraps(function)
    def wrapper(path):
        return cached(Path(path))

    wrapper.cache_clear = lambda: cached.cache_clear()
    return wrapper

@cached_by_path
def decorated(path):
    return path.read_text()

class Catalogue:
    def __init__(self):
        self.read = functools.cache(self._read)

    def _read(self, path):
        return path.read_text()

CATALOGUE = Catalogue()
READERS = {"text": functools.cache(Path.read_text)}

def by_object(path):
    return CATALOGUE.read(path)

def by_table(path):
    return READERS["text"](path)
"""


def check():
    serial, wrong = {"scheduler": "sync"} if CONTROL else {}, []
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as data:
        Path(folder, "readers.py").write_text(SOURCE)
        sys.path.insert(0, folder)
        module, file = importlib.import_module("readers"), Path(os.path.join(data, "rate"))
        with Client(n_workers=1, progress=False):
            for read, cache in [
                (module.decorated, module.decorated),
                (module.by_object, module.CATALOGUE.read),
                (module.by_table, module.READERS["text"]),
            ]:
                file.write_text("old")
                assert dask.delayed(read)(file).compute(**serial) == "old"
                file.write_text("new")
                cache.cache_clear()
                if (got := dask.delayed(read)(file).compute(**serial)) != "new":
                    wrong.append(f"{read.__name__} gave the {got} contents")
    return wrong


if __name__ == "__main__":
    main_with_exit_hooks(check)
