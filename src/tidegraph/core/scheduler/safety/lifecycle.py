"""A graph from submission to removal: admission, starting, announcing outputs, and ending."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from tidegraph.core.scheduler.model.cluster import Cluster, Detached
from tidegraph.core.scheduler.model.columns import ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, Client, User
from tidegraph.core.scheduler.model.tasks import DONE, RESTORING
from tidegraph.core.scheduler.safety import (
    calls,
    exchanges,
    imports,
    ingest,
    keeping,
    pruning,
    publishing,
    reinstating,
    repair,
    rollback,
    shelving,
    stopping,
    suspending,
    trials,
)
from tidegraph.core.scheduler.safety.ingest import MalformedError, require
from tidegraph.core.scheduler.tuning import PATIENT_TICKS
from tidegraph.protocol.control import DropGraph
from tidegraph.protocol.jobs import (
    Admitted,
    Attach,
    CallFailed,
    Close,
    Ending,
    GraphFailed,
    Locate,
    Outputs,
    Retire,
    Start,
    Structure,
    Submit,
)
from tidegraph.protocol.names import (
    CHUNK_ITEMS,
    LONGEST_TIMEOUT,
    MOST_INPUTS,
    NO_WORKER,
    OUTPUT,
    SMALL_GRAPH,
    split_graph_id,
)
from tidegraph.protocol.scheduler_io import (
    ClientJoined,
    DeleteFiles,
    Expel,
    ForgetGraph,
    KillRequested,
    RecipesSpooled,
    UserChanged,
)

_MAX_ITEMS: Final = (1 << 31) - 2
_MAX_GROUPS: Final = 1 << 16
_LONGEST_EXCUSE: Final = 600.0  # as long as a client waits for a scheduler


def on_client_joined(s: Cluster, joined: ClientJoined) -> None:
    user = s.users.setdefault(joined.user, User(joined.user))
    user.weight, user.slot_cap, user.memory_cap = joined.weight, joined.slots, joined.memory
    user.analyst = joined.analyst
    s.clients[joined.client] = Client(joined.client, user, joined.environment)
    s.must_sync = True


def on_user_changed(s: Cluster, change: UserChanged) -> None:
    if (user := s.users.get(change.user)) is not None:
        user.weight, user.slot_cap, user.memory_cap = change.weight, change.slots, change.memory
        s.unblocked.update((g.id, g) for g in s.awake.values() if g.user is user and g.running)


def remove_client(s: Cluster, client: Client) -> None:
    del s.clients[client.id]
    s.to_clients.pop(client.id, None)
    s.afterwards += map(ForgetGraph, client.failures)
    stopping.on_client_left(s, client)
    for g in s.graphs.values():
        if g.client == client.id:
            g.client = 0
            if g.unattended:  # it may still have to make what another graph imports
                g.unattended = False
                s.unblocked[g.id] = g
            if not (g.submit.keep_seconds and g.admitted and g.fully_arrived):
                s.must_sync = True  # or a restart would keep it for a client that has ended
                close(s, g)


def expel(s: Cluster, client: Client, reason: str) -> None:
    s.counters["clients expelled"] += 1
    s.instructions.append(Expel(client.id, reason))
    remove_client(s, client)


def on_submit(s: Cluster, client: Client, submit: Submit) -> None:
    fresh = split_graph_id(submit.graph)[0] == client.id and submit.graph > client.last_graph
    require(fresh, "a graph id that is not this client's next")
    require(0 < submit.tasks <= _MAX_ITEMS and 0 <= submit.edges <= _MAX_ITEMS, "an absurd size")
    require(0 < submit.groups <= _MAX_GROUPS, "an absurd number of groups")
    require(0 <= submit.keep_seconds < float("inf"), "an absurd time to keep results")
    require(0 <= submit.retry_seconds < float("inf"), "an absurd time to keep a failed graph")
    require(submit.persist or not submit.separate, "separate calls that are not persisted")
    timeouts = [submit.timeout, *(seconds for _, seconds in submit.task_timeouts)]
    require(all(0 <= seconds <= LONGEST_TIMEOUT for seconds in timeouts), "an absurd timeout")
    client.last_graph = submit.graph
    g = s.graphs[submit.graph] = Graph(submit, client.user, client.id, s.state_column())
    g.submitted_at = g.started_at = s.now
    g.number, s.awake[g.id] = s.counters["graphs submitted"], g
    g.installed = client.environment
    g.copies.doubled = submit.persist and bool(s.settings.checkpoint_seconds)
    s.counters["graphs submitted"] += 1
    if submit.publication:
        publishing.claim(s, g, submit.publication)
    for listed in submit.imports:
        require(len(listed.tasks) == len(listed.source_tasks) > 0, "ragged imports")
        require(min(listed.tasks) >= 0 and max(listed.tasks) < submit.tasks, "a stray import")
        source = s.graphs.get(listed.source)
        is_open = source is not None and publishing.may_import(g, source, listed.source_tasks)
        if source is None or not is_open or not source.submit.persist or source is g:
            s.fail(g, Ending.SOURCE_LOST, listed.tasks[0])
            return
        known = min(listed.source_tasks) >= 0 and max(listed.source_tasks) < source.submit.tasks
        require(known, "an import of a task that does not exist")
        require(g.lending.imports.keys().isdisjoint(listed.tasks), "a task that imports twice")
        g.lending.sources[source.id] = source
        source.lending.importers[g.id] = g
        pairs = zip(listed.tasks, listed.source_tasks, strict=True)
        g.lending.imports.update((task, (source, output)) for task, output in pairs)
        imports.claim(g, listed.tasks)
        if source.closed and source.failure is None:  # or what these are made from could go
            for output in listed.source_tasks:
                repair.reclaim_output(s, source, output)
    if _is_small(g):
        _admit(s, g)
        if any(other.has_work and not _is_small(other) for other in s.working.values()):
            s.small_graph_at = s.now
    else:
        s.admitting[g.id] = g
        s.admission_due = True


def _is_small(g: Graph) -> bool:
    return g.submit.tasks + g.submit.edges <= SMALL_GRAPH


def _admit(s: Cluster, g: Graph) -> None:
    g.admitted, g.heard_at = True, s.now
    s.must_sync |= not _is_small(g)  # only then does its client wait for this
    s.footprint += g.footprint
    s.tell_client(g.client, Admitted(g.id))


def admit_waiting(s: Cluster) -> None:
    """Let large graphs in while memory lasts, the least served user's first."""
    while s.admitting:
        # A source always goes before its importers, being older and the same user's, or done.
        g = min(s.admitting.values(), key=lambda g: g.user.share.clock)
        if g.footprint <= s.settings.memory_budget < s.footprint + g.footprint:
            suspending.make_way_for(s, g)
        if s.footprint + g.footprint > s.settings.memory_budget and _room_will_come(s):
            return
        del s.admitting[g.id]
        if g.footprint > s.settings.memory_budget:
            s.fail(g, Ending.NO_SPACE, amount=g.footprint)
        else:
            _admit(s, g)


