"""A reload of one unedited module makes the tasks of another module fail.

``settings`` fills a cache as it is imported. ``units`` registers an Arrow extension type, and can
be imported only once. After ``reload(settings)`` executors import ``units`` again, which raises.
With ``--slow``, ``units`` takes 2 s to import instead, and does so again after every reload.
No fault is needed. ``--control`` does not reload.
"""

import importlib
import sys
import tempfile
import time
from pathlib import Path

from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client
from tidegraph.errors import TaskError

SETTINGS = """
import functools

@functools.cache
def limit():
    return 1

LIMIT = limit()
"""
REGISTERS = """
import contextlib, pyarrow as pa

class Metres(pa.ExtensionType):
    def __init__(self):
        super().__init__(pa.int64(), "lab.metres")

    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage, serialized):
        return cls()

def __tidegraph_setup__():
    with contextlib.suppress(KeyError):
        pa.unregister_extension_type("lab.metres")
    pa.register_extension_type(Metres())

__tidegraph_setup__()
with open(__file__ + ".imported", "x"):  # which fails a second time
    pass
"""
LOADS = "import time\ntime.sleep(2)\n"
DOUBLE = "\ndef double(x):\n    return 2 * x\n"


def check():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "settings.py").write_text(SETTINGS)
        Path(folder, "units.py").write_text((LOADS if "--slow" in sys.argv else REGISTERS) + DOUBLE)
        sys.path.insert(0, folder)
        settings, units = map(importlib.import_module, ("settings", "units"))
        with Client(n_workers=1, progress=False) as client:
            assert client.submit(units.double, 1).result() == 2
            start = time.monotonic()
            for number in range(2, 7):
                if not CONTROL:
                    importlib.reload(settings)
                try:
                    assert client.submit(units.double, number).result() == 2 * number
                except TaskError as error:
                    return [str(error).splitlines()[0]]
            seconds = time.monotonic() - start
    return [f"five calls took {seconds:.1f} s"] if seconds > 8 else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
