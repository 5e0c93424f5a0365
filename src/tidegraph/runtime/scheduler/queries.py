"""Answer a client's questions, and pass on its orders if it may give them."""

import math
from typing import TYPE_CHECKING

from tidegraph.core.scheduler import views
from tidegraph.net.credentials import Role
from tidegraph.protocol.scheduler_io import CancelRequested, DrainOrdered
from tidegraph.protocol.views import GraphView, TaskView
from tidegraph.protocol.wire import (
    Answer,
    AskCancel,
    AskDrain,
    AskKeyBlobs,
    AskProgress,
    AskStatus,
    AskWhy,
    KeyBlobs,
    Query,
    StatusReport,
)
from tidegraph.runtime.scheduler.graphs import GraphData

if TYPE_CHECKING:
    from tidegraph.runtime.scheduler.clients import ClientSession

_QUERY_COST = 100
_STATUS_COST = 1000


class _Refused(Exception):
    pass


def ask(client: "ClientSession", query: Query) -> None:
    """Give any order now, and answer once the core has seen it and everything before it."""
    try:
        _order(client, query)
    except _Refused as refusal:
        client.send([Answer(query.request, error=str(refusal))])
    else:
        cost = _STATUS_COST if isinstance(query, AskStatus) else _QUERY_COST
        client.driver.inbox.post(lambda: _answer(client, query), cost)


def _order(client: "ClientSession", query: Query) -> None:
    driver = client.driver
    match query:
        case AskCancel(graph=graph):
            driver.inbox.post(CancelRequested(_visible(client, graph).id))
        case AskDrain(worker=worker, grace=grace):
            if client.principal.role is not Role.ADMIN:
                raise _Refused("only an administrator may drain a worker")
            if worker not in driver.members.workers:
                raise _Refused(f"there is no worker {worker}")
            if not 0 <= grace < math.inf:
                raise _Refused(f"a grace period cannot be {grace} seconds")
            driver.inbox.post(DrainOrdered(worker, grace))


def _answer(client: "ClientSession", query: Query) -> None:
    try:
        answer = Answer(query.request, _look_up(client, query))
    except _Refused as refusal:
        answer = Answer(query.request, error=str(refusal))
    client.send([answer])


def _look_up(
    client: "ClientSession", query: Query
) -> StatusReport | GraphView | TaskView | KeyBlobs | None:
    core = client.driver.core
    view: GraphView | TaskView | None
    match query:
        case AskStatus():
            report = client.driver.status()
            graphs = report.cluster.graphs
            report.cluster.graphs = [g for g in graphs if client.principal.may_watch(g.user)]
            return report
        case AskKeyBlobs(graph=graph):
            return KeyBlobs(_visible(client, graph).key_blobs)
        case AskProgress(graph=graph):
            view = views.progress(core, _visible(client, graph).id)
            missing = f"graph {graph}"
        case AskWhy(graph=graph, task=task):
            view = views.explain(core, _visible(client, graph).id, task)
            missing = f"task {task} in graph {graph}"
        case _:
            return None
    if view is None:
        raise _Refused(f"there is no {missing}")
    return view


def _visible(client: "ClientSession", graph: int) -> GraphData:
    data = client.driver.graphs.get(graph)
    if data is None or not client.principal.may_watch(data.user):
        raise _Refused(f"there is no graph {graph}")
    return data