def _room_will_come(s: Cluster) -> bool:
    # Importers are left out, since they may be waiting for a graph that is still in the queue.
    return any(
        g.admitted
        and (g.tally.outputs_left or not g.running)
        and _will_advance(s, g)
        and all(
            source.running and not source.tally.outputs_left
            for source in g.lending.sources.values()
        )
        for g in s.graphs.values()
    )


def _will_advance(s: Cluster, g: Graph) -> bool:
    """Not if it waits for its client, or for a resource, worker or storage that may never come."""
    if g.setback.is_suspended:
        return g.failure is not None or g.is_failing  # once its runs end, it can make way
    if any(load.runs for load in g.loads.values()):
        return True
    if not g.fully_arrived:
        return s.now < g.heard_at + s.settings.lease
    is_kept = g.reported or g.submit.separate or s.settings.storage_away
    if is_kept and (g.copies.saved or g.copies.missing):
        unread = (view(g.state) == RESTORING) & (view(g.copies.backups[0]) == NO_WORKER)
        if s.workers and (RESTORING in g.state if s.settings.storage_away else unread.any()):
            return False
    needs = [g.submit.needs[index] for index in g.queues.needy] or [g.pin]
    offers = [w.resources for w in s.workers.values()]
    met = (any(all(x.get(k, 0) >= n for k, n in need.items()) for x in offers) for need in needs)
    return not g.collecting and (not needs or not offers or any(met))


def on_structure(s: Cluster, g: Graph, chunk: Structure) -> None:
    g.heard_at = s.now
    require(g.admitted and not g.running and g.id not in s.building, "structure out of turn")
    if ingest.append_structure(g, chunk):
        s.building[g.id] = g


def build_some(s: Cluster) -> None:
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
            close(s, g)
            if g.client:
                expel(s, s.clients[g.client], str(error))
            continue
        budget -= spent


