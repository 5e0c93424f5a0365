"""A graph from submission to removal: admission, starting, announcing outputs, and ending."""

from typing import Final

import numpy as np

from tidegraph.core.scheduler import imports, ingest
from tidegraph.core.scheduler.bulk import view
from tidegraph.core.scheduler.graph import Graph, User
from tidegraph.core.scheduler.ingest import MalformedError, require
from tidegraph.core.scheduler.state import PROMPT_SECONDS, Client, Detached, SchedulerState
from tidegraph.protocol.control import DropGraph
from tidegraph.protocol.jobs import (
    Admitted,
    Attach,
    Close,
    Ending,
    GraphFailed,
    Locate,
    Outputs,
    Structure,
    Submit,
)
from tidegraph.protocol.names import CHUNK_ITEMS, SMALL_GRAPH, split_graph_id
from tidegraph.protocol.scheduler_io import ClientJoined, Expel, ForgetGraph, RecipesSpooled

_MAX_ITEMS: Final = (1 << 31) - 2
_MAX_GROUPS: Final = 1 << 16


def on_client_joined(s: SchedulerState, joined: ClientJoined) -> None:
    user = s.users.setdefault(joined.user, User(joined.user, joined.weight))
    user.weight = joined.weight
    s.clients[joined.client] = Client(joined.client, user)


def remove_client(s: SchedulerState, client: Client) -> None:
    del s.clients[client.id]
    s.to_clients.pop(client.id, None)
    for g in s.graphs.values():
        if g.client == client.id:
            g.client = 0
            if not (g.submit.keep_seconds and g.admitted and _fully_arrived(g)):
                _close(s, g)


def _fully_arrived(g: Graph) -> bool:
    return g.spooled == len(g.flags) == g.submit.tasks and len(g.inputs) == g.submit.edges


def expel(s: SchedulerState, client: Client, reason: str) -> None:
    s.counters["clients expelled"] += 1
    s.instructions.append(Expel(client.id, reason))
    remove_client(s, client)


def on_submit(s: SchedulerState, client: Client, submit: Submit) -> None:
    fresh = split_graph_id(submit.graph)[0] == client.id and submit.graph > client.last_graph
    require(fresh, "a graph id that is not this client's next")
    require(0 < submit.tasks <= _MAX_ITEMS and 0 <= submit.edges <= _MAX_ITEMS, "an absurd size")
    require(0 < submit.groups <= _MAX_GROUPS, "an absurd number of groups")
    require(0 <= submit.keep_seconds < float("inf"), "an absurd time to keep results")
    client.last_graph = submit.graph
    g = s.graphs[submit.graph] = Graph(submit, client.user, client.id, s.state_column())
    g.submitted_at = s.now
    s.counters["graphs submitted"] += 1
    for listed in submit.imports:
        require(len(listed.tasks) == len(listed.source_tasks) > 0, "ragged imports")
        require(min(listed.tasks) >= 0 and max(listed.tasks) < submit.tasks, "a stray import")
        source = s.graphs.get(listed.source)
        if source is None or source.user is not g.user or not source.submit.persist or source is g:
            s.fail(g, Ending.SOURCE_LOST, listed.tasks[0])
            return
        known = min(listed.source_tasks) >= 0 and max(listed.source_tasks) < source.submit.tasks
        require(known, "an import of a task that does not exist")
        require(g.imports.keys().isdisjoint(listed.tasks), "a task that imports twice")
        g.sources[source.id] = source
        source.importers[g.id] = g
        pairs = zip(listed.tasks, listed.source_tasks, strict=True)
        g.imports.update((task, (source, output)) for task, output in pairs)
    if _is_small(g):
        _admit(s, g)
        if any(other.outputs_left and not _is_small(other) for other in s.graphs.values()):
            s.prompt_until = s.now + PROMPT_SECONDS
            s.size_windows()
    else:
        s.admitting[g.id] = g
        s.admission_due = True


def _is_small(g: Graph) -> bool:
    return g.submit.tasks + g.submit.edges <= SMALL_GRAPH


def _admit(s: SchedulerState, g: Graph) -> None:
    g.admitted = True
    s.footprint += g.footprint
    s.tell_client(g.client, Admitted(g.id))


def admit_waiting(s: SchedulerState) -> None:
    """Let large graphs in while memory lasts, the least served user's first."""
    while s.admitting:
        # A source always goes before its importers, being older and the same user's.
        g = min(s.admitting.values(), key=lambda g: g.user.clock)
        if s.footprint + g.footprint > s.settings.memory_budget and _room_will_come(s):
            return
        del s.admitting[g.id]
        if g.footprint > s.settings.memory_budget:
            s.fail(g, Ending.NO_SPACE, amount=g.footprint)
        else:
            _admit(s, g)


def _room_will_come(s: SchedulerState) -> bool:
    # Importers are left out, since they may be waiting for a graph that is still in the queue.
    return any(
        g.admitted
        and (g.outputs_left or not g.running)
        and all(source.running and not source.outputs_left for source in g.sources.values())
        for g in s.graphs.values()
    )


def on_structure(s: SchedulerState, g: Graph, chunk: Structure) -> None:
    require(g.admitted and not g.running and g.id not in s.building, "structure out of turn")
    if ingest.append_structure(g, chunk):
        s.building[g.id] = g


def build_some(s: SchedulerState) -> None:
    budget = s.settings.slice_size
    # Smallest first, so that a small graph never waits for a large one.
    for g in sorted(s.building.values(), key=lambda g: g.footprint):
        if budget <= 0:
            return
        try:
            whole, spent = ingest.build(g, budget, s.settings.wide)
            if whole:
                _start(s, g)
        except MalformedError as error:
            s.building.pop(g.id, None)
            _close(s, g)
            if g.client:
                expel(s, s.clients[g.client], str(error))
            continue
        budget -= spent


