"""Answer a client's questions, and pass on its orders if it may give them."""

import math

from tidegraph.core.scheduler import views
from tidegraph.net.auth.credentials import Role
from tidegraph.protocol.reports import Explanation, History, JobReport
from tidegraph.protocol.scheduler_io import CancelRequested, DrainOrdered
from tidegraph.protocol.views import GraphView, TaskView
from tidegraph.protocol.wire import (
    Answer,
    AskCancel,
    AskDrain,
    AskHistory,
    AskKeyBlobs,
    AskProgress,
    AskReport,
    AskSaved,
    AskStatus,
    AskStory,
    AskWhy,
    KeyBlobs,
    Query,
    StatusReport,
)
from tidegraph.runtime.scheduler.jobs.archive import Unavailable
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.storage.graphs import GraphData

_QUERY_COST = 100
_STATUS_COST = 1000
_MOST_ERRANDS = 16  # slow questions that one client may have outstanding


class _Refused(Exception):
    pass


def ask(context: Context, client: Party, query: Query) -> None:
    """Give any order now, and answer once the core has seen it and everything before it."""
    try:
        _order(context, client, query)
    except _Refused as refusal:
        client.send([Answer(query.request, error=str(refusal))])
    else:
        cost = _STATUS_COST if isinstance(query, AskStatus) else _QUERY_COST
        context.inbox.post(lambda: _answer(context, client, query), cost)


def _order(context: Context, client: Party, query: Query) -> None:
    match query:
        case AskCancel(graph=graph):
            context.inbox.post(CancelRequested(_visible(context, client, graph).id))
        case AskDrain(worker=worker, grace=grace):
            if client.principal.role is not Role.ADMIN:
                raise _Refused("only an administrator may drain a worker")
            if worker not in context.workers:
                raise _Refused(f"there is no worker {worker}")
            if not 0 <= grace < math.inf:
                raise _Refused(f"a grace period cannot be {grace} seconds")
            context.inbox.post(DrainOrdered(worker, grace))


def _answer(context: Context, client: Party, query: Query) -> None:
    if isinstance(query, AskReport | AskHistory | AskStory):
        if len(client.errands) >= _MOST_ERRANDS:
            client.send([Answer(query.request, error="too many questions at once")])
        else:
            client.start(_answer_slowly(context, client, query))
        return
    try:
        answer = Answer(query.request, _look_up(context, client, query))
    except _Refused as refusal:
        answer = Answer(query.request, error=str(refusal))
    if isinstance(query, AskSaved | AskCancel) and answer.result is None:
        context.state.hold()

    def send() -> None:
        lapse = isinstance(query, AskSaved) and context.state.lapse  # our own sync may have failed
        reply = Answer(query.request, error=lapse) if lapse else answer
        client.send([*client.news_of(context.state.mark), reply])

    context.state.in_turn(send)


async def _answer_slowly(
    context: Context, client: Party, query: AskReport | AskHistory | AskStory
) -> None:
    jobs, principal = context.jobs, client.principal
    result: JobReport | History | Explanation
    try:
        match query:
            case AskReport():
                result = await jobs.report(principal, query.job)
            case AskHistory():
                result = await jobs.history(principal, query.most_jobs)
            case AskStory():
                result = await jobs.story(principal, query.key, query.job)
    except Unavailable as reason:
        client.send([Answer(query.request, error=str(reason))])
    else:
        client.send([Answer(query.request, result)])


def _look_up(
    context: Context, client: Party, query: Query
) -> StatusReport | GraphView | TaskView | KeyBlobs | None:
    core = context.core
    view: GraphView | TaskView | None
    match query:
        case AskStatus():
            report = context.status()
            cluster, may_watch = report.cluster, client.principal.may_watch
            cluster.graphs = [graph for graph in cluster.graphs if may_watch(graph.user)]
            cluster.running = [run for run in cluster.running if may_watch(run.user)]
            return report
        case AskSaved(graph=graph):
            return _obstacle_to_saving(context, client, graph)
        case AskKeyBlobs(graph=graph):
            return KeyBlobs(_visible(context, client, graph).key_blobs)
        case AskProgress(graph=graph):
            view = views.progress(core, _visible(context, client, graph).id)
            if view is not None:
                context.jobs.fill_in(view)
            missing = f"graph {graph}"
        case AskWhy(graph=graph, task=task):
            view = views.explain(core, _visible(context, client, graph).id, task)
            missing = f"task {task} in graph {graph}"
        case _:
            return None
    if view is None:
        raise _Refused(f"there is no {missing}")
    return view


def _obstacle_to_saving(context: Context, client: Party, graph: int) -> GraphView | None:
    """See ``AskSaved``. A source that is still arriving would end with its client."""
    if graph not in context.core.graphs and views.owner(context.core, graph) == client.welcome.user:
        return views.progress(context.core, graph)
    for source in views.sources(context.core, graph):
        if not source.fully_arrived:
            return views.progress(context.core, _visible(context, client, source.id).id)
    return None


def _visible(context: Context, client: Party, graph: int) -> GraphData:
    data = context.graphs.get(graph)
    if data is None or not client.principal.may_watch(data.user):
        raise _Refused(f"there is no graph {graph}")
    return data
