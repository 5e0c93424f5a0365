"""Libraries change a target before they build a graph for it, so their calls take turns too."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from typing import Any

import dask.config

from tidegraph.client import current
from tidegraph.client.connection import Connection, Patience
from tidegraph.client.turns import SessionTurns
from tidegraph.errors import ClusterError, SchedulerUnavailable
from tidegraph.graph.recipes import listings
from tidegraph.graph.writes import addresses
from tidegraph.graph.writes.claims import Claims


@contextlib.contextmanager
def holding(
    files: Iterable[str] = (), trees: Iterable[str] = (), *, for_graph: bool = False
) -> Iterator[None]:
    """Have a turn at these addresses while a library changes them, before there is any graph.

    Unless the block is going to wait for a graph too, it can do without the scheduler.
    """
    claims = Claims()
    for address in filter(addresses.is_local, files):
        claims.add(*os.path.split(address))
    for address in trees:
        claims.add_tree(address)
    if not claims:
        yield
        return
    try:
        client, is_default = _client()
        try:
            claims.take(client and SessionTurns(client._connection))
        except ClusterError:
            if for_graph and is_default:
                raise
            claims.let_go()
            claims.take(None)
        if not all(map(addresses.is_local, claims.addresses)):
            listings.forget()
        with claims.enclosing():
            yield
        if not (for_graph and is_default):  # or else it was checked when the graph had its turn
            if isinstance(claims.scheduler, SessionTurns):
                claims.scheduler.patience = Patience()
            with contextlib.suppress(SchedulerUnavailable):
                claims.require_held()
    finally:
        try:
            claims.close()
        except KeyboardInterrupt:
            claims.close()
            raise


def _client() -> tuple[Any, bool]:
    """The one that is most likely to run the graph, and whether it is Dask's scheduler."""
    owner = getattr(dask.config.get("scheduler", None), "__self__", None)
    if isinstance(getattr(owner, "_connection", None), Connection):
        return owner, True
    with contextlib.suppress(ValueError):
        return current.get_client(), False
    return None, False