def _start(s: SchedulerState, g: Graph) -> None:
    del s.building[g.id]
    if g.imports:
        ingest.link_imports(g)
        g.bulky = True  # not knowing the sources' sizes yet, follow them
        s.repairing[g.id] = g
    g.running = True
    g.outputs_left = len(g.outputs)
    if s.settings.checkpoint_seconds:
        # A graph that ends sooner than this has too little to lose to pay for the bookkeeping.
        g.checkpoint_from = s.now + s.settings.checkpoint_seconds
    s.runnable[g.id] = g
    imports.wake_watchers(s, g, list(g.watchers))


def on_recipes_spooled(s: SchedulerState, g: Graph, spooled: RecipesSpooled) -> None:
    g.spooled = max(g.spooled, min(spooled.count, g.submit.tasks))
    if g.running:
        s.offer(g)


def on_locate(s: SchedulerState, g: Graph, _: Locate) -> None:
    _announce_again(s, g)


def _announce_again(s: SchedulerState, g: Graph) -> None:
    g.announce = True
    s.changed[g.id] = g
    if g.collecting:
        g.collecting = False
        s.offer(g)


def on_close(s: SchedulerState, g: Graph, _: Close) -> None:
    _close(s, g)


def _close(s: SchedulerState, g: Graph) -> None:
    g.closed = True
    s.changed[g.id] = g
    if g.importers and not _fully_arrived(g):
        s.fail(g, Ending.CANCELLED)


def on_attach(s: SchedulerState, client: Client, attach: Attach) -> None:
    g, record = s.graphs.get(attach.graph), s.detached.get(attach.graph)
    if g and g.submit.keep_seconds and g.user is client.user and not g.closed and _fully_arrived(g):
        if g.client != client.id:
            s.tell_client(g.client, GraphFailed(g.id, Ending.UNKNOWN))
        g.client = client.id
        _announce_again(s, g)
    elif record and record.failure and record.user is client.user:
        s.tell_client(client.id, record.failure)
    else:
        s.tell_client(client.id, GraphFailed(attach.graph, Ending.UNKNOWN))


def settle(s: SchedulerState) -> None:
    """End the graphs that have failed or been closed, and announce those that are complete."""
    while s.changed:
        g = s.changed.pop(next(iter(s.changed)))
        if g.id not in s.graphs:
            continue
        if g.failure is not None or (g.closed and not g.importers):
            _remove(s, g)
        elif g.running and not g.outputs_left and not g.fenced and g.announce:
            _announce(s, g)


def _announce(s: SchedulerState, g: Graph) -> None:
    if g.id in s.repairing:
        return  # a holder may be dead; the end of the repair brings us back here
    g.announce = False
    s.admission_due = True
    if g.submit.keep_seconds and g.id not in s.detached:
        s.detached[g.id] = Detached(g.user, s.now + g.submit.keep_seconds, None)
    if g.closed:
        return
    g.collecting = bool(g.client) and not g.submit.persist
    outputs = view(g.outputs)
    for offset in range(0, len(outputs), CHUNK_ITEMS):
        tasks = outputs[offset : offset + CHUNK_ITEMS]
        assignments, holders, sizes = (
            view(column).take(tasks) for column in (g.assignment, g.holder, g.size)
        )
        named = np.unique(holders).tolist() if holders.any() else []
        peers = [s.workers[worker].peer for worker in named if worker]
        columns = assignments.tobytes(), holders.tobytes(), sizes.tobytes()
        s.tell_client(g.client, Outputs(g.id, offset, len(outputs), *columns, peers))


def _remove(s: SchedulerState, g: Graph) -> None:
    for table in (s.graphs, s.admitting, s.building, s.repairing, s.lapsing, s.runnable):
        table.pop(g.id, None)
    s.detached.pop(g.id, None)
    if g.admitted:
        s.footprint -= g.footprint
    s.admission_due = True
    for worker, load in g.loads.items():
        w = s.workers[worker]
        s.outbox(worker).append(DropGraph(g.id))
        if load.runs:
            s.charge(w, g, -load.runs, -load.ahead, -load.micros)
    for importer in g.importers.values():
        first = next(task for task, (source, _) in importer.imports.items() if source is g)
        s.fail(importer, Ending.SOURCE_LOST, first)
        del importer.sources[g.id]
    for source in g.sources.values():
        del source.importers[g.id]
        s.changed[source.id] = source
        if source.watchers:
            source.watchers = {
                output: others
                for output, watchers in source.watchers.items()
                if (others := [watcher for watcher in watchers if watcher[0] is not g])
            }
    g.watchers.clear()  # they would hold a cycle of columns until a full collection

    if g.failure is not None and not g.closed:
        s.counters[f"graphs failed: {g.failure.ending.name.lower()}"] += 1
        s.tell_client(g.client, g.failure)
        if g.submit.keep_seconds:
            s.detached[g.id] = Detached(g.user, s.now + g.submit.keep_seconds, g.failure)
            return
    s.forgotten.append(ForgetGraph(g.id))


def expire_detached(s: SchedulerState) -> None:
    for graph in [graph for graph, record in s.detached.items() if record.expires <= s.now]:
        g = s.graphs.get(graph)
        if g is None:
            del s.detached[graph]
            s.forgotten.append(ForgetGraph(graph))
        elif not g.closed:
            s.tell_client(g.client, GraphFailed(graph, Ending.UNKNOWN))
            _close(s, g)
