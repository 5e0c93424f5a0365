"""Refuse shuffles that Dask built for one machine, or for its own cluster, with no client open.

With one open they are built as exchanges, whichever method is asked for.
"""

from typing import Final

from tidegraph.errors import GraphError
from tidegraph.integrations.dask.calls import Call, Name

_DISK_SHUFFLE: Final = (
    "shuffles through files on one machine, so rows would be lost on a cluster. Build the "
    "collection while the client is open"
)
_P2P: Final = (
    "is part of a peer-to-peer shuffle, which only Dask distributed can run. Build the collection "
    "while the client is open"
)
_ON_DISK: Final = frozenset(
    {
        ("dask.bag.core", "partition"),
        ("dask.bag.core", "collect"),
        ("dask.dataframe.shuffle", "collect"),
        ("dask.dataframe.shuffle", "maybe_buffered_partd"),
    }
)


def objection(name: Name) -> str | None:
    """Why no task may call this function."""
    module = name[0]
    if module.startswith("distributed.shuffle"):
        return _P2P
    return _DISK_SHUFFLE if module.startswith("partd.") or name in _ON_DISK else None


def refuse_unsupported(calls: list[Call]) -> None:
    for call in calls:
        if reason := objection(call.name):
            raise GraphError(f"task {call.key!r} {reason}", call.key)
