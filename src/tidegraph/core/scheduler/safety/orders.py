"""Assigning a block of tasks to a worker, and what each ``Assign`` says about their inputs.

The messages are put in the outboxes blank, and completed together at the end of the step. In a
large cluster each has only a few tasks, and one numpy pass over all of them is far cheaper than a
loop for each. No column that they read changes in between.
"""

from itertools import compress
from typing import NamedTuple

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE, WAITING
from tidegraph.core.scheduler.safety import copies, exchanges, imports
from tidegraph.core.scheduler.safety.moves import TO_AHEAD, TO_ASSIGNED
from tidegraph.protocol.control import Assign
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER, SENIOR, SIDE_EFFECTS
from tidegraph.protocol.resources import covers


class Terms(NamedTuple):
    """How a worker is to treat a block. Each is as in ``Assign``."""

    hold: float
    slots: int
    extra: int
    prompt: bool
    unit: int
    gap: float


def may_be_followed(g: Graph, task: int) -> bool:
    """Whether its readers may be assigned before it has finished.

    A recomputed value may differ, and must be compared before two parties can see it. A side
    effect ends its block, so that it is reported before anything is built on it.
    """
    return not (g.flags[task] & SIDE_EFFECTS or (g.fingerprint[task] and g.is_shared(task)))


def has_units(g: Graph) -> bool:
    """Whether its values are worth keeping in their executors.

    Not if it expects runs to be killed and tried again, since each would undo its whole unit.
    """
    expects_kills = _is_retried(g) and (g.submit.timeout or g.attempts.timeouts)
    return g.profile.bulky and not (g.submit.separate or expects_kills)


def _is_retried(g: Graph) -> bool:
    return bool(g.submit.retries or g.attempts.retries)


def has_sources(s: Cluster, g: Graph, task: int) -> bool:
    """Whether each input that has been made can be had from somewhere, now."""
    state, holder, responsive = g.state, g.holder, s.responsive
    for x in g.inputs_of(task):
        if state[x] == DONE and not responsive[holder[x]] and not s.sources(g, x):
            return False
    if g.barriers and any(exchanges.is_outdated(s, g, x) for x in g.barriers_read_by(task)):
        return False
    return not g.lending.imports or all(
        imports.importable(source, x) and s.sources(source, x)
        for source, x in g.imported_inputs(task)
    )


def assign(s: Cluster, w: Worker, g: Graph, block: dict[int, int], terms: Terms) -> None:
    """Give a worker these tasks, in this order, each with an estimate of its duration.

    Every input must be made, with a source, or be on its way on the same worker.
    """
    assert w.id in s.accepting and not g.halted and max(block) < g.spooled
    bulk = len(block) >= s.settings.bulk and not g.repairs.pending
    ahead = (_mark_by_numpy if bulk else _mark_by_loop)(g, w.id, s.last_assignment + 1, block)
    if g.any_flags & SIDE_EFFECTS and any(g.fingerprint[x] for x in block):
        s.must_sync = True  # a write may be about to replace one that the log has as done
        s.must_hold_all = True
    s.introduce(w, g)
    message = Assign(g.id, s.last_assignment + 1, list(block), [], [], [], [], [], [])
    message.user = g.user.name
    if g.submit.needs:
        assert covers(w.resources, g.pin)
        message.needs = {x: g.submit.needs[g.needs[x]] for x in block if x in g.needs}
        message.pin, message.resources = g.pin, w.resources
    message.hold, message.slots, message.extra, message.prompt, message.unit, message.gap = terms
    message.retried = _is_retried(g)
    if terms.slots or g.user.allotted:
        _allot(w, g.user, terms.slots)
    s.last_assignment += len(block)
    if g.barriers:
        assert g.barriers.keys().isdisjoint(block)
        exchanges.brief(s, w, g, message)
    if g.submit.timeout or g.attempts.timeouts:
        message.timeouts = list(map(g.timeout, block))
    # The caches that this orders decide who may be served next. And a source may begin again
    # later in this step, with other libraries.
    if g.copies.spreading or g.lending.imports:
        _add_inputs(s, g, [(w, message)])
    if g.lending.imports:
        _add_units(g, [(w, message)])
    else:
        s.blank_orders.setdefault(g.id, []).append((w, message))
    s.outbox(w.id).append(message)
    if not (w.load.runs or w.id in s.pool.unreported):  # or has one that is left to finish
        w.progress_at = s.now
    s.charge(w, g, len(block), ahead, sum(block.values()))


