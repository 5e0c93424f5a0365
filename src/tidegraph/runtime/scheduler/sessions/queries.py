"""Answer a client's questions, and pass on its orders if it may give them."""

import math
from collections.abc import Callable
from functools import partial

from tidegraph.core.scheduler import views
from tidegraph.net.auth.credentials import Role
from tidegraph.protocol.names import client_of
from tidegraph.protocol.reports import Explanation, History, JobReport
from tidegraph.protocol.resources import covers
from tidegraph.protocol.scheduler_io import CancelRequested, KillRequested
from tidegraph.protocol.views import Capacity, GraphView, Stops, TaskView
from tidegraph.protocol.wire import (
    Answer,
    AsideList,
    AskAside,
    AskCancel,
    AskCapacity,
    AskDatasets,
    AskDrain,
    AskHistory,
    AskKeyBlobs,
    AskKill,
    AskProgress,
    AskRecipe,
    AskReport,
    AskSaved,
    AskStatus,
    AskStopping,
    AskStory,
    AskTops,
    AskWhy,
    AskWriters,
    Datasets,
    KeyBlobs,
    Query,
    Recipe,
    StatusReport,
    Tops,
    WritersView,
)
from tidegraph.runtime.scheduler.jobs.archive import Unavailable
from tidegraph.runtime.scheduler.sessions import sharing
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.storage.graphs import GraphData

_QUERY_COST = 100
_STATUS_COST = 1000
_MOST_ERRANDS = 16  # slow questions that one client may have outstanding
_MOST_NAMED = 64
_SNAPSHOTS = 3  # one may be under way, the next frees room, and the last takes a job in

_Found = (
    StatusReport
    | Capacity
    | GraphView
    | TaskView
    | KeyBlobs
    | AsideList
    | Datasets
    | Recipe
    | WritersView
    | Tops
    | Stops
)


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
        reply = _Reply(context, client, query)
        if not reply.sent:
            context.inbox.post(lambda: _answer(context, client, query, reply), cost)


class _Reply:
    """Is sent once: in its turn, or as soon as it is clear that the turn may be long in coming."""

    def __init__(self, context: Context, client: Party, query: Query) -> None:
        self.sent = False
        self._snapshots = 0
        self._context, self._client, self._query = context, client, query
        self._call_off: Callable[[], None] = lambda: None
        if isinstance(query, AskStatus | AskDrain) or self._new_job():
            self._call_off = context.state.if_standing_still(self._out_of_turn)

    def _new_job(self) -> GraphData | None:
        """If this asks for its confirmation. One that follows a cancellation must wait its turn."""
        query = self._query
        if not isinstance(query, AskSaved) or client_of(query.graph) != self._client.id:
            return None
        data = self._context.graphs.get(query.graph)
        return data if data is not None and data.unconfirmed else None

    def awaits_room(self) -> bool:
        """Whether a new job that did not fit gets another chance. Ended graphs may have had it."""
        job = None if self.sent else self._new_job()
        self._snapshots += 1
        return bool(
            job and self._snapshots <= _SNAPSHOTS and self._context.state.lacks_room(job.id)
        )

    def _out_of_turn(self) -> None:
        status = isinstance(self._query, AskStatus)
        result = _look_up(self._context, self._client, self._query) if status else None
        self.send(Answer(self._query.request, result))

    def send(self, answer: Answer) -> None:
        if self.sent:
            return
        self.sent, state = True, self._context.state
        self._call_off()
        query = self._query
        if isinstance(query, AskSaved) and (why := state.obstacle(query.graph)):
            answer = Answer(answer.request, error=why)  # our own sync may have failed
        elif answer.result is None and not answer.error and (job := self._new_job()):
            job.unconfirmed = False
        if news := self._client.news_of(state.mark):
            self._client.send(news)
        _send(self._client, answer)


