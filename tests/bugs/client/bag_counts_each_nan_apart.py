"""``np.nan`` loses its identity, so a bag's ``frequencies``, ``distinct`` and ``foldby`` count each one apart.

Python's dictionaries and sets find NaN by identity, and ``np.nan`` is one object, a module's global.
With --control a missing value is None.
"""

from kit import CONTROL, main_with_exit_hooks

import dask.bag as db
import numpy as np

from tidegraph import Client


def parse(text):
    return float(text) if text else None if CONTROL else np.nan


def check():
    bag = db.from_sequence(["1", "", "", "2", "", "1", "", ""], npartitions=4).map(parse)
    cases = {
        "distinct values": bag.distinct().count(),
        "commonest": bag.frequencies().topk(1, key=1),
        "groups": bag.foldby(lambda v: v, lambda n, _: n + 1, 0, lambda a, b: a + b, 0).count(),
    }
    serial = {name: repr(case.compute(scheduler="sync")) for name, case in cases.items()}
    with Client(n_workers=2, dashboard_address=None):
        got = {name: repr(case.compute()) for name, case in cases.items()}
    return [f"{name}: {got[name]}, serially {serial[name]}" for name in cases if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
