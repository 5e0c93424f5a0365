"""A task parses a 5 MB JSON file that is cut short, and another reads a 5 MB text file that has one
Latin-1 byte. The script skips bad files with ``except json.JSONDecodeError`` and
``except UnicodeDecodeError``, as it does in a serial run.

Both exceptions carry the whole document. The ``TaskError`` is then of neither type, nor a
``ValueError``, so the handlers miss it.

With --control the files have 5 kB.
"""

import json
from pathlib import Path

import dask
from kit import CONTROL, main, say
from kit.liveness import Cluster


def parse(path):
    return len(json.loads(Path(path).read_text(encoding="utf-8")))


def check():
    with Cluster() as cluster:
        cluster.worker()
        cluster.await_workers(1)
        client, missed = cluster.client("ada"), []
        start = b"[" + b"1.25," * (1000 if CONTROL else 1_000_000)
        for kind, end in (json.JSONDecodeError, b""), (UnicodeDecodeError, b'"\xb0C"]'):
            path = cluster.root / f"{kind.__name__}.json"
            path.write_bytes(start + end)
            try:
                dask.delayed(parse)(str(path)).compute(scheduler=client)
            except kind:
                say("caught", kind.__name__)
            except Exception as error:
                say(type(error).__mro__)
                missed.append(kind.__name__)
        if missed:
            return f"handlers for {missed} did not catch the tasks' errors"


main(check)
