"""Change Dask's configuration while clients are open, and put it back afterwards.

``dask.config.set`` restores what it found, which goes wrong when clients in different threads
close in another order than they opened. So the claims are kept here, and the latest one wins.
"""

import threading
from typing import Any, Final

import dask.config

from tidegraph.client.file_savers import protect_files
from tidegraph.integrations.dask.collections import keep_argument_order
from tidegraph.integrations.in_client import mark_hooks
from tidegraph.integrations.in_client.building import build_quickly
from tidegraph.integrations.in_client.exchanges import use_exchanges
from tidegraph.integrations.in_client.kept_marks import keep_marks
from tidegraph.integrations.safeguards import checks

TASK_BASED: Final = {"array.rechunk.method": "tasks"}
"""Dask's other method needs its own cluster's plugins. ``shuffle_methods`` sees to shuffles."""

_lock: Final = threading.RLock()  # re-entrant, because a finalizer may withdraw a claim
_claims: Final[dict[str, dict[object, Any]]] = {}  # by setting, then by claimant, oldest first
_originals: Final[dict[str, dask.config.set]] = {}


def claim(claimant: object, settings: dict[str, Any]) -> None:
    with _lock:
        for name, value in settings.items():
            _claims.setdefault(name, {})[claimant] = value
            _originals.setdefault(name, dask.config.set({name: value}))
        keep_argument_order(True)
        use_exchanges(True)
        build_quickly(True)
        keep_marks(True)
        mark_hooks.hooks.activate(True)  # in case Dask was half imported the first time
        protect_files(True)
        checks.watch("script")
        checks.watch("client")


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
        use_exchanges(bool(_originals))
        build_quickly(bool(_originals))
        keep_marks(bool(_originals))
        protect_files(bool(_originals))
        checks.watch("client", bool(_originals))