def _start(s: Cluster, g: Graph) -> None:
    del s.building[g.id]
    exchanges.link(g)
    task, inputs = ingest.widest(g)
    if inputs > MOST_INPUTS:
        s.fail(g, Ending.TOO_WIDE, task, amount=inputs)
        return
    if g.lending.imports:
        ingest.link_imports(g)
        s.repairing[g.id] = g
    if g.submit.needs or g.submit.needy:
        ingest.link_needs(g)
        s.repairing[g.id] = g
    if g.submit.separate:
        calls.check_shape(g)
    if g.submit.separate or g.submit.in_order:  # no one call could be taken from a stretch
        ingest.queue_roots(g)
        s.repairing[g.id] = g
    g.running = s.must_sync = True
    s.await_sync(g)
    g.tally.outputs_left = len(g.outputs)
    s.unblocked[g.id] = s.working[g.id] = g
    if g.submit.persist:
        s.stirred[g.id] = g
    imports.wake_watchers(s, g, list(g.lending.watchers))
    if g.closed:
        pruning.begin(s, g)


def on_start(s: Cluster, g: Graph, _: Start) -> None:
    if g.tentative:
        g.tentative, g.started_at = False, s.now
    if g.running:
        s.unblocked[g.id] = g


def on_recipes_spooled(s: Cluster, g: Graph, spooled: RecipesSpooled) -> None:
    g.heard_at = s.now
    g.harmless &= spooled.harmless
    g.spooled = max(g.spooled, min(spooled.count, g.submit.tasks))
    if g.running:
        s.unblocked[g.id] = g


def on_locate(s: Cluster, g: Graph, locate: Locate) -> None:
    g.request = max(g.request, locate.request)
    _announce_again(s, g)


def _announce_again(s: Cluster, g: Graph) -> None:
    if g.submit.separate:
        calls.report_again(s, g)
    for failure in filter(None, g.lending.dropped.values()):
        if not (g.submit.separate and g.repairs.was_replaced(failure.task)):
            s.tell_client(g.client, CallFailed(g.id, failure))
    if last := g.setback.report or g.setback.given_up:
        s.tell_client(g.client, last)
    s.detached.pop(g.id, None)  # it is being collected, so its time starts again when announced
    g.announce = True
    s.changed[g.id] = g
    if g.collecting:
        g.collecting = False
        s.unblocked[g.id] = g


def on_close(s: Cluster, g: Graph, request: Close) -> None:
    if not (request.unless_done and g.reported):
        close(s, g)


def close(s: Cluster, g: Graph) -> None:
    if g.setback.failures and g.lending.importers and g.fully_arrived:
        g.setback.is_suspended = True
    elif g.setback.failures or (g.lending.importers and not g.fully_arrived):
        s.fail(g, Ending.CANCELLED)
    elif not g.closed and g.failure is None:
        pruning.begin(s, g)
    g.closed = True
    imports.retire(s, g)


def on_retire(s: Cluster, g: Graph, _: Retire) -> None:
    require(g.submit.persist, "retiring a graph that is not persisted")
    imports.retire(s, g)


def on_attach(s: Cluster, client: Client, attach: Attach) -> None:
    g, record = s.graphs.get(attach.graph), s.detached.get(attach.graph)
    is_whole = g and (g.fully_arrived or g.failure)  # what comes after a failure is not counted
    if g and g.submit.keep_seconds and g.user is client.user and not g.closed and is_whole:
        if g.client != client.id:
            s.tell_client(g.client, GraphFailed(g.id, Ending.UNKNOWN))
        g.client, g.request = client.id, 0
        _announce_again(s, g)
    elif record and record.failure and record.user is client.user:
        s.tell_client(client.id, record.failure)
    else:
        s.tell_client(client.id, GraphFailed(attach.graph, Ending.UNKNOWN))