def _allot(w: Worker, user: User, slots: int) -> None:
    user.slots -= user.slots_on(w)
    user.allotted.pop(w.id, None)
    w.capped.pop(user, None)
    if slots:
        user.allotted[w.id], w.capped[user] = slots, None
    user.slots += user.slots_on(w)


def _mark_by_loop(g: Graph, worker: int, first: int, block: dict[int, int]) -> int:
    """Write a block into the columns. Returns how many of its tasks are assigned ahead."""
    state, holder, assignment, charged = g.state, g.holder, g.assignment, g.charged
    ahead, unreviewed = 0, g.repairs.pending
    for name, (task, cost) in enumerate(block.items(), first):
        if (old := state[task]) == WAITING:
            assert not g.flags[task] & AT_MOST_ONCE
            state[task] = TO_AHEAD[old]
            if unreviewed:  # its count may be out of date, and no review will now correct it
                g.missing[task] = sum([state[x] != DONE for x in g.inputs_of(task)])
            if unreviewed and not g.missing[task]:
                state[task] = TO_ASSIGNED[state[task]]
            else:
                ahead += 1
        else:
            state[task] = TO_ASSIGNED[old]
        holder[task] = worker
        assignment[task] = name
        charged[task] = cost
    return ahead


def _mark_by_numpy(g: Graph, worker: int, first: int, block: dict[int, int]) -> int:
    """The same, for a graph with no reviews pending."""
    tasks = columns.ints(block)
    waiting = view(g.state).take(tasks) == WAITING
    ahead = tasks[waiting]
    assert not (view(g.flags).take(ahead) & AT_MOST_ONCE).any()
    g.state.move_all(ahead, TO_AHEAD)
    g.state.move_all(tasks[~waiting], TO_ASSIGNED)
    view(g.holder)[tasks] = worker
    view(g.assignment)[tasks] = np.arange(first, first + len(tasks))
    view(g.charged)[tasks] = columns.ints(block.values(), "i")
    return len(ahead)


def complete_all(s: Cluster) -> None:
    for graph, blanks in s.blank_orders.items():
        if without := [(w, message) for w, message in blanks if not message.flags]:
            _add_inputs(s, s.graphs[graph], without)
        _add_units(s.graphs[graph], blanks)
    s.blank_orders = {}


def _tasks_of(blanks: list[tuple[Worker, Assign]]) -> list[int]:
    tasks: list[int] = []
    for _, message in blanks:
        tasks += message.tasks
    return tasks


def _add_inputs(s: Cluster, g: Graph, blanks: list[tuple[Worker, Assign]]) -> None:
    tasks = _tasks_of(blanks)
    if len(tasks) >= s.settings.bulk // 4 or not g.wide.isdisjoint(tasks):
        chosen = columns.ints(tasks)
        index, numbers = columns.rows(g.input_start, g.inputs, chosen)
        edges, counts = index.tolist(), numbers.tolist()
        flags = view(g.flags).take(chosen).tolist()
        names, holders, sizes = (
            view(column).take(index).tolist() for column in (g.assignment, g.holder, g.size)
        )
        states = view(g.state).take(index).tobytes()
    else:
        edges, counts, flags = [], [], []
        for task in tasks:
            row = g.inputs[g.input_start[task] : g.input_start[task + 1]]
            counts.append(len(row))
            flags.append(g.flags[task])
            edges += row
        names, holders, sizes = (
            list(map(column.__getitem__, edges)) for column in (g.assignment, g.holder, g.size)
        )
        states = bytes(map(g.state.__getitem__, edges))
    if crowded := g.attempts.crowded:
        flags = [old | SENIOR * (task in crowded) for task, old in zip(tasks, flags, strict=True)]
    unmade = states.translate(_IS_UNMADE)
    assert not states.translate(None, _READABLE), "an input that nobody is making"

    next_task = next_edge = 0
    for w, message in blanks:
        rows = slice(next_task, next_task + len(message.tasks))
        message.flags, message.input_counts = flags[rows], counts[rows]
        own = slice(next_edge, next_edge + sum(message.input_counts))
        message.inputs, message.holders, message.sizes = names[own], holders[own], sizes[own]
        next_task, next_edge = rows.stop, own.stop
        assert {w.id}.issuperset(compress(message.holders, unmade[own])), "another is making it"
        if g.copies.caches or s.silent or g.repairs.pending:
            _choose_sources(s, w, g, message, edges[own])
        if g.lending.imports:
            _fill_in_imports(s, w, g, message)


