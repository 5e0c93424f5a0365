"""Change Dask's configuration while clients are open, and put it back afterwards.

``dask.config.set`` restores what it found, which goes wrong when clients in different threads
close in another order than they opened. So the claims are kept here, and the latest one wins.
"""

import threading
from typing import Any, Final

import dask.config

from tidegraph.client.dask_collections import keep_argument_order
from tidegraph.client.rechunking import plan_for_cheap_tasks

TASK_BASED: Final = {"dataframe.shuffle.method": "tasks", "array.rechunk.method": "tasks"}
"""Dask's other methods pass data through local files or through its own cluster's plugins."""

_lock: Final = threading.RLock()  # re-entrant, because a finalizer may withdraw a claim
_claims: Final[dict[str, dict[object, Any]]] = {}  # by setting, then by claimant, oldest first
_originals: Final[dict[str, dask.config.set]] = {}


def claim(claimant: object, settings: dict[str, Any]) -> None:
    with _lock:
        for name, value in settings.items():
            _claims.setdefault(name, {})[claimant] = value
            _originals.setdefault(name, dask.config.set({name: value}))
        keep_argument_order(True)
        plan_for_cheap_tasks(True)


def withdraw(claimant: object) -> None:
    with _lock:
        for name, claims in list(_claims.items()):
            if claims.pop(claimant, None) is None:
                continue
            if claims:
                dask.config.set({name: list(claims.values())[-1]})
            else:
                _originals.pop(name).__exit__(None, None, None)  # type: ignore[no-untyped-call]
        keep_argument_order(bool(_originals))
        plan_for_cheap_tasks(bool(_originals))