def settle(s: Cluster) -> None:
    """End the graphs that have failed or been closed, and announce those that are complete."""
    postponed = {}
    while s.changed:
        g = s.changed.pop(next(iter(s.changed)))
        if g.id not in s.graphs:
            continue
        s.rouse(g)
        s.settled.append(g.id)
        if g.trial.unread and g.failure is None:
            trials.settle(s, g)
        if g.copies.missing and g.failure is None and not s.is_on_hold:
            reinstating.tend(s, g)
        if g.repairs.replaced and g.failure is None:
            stopping.stop_overtaken(s, g)
        if g.lending.changed and not (g.tally.outputs_left or g.repairs.pending):
            rollback.on_remade(s, g)
        if g.failure is not None or (g.lending.retired and not g.lending.importers):
            if not stopping.let_finish(s, g):
                _remove(s, g)
        elif s.is_on_hold:
            postponed[g.id] = g
        elif s.returning and (g.unaccounted or g.submit.persist or g.submit.keep_seconds):
            continue  # until ``restart.go_on``, when all who could take a copy are here
        elif g.setback.failures:
            suspending.settle(s, g)
        elif g.running and not g.tally.outputs_left and not g.repairs.undoing and g.announce:
            _announce(s, g)
    s.changed = postponed


def _announce(s: Cluster, g: Graph) -> None:
    if g.id in s.repairing:
        return  # a holder may be dead; the end of the repair brings us back here
    if g.copies.awaited:
        return  # the last of their copies brings us back
    if g.submit.keep_seconds and not _is_safe(s, g):
        return  # each copy brings us back, as do the shelf and each tick
    if (
        g.submit.persist
        and g.tally.held_bytes
        and keeping.is_stuck_over_cap(s, g)
        and keeping.may_be_ended(g)
    ):
        keeping.end_for_room(s, g, Ending.OVER_CAP, g.user.memory_cap)  # it could not be, later
        return
    new = None if g.reported else g.submit.publication
    if new and not publishing.take_name(s, g, new, close):
        return
    g.announce, g.reported = False, True
    s.must_sync = True
    s.admission_due = True
    if g.submit.keep_seconds and g.id not in s.detached:
        _detach(s, g, s.now + g.submit.keep_seconds)
    s.stirred[g.id] = g
    if g.submit.persist or g.submit.keep_seconds:
        imports.end_holds(s, g)
    if g.lending.retired or g.submit.separate:
        return
    if g.submit.persist or g.submit.keep_seconds:
        # Its user may now change the files that it read, and a recomputation would read them again.
        g.lending.sealed.update(g.outputs)
    g.collecting = bool(g.client) and not g.submit.persist
    outputs = view(g.outputs)
    outputs = outputs[view(g.flags).take(outputs) & OUTPUT != 0]  # not the dropped ones
    for offset in range(0, len(outputs) or 1, CHUNK_ITEMS):
        tasks = outputs[offset : offset + CHUNK_ITEMS]
        assert (view(g.state).take(tasks) == DONE).all(), "an output that does not exist"
        assignments, sizes = (view(column).take(tasks) for column in (g.assignment, g.size))
        holders = shelving.holders(s, g, tasks)
        named = np.unique(holders).tolist() if holders.any() else []
        peers = [s.workers[worker].peer for worker in named if worker > 0]
        columns = assignments.tobytes(), holders.tobytes(), sizes.tobytes()
        chunk = Outputs(g.id, offset, len(outputs), *columns, peers, g.request, g.shelf.problem)
        s.tell_client(g.client, chunk)


def _detach(s: Cluster, g: Graph, expires: float) -> None:
    s.detached[g.id] = Detached(g.user, expires, g.failure)
    s.first_expiry = min(expires, s.first_expiry)


def _is_safe(s: Cluster, g: Graph) -> bool:
    """Whether a detached job's results are as safe as they can be made."""
    if g.reported and g.shelf.saved:
        return True
    shelving.begin(s, g)
    if _is_at_risk(s, g):
        s.counters["announcements that waited for a backup"] += 1
        return False
    return g.reported or bool(g.shelf.problem) or not shelving.is_wanted(s, g)


def _is_at_risk(s: Cluster, g: Graph) -> bool:
    """Whether one death could take a pinned value, and some worker is there to take a copy."""
    # One whose disk is full gives up its copies to make room, and so is accepting again for ever.
    hopeless = [task for task, count in g.copies.refusals.items() if count >= PATIENT_TICKS]
    tasks, responsive = ints(g.copies.pinned.difference(hopeless)), view(s.responsive)
    holders = view(g.holder).take(tasks)
    lone = (view(g.state).take(tasks) == DONE) & (holders != NO_WORKER)
    for column in g.copies.backups:
        backups = view(column).take(tasks)  # negative until they are confirmed
        lone &= (backups <= NO_WORKER) | (responsive.take(abs(backups)) == 0)
    return bool((lone & keeping.have_takers(s, holders, view(g.size).take(tasks))).any())