def _send(client: Party, answer: Answer) -> None:
    """One that is too large for a frame is cut down, or else refused."""
    try:
        client.send([answer])
    except (ValueError, OverflowError) as error:
        if isinstance(report := answer.result, StatusReport) and report.cluster.graphs:
            del report.cluster.graphs[len(report.cluster.graphs) // 2 :]
            _send(client, answer)
        else:
            client.send([Answer(answer.request, error=f"the answer cannot be sent: {error}")])


def _order(context: Context, client: Party, query: Query) -> None:
    match query:
        case AskCancel(graph=graph):
            context.inbox.post(CancelRequested(_visible(context, client, graph).id))
        case AskKill(graph=graph, tasks=tasks):
            if context.graphs.get(graph):  # or else it has just ended
                context.inbox.post(KillRequested(_visible(context, client, graph).id, tasks))
        case AskDrain(worker=worker, grace=grace):
            if client.principal.role is not Role.ADMIN:
                raise _Refused("only an administrator may drain a worker")
            if worker not in context.workers:
                raise _Refused(f"there is no worker {worker}")
            if not 0 <= grace < math.inf:
                raise _Refused(f"a grace period cannot be {grace} seconds")
            context.drain(worker, grace)


def _answer(context: Context, client: Party, query: Query, reply: _Reply) -> None:
    if isinstance(query, AskReport | AskHistory | AskStory):
        if len(client.errands) >= _MOST_ERRANDS:
            client.send([Answer(query.request, error="too many questions at once")])
        else:
            client.start(_answer_slowly(context, client, query))
        return
    if reply.awaits_room():
        context.free_disk()
        again = partial(_answer, context, client, query, reply)
        context.state.after_snapshot(lambda: context.inbox.post(again, _QUERY_COST))
        return
    try:
        answer = Answer(query.request, _look_up(context, client, query))
    except _Refused as refusal:
        answer = Answer(query.request, error=str(refusal))
    if isinstance(query, AskSaved | AskCancel) and answer.result is None:
        context.state.hold()
    context.state.in_turn(lambda: reply.send(answer))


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
        _send(client, Answer(query.request, error=str(reason)))
    else:
        _send(client, Answer(query.request, result))


def _look_up(context: Context, client: Party, query: Query) -> _Found | None:
    core = context.core
    view: GraphView | TaskView | None
    match query:
        case AskStatus():
            report = context.status()
            cluster, may_watch = report.cluster, client.principal.may_watch
            cluster.graphs = [graph for graph in cluster.graphs if may_watch(graph.user)]
            cluster.failed = [graph for graph in cluster.failed if may_watch(graph.user)]
            cluster.running = [run for run in cluster.running if may_watch(run.user)]
            cluster.datasets = [x for x in cluster.datasets if any(map(may_watch, x.users))]
            return report
        case AskDatasets(users=users):
            if unknown := sharing.strangers(context, users):
                raise _Refused(f"this cluster has no user {unknown[0][:200]!r}")
            return Datasets(sharing.open_to(context, client))
        case AskAside(forget=ids):
            named = context.files.aside(user := client.welcome.user)
            own = [x for x in named if not client.principal.succeeds(x.owner)]
            context.files.forget_aside(user, [x.id for x in own if x.id in ids])
            return AsideList([x for x in own if x.id not in ids])
        case AskSaved(graph=graph):
            return _obstacle_to_saving(context, client, graph)
        case AskWriters(folders=folders):
            return context.writable.view(folders, context.workers)
        case AskTops(folders=names):
            return context.writable.tops(names, len(context.workers), context.mounts.points)
        case AskCapacity():
            workers = [w for w in core.workers.values() if w.slots]
            memory = min((w.memory_limit // w.slots for w in workers if w.memory_limit), default=0)
            return Capacity(sum(w.slots for w in workers), memory)
        case AskKeyBlobs(graph=graph):
            return KeyBlobs(_visible(context, client, graph).key_blobs)
        case AskRecipe(graph=graph, task=task):
            return _recipe(context, client, graph, task)
        case AskStopping():
            return _stops(context, client, query)
        case AskProgress(graph=graph):
            view = views.progress(core, _visible(context, client, graph).id)
            if view is not None:
                context.jobs.fill_in(view)
                view.lacking = _lacking(context) if view.ready and not view.assigned else []
            missing = f"graph {graph}"
        case AskWhy(graph=graph, task=task):
            view = views.explain(core, _visible(context, client, graph).id, task)
            if view is not None and view.state in ("root", "ready"):
                view.reason = ", and ".join([view.reason, *_lacking(context)])
            missing = f"task {task} in graph {graph}"
        case _:
            return None
    if view is None:
        raise _Refused(f"there is no {missing}")
    return view


def _stops(context: Context, client: Party, query: AskStopping) -> Stops:
    asked = query.graphs or [x for x, g in context.core.graphs.items() if g.client == client.id]
    found = {x: data for x in asked if (data := context.graphs.get(x))}
    visible = [x for x, data in found.items() if client.principal.may_watch(data.user)]
    stops = views.stops(context.core, visible, query.workers)
    for stop in stops.going_on:
        if description := found[stop.graph].description:
            groups, names = context.core.graphs[stop.graph].group, description.operations
            own = (groups[task] for task in stop.tasks[:_MOST_NAMED] if 0 <= task < len(groups))
            stop.operations = [names[group] for group in own if group < len(names)]
    return stops


def _lacking(context: Context) -> list[str]:
    """Why workers take no task, unless others like them do."""
    core, mounts = context.core, context.mounts
    is_missed = mounts.lacking and any(
        not any(
            w.environment == own.environment and covers(w.resources, own.resources)
            for w in core.accepting.values()
        )
        for own in filter(None, map(core.workers.get, mounts.lacking))
    )
    return mounts.sentences() if is_missed else []


def _recipe(context: Context, client: Party, graph: int, task: int) -> Recipe:
    g, data = context.core.graphs.get(graph), context.graphs.visible(graph, client.principal)
    if g is None or data is None or not g.running or not 0 <= task < len(data.recipes):
        raise _Refused(f"there is no task {task} in graph {graph}")
    try:
        recipe = data.recipes.messages(0, [task], wait=True)[0].recipes[0]
    except OSError as error:
        raise _Refused(f"the scheduler cannot read it from its disk: {error}") from None
    return Recipe(data.preamble.data, recipe, g.flags[task], views.inputs_of(context.core, g, task))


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