def _add_units(g: Graph, blanks: list[tuple[Worker, Assign]]) -> None:
    if has_units(g):
        (readers, micros, due), rows = _for_units(g, _tasks_of(blanks)), slice(0)
        for _, message in blanks:
            rows = slice(rows.stop, rows.stop + len(message.tasks))
            message.readers, message.micros, message.due = readers[rows], micros[rows], due[rows]


def _for_units(g: Graph, tasks: list[int]) -> tuple[list[int], list[int], list[int]]:
    """The columns of ``Assign.readers``, ``Assign.micros`` and ``Assign.due``."""
    chosen, starts = columns.ints(tasks), view(g.reader_start)
    firsts, ends = starts.take(chosen), starts.take(chosen + 1)
    counts = ends - firsts
    # Whatever else wants a value kept, such as a pin, counts as one more need of it.
    is_plain = (view(g.needed).take(chosen) == counts) & (view(g.flags).take(chosen) == 0)
    if g.lending.released:  # as outputs they had fingerprints, and an inner value may have none
        is_plain &= ~np.fromiter(map(g.lending.released.__contains__, tasks), bool, len(tasks))
    groups = view(g.group).take(chosen).tolist()
    micros = list(map(g.profile.estimates.__getitem__, groups))
    if not g.readers:
        return counts.tolist(), micros, counts.tolist()
    # A value waits for its last reader, unless many others keep it in use until then.
    first, previous, last = view(g.readers).take([firsts, ends - 2, ends - 1], mode="clip")
    due = np.where((counts > 4) & (last - previous < (last - chosen) // 4), first, last)
    return (counts * is_plain).tolist(), micros, (due * (counts > 0)).tolist()


_READABLE = bytes((AHEAD, ASSIGNED, DONE))
_IS_UNMADE = bytes(state != DONE for state in range(256))


def _choose_sources(s: Cluster, w: Worker, g: Graph, message: Assign, inputs: list[int]) -> None:
    chosen = list(filter(g.copies.caches.__contains__, inputs))
    if s.silent or g.repairs.pending:
        pairs = zip(inputs, message.holders, strict=True)
        chosen += [x for x, holder in pairs if not s.responsive[holder]]
    if chosen:
        sources = {x: copies.source_for(s, g, x, w) for x in dict.fromkeys(chosen)}
        message.holders = list(map(sources.get, inputs, message.holders))


def _fill_in_imports(s: Cluster, w: Worker, g: Graph, message: Assign) -> None:
    position, lending = 0, g.lending
    for index, task in enumerate(message.tasks):
        edges = list(g.inputs_of(task))
        if task in lending.imports:
            message.input_counts[index] = 1
            for column in (message.inputs, message.holders, message.sizes):
                column.insert(position, NO_WORKER)
            edges = [task]
        for x in edges:
            if x in lending.links or x == task:
                source, output = lending.imports[x]
                assert source.state[output] == DONE, "an import that does not exist"
                source.lending.sealed.add(output)
                holders = s.sources(source, output)
                message.inputs[position] = source.assignment[output]
                message.holders[position] = w.id if w.id in holders else holders[0]
                message.sizes[position] = source.size[output]
            position += 1