def _remove(s: Cluster, g: Graph) -> None:
    for table in (s.graphs, s.awake, s.admitting, s.building, s.repairing, s.stirred, s.unblocked):
        table.pop(g.id, None)
    for table in (s.runnable, s.cutting, s.working):  # policy's
        table.pop(g.id, None)
    s.pool.leave_line(g.id)
    s.detached.pop(g.id, None)
    if g.admitted:
        s.footprint -= g.footprint
    s.sheltered_bytes -= sum(g.copies.sheltered.values())
    s.admission_due = True
    for worker, load in g.loads.items():
        w = s.workers[worker]
        s.outbox(worker).append(DropGraph(g.id))
        stopping.end_stop(s, g, w)
        if load.runs:
            s.charge(w, g, -load.runs, -load.ahead, -load.micros)
    for importer in g.lending.importers.values():
        imports.on_source_removed(s, importer, g)
    for source in g.lending.sources.values():
        del source.lending.importers[g.id]
        s.changed[source.id] = source
        if source.lending.watchers:
            source.lending.watchers = {
                output: others
                for output, watchers in source.lending.watchers.items()
                if (others := [watcher for watcher in watchers if watcher[0] is not g])
            }
    imports.unclaim(s, g, sorted(g.lending.claiming))
    if g.submit.publication:
        publishing.on_removed(s, g, g.submit.publication)
    imports.end_holds(s, g)
    for source in g.lending.sources.values():
        imports.release_unrepeatable(s, source)
    g.lending.watchers.clear()  # they would hold a cycle of columns until a full collection

    if g.failure is not None and not g.closed:
        told = g.setback.report is not None
        s.counters[f"graphs failed: {g.failure.ending.name.lower()}"] += 1
        s.tell_client(g.client, g.failure)
        s.must_sync = True
        if g.submit.keep_seconds:
            expires = min(s.now + g.submit.keep_seconds, g.setback.expires if told else NEVER)
            _detach(s, g, expires)
            s.afterwards.append(DeleteFiles(g.id))
            return
        if s.settings.durable and g.client:
            s.clients[g.client].failures[g.id] = g.failure
            return
    s.afterwards.append(ForgetGraph(g.id))


def on_close_of_failed(s: Cluster, client: Client, graph: int) -> bool:
    """A failure is kept until the graph is closed, for a collector or in case of a crash."""
    if g := s.graphs.get(graph):
        is_kept = s.settings.durable or g.submit.keep_seconds or g.has_effects
        if g.client != client.id or not is_kept:
            return False
        g.closed, s.changed[g.id] = True, g
        return True
    if (record := s.detached.get(graph)) and record.user is client.user:
        del s.detached[graph]
    elif not client.failures.pop(graph, None):
        return False
    s.afterwards.append(ForgetGraph(graph))
    return True


def on_revoked(s: Cluster, graph: int) -> None:
    """Kill it, and let the record of a detached one expire at the next tick."""
    if (g := s.graphs.get(graph)) is not None:
        g.submit = replace(g.submit, keep_seconds=min(g.submit.keep_seconds, s.tick_seconds))
        stopping.cancel(s, g)
        stopping.on_kill_requested(s, g, KillRequested(graph))
    elif (record := s.detached.get(graph)) is not None:
        s.expire(record, s.now)


def excuse_stall(s: Cluster, seconds: float) -> None:
    """Nobody could collect a result meanwhile, so a short stall puts off its expiry."""
    for record in s.detached.values():
        record.expires += min(seconds, _LONGEST_EXCUSE) * (record.expires > s.now - seconds)


def tend_detached(s: Cluster) -> None:
    """Once a tick."""
    unannounced = [g for g in s.awake.values() if g.announce and not g.tally.outputs_left]
    s.changed.update((g.id, g) for g in unannounced if g.submit.keep_seconds)
    for done in [g for g in s.awake.values() if g.reported and g.failure is None]:
        shelving.begin(s, done)
    if s.now < s.first_expiry:
        return
    s.first_expiry = min([record.expires for record in s.detached.values()], default=NEVER)
    for graph in [graph for graph, record in s.detached.items() if record.expires <= s.now]:
        g = s.graphs.get(graph)
        if g is None:
            del s.detached[graph]
            s.afterwards.append(ForgetGraph(graph))
        elif not g.closed:
            s.tell_client(g.client, GraphFailed(graph, Ending.UNKNOWN))
            close(s, g)
