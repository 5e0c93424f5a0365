"""Libraries change a target before they build a graph for it, so their calls take turns too."""

import contextlib
import functools
import os
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import dask.config

from tidegraph.client import current, overwriting
from tidegraph.client.connection import Connection, Patience
from tidegraph.client.turns import SessionTurns
from tidegraph.errors import ClusterError, GraphLost, SchedulerUnavailable, TargetInDoubt
from tidegraph.integrations import errands
from tidegraph.integrations.fsspec import listings
from tidegraph.integrations.writers import own_writes
from tidegraph.writes import addresses, interrupts
from tidegraph.writes.claims import LOST, Claims


@interrupts.contextmanager
def holding(
    files: Iterable[str] = (),
    trees: Sequence[str] = (),
    *,
    store: str | None = None,
    for_graph: bool = False,
    writes: Iterable[str] = (),
    empties: bool = False,
    is_refilled: bool = False,
    remote: overwriting.Remote | None = None,
) -> Iterator[Claims]:
    """Have a turn at these addresses while a library changes them, before there is any graph.

    Unless the block is going to wait for a graph too, it can do without the scheduler.
    The trees may be in a ``store``. Its parent has the fence, to last when it is emptied.
    The call itself ``writes`` some addresses there. If it ``empties`` the trees, those are all
    that it or its graph is going to fill. What ``is_refilled`` by tasks must be within their reach.
    """
    claims, errand = Claims(), errands.Errand()
    interrupts.on_failure(close := functools.partial(errand.afterwards, claims.close))
    for address in filter(addresses.is_local, files):
        claims.add(*os.path.split(address))
    for address in trees:
        claims.add_tree(address)
        if empties and addresses.is_remote(address):
            claims.empty(address)
        if store is not None and addresses.is_local(store):
            claims.add(parent := os.path.dirname(store), os.path.relpath(address, parent))
    for address in filter(addresses.is_remote, writes):
        claims.expose(address)
    if not claims:
        yield claims
        return
    try:
        client, is_default = _client()
        try:
            claims.take(client and SessionTurns(client._connection))
        except ClusterError as error:
            if (for_graph and is_default) or isinstance(error, GraphLost | TargetInDoubt):
                raise
            claims.let_go()
            claims.take(None, is_away=isinstance(error, SchedulerUnavailable))
        if not all(map(addresses.is_local, claims.addresses)):
            listings.forget()
        roots = [store] if store else list(claims.addresses)
        require = functools.partial(_require, claims)
        with claims.enclosing(), own_writes.under(claims, require, roots, errand):
            if is_refilled and client and (is_default or not for_graph):
                overwriting.require_writable(
                    client, trees, remote, waits=for_graph, removes=empties
                )
            yield claims
        # Or else it was checked when the graph had its turn.
        if not ((for_graph and is_default) or claims.is_relieved):
            if isinstance(claims.scheduler, SessionTurns):
                claims.scheduler.patience = Patience()
            with contextlib.suppress(SchedulerUnavailable):
                claims.require_held()
    finally:
        try:
            close()
        except KeyboardInterrupt:
            close()
            raise


def _require(claims: Claims, address: str) -> None:
    """A quick check, before each of the library's own writes."""
    errands.require_wanted()
    folder = claims.folder_over(address)
    if isinstance(claims.scheduler, SessionTurns):
        claims.scheduler.require(claims.name, is_fenced=folder is not None)
    if folder is not None and not claims.stands(folder):
        raise GraphLost(LOST)


def is_scheduler(named: Any = None) -> bool:
    """Whether a client is going to run a graph that is computed with this ``scheduler=``."""
    scheduler = named or dask.config.get("scheduler", None)
    owner = getattr(scheduler, "__self__", scheduler)
    return isinstance(getattr(owner, "_connection", None), Connection)


def _client() -> tuple[Any, bool]:
    """The one that is most likely to run the graph, and whether it is Dask's scheduler."""
    owner = getattr(dask.config.get("scheduler", None), "__self__", None)
    if isinstance(getattr(owner, "_connection", None), Connection):
        return owner, True
    with contextlib.suppress(ValueError):
        return current.get_client(), False
    return None, False
