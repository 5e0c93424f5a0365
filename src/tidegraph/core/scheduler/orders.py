"""Filling in what each ``Assign`` says about its tasks' inputs: their names, holders and sizes.

The messages are put in the outboxes blank, and completed together at the end of the step. In a
large cluster each has only a few tasks, and one numpy pass over all of them is far cheaper than a
loop for each. No column that they read changes in between.
"""

from tidegraph.core.scheduler import bulk, replicas
from tidegraph.core.scheduler.bulk import view
from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.control import Assign
from tidegraph.protocol.names import NO_WORKER


def complete_all(s: SchedulerState) -> None:
    for graph, blanks in s.blank_orders.items():
        complete(s, s.graphs[graph], blanks)
    s.blank_orders = {}


def complete(s: SchedulerState, g: Graph, blanks: list[tuple[Worker, Assign]]) -> None:
    tasks = [task for _, message in blanks for task in message.tasks]
    if len(tasks) >= s.settings.bulk // 4 or not g.wide.isdisjoint(tasks):
        chosen = bulk.ints(tasks)
        index, numbers = bulk.rows(g.input_start, g.inputs, chosen)
        edges, counts = index.tolist(), numbers.tolist()
        flags = view(g.flags).take(chosen).tolist()
        names, holders, sizes = (
            view(column).take(index).tolist() for column in (g.assignment, g.holder, g.size)
        )
    else:
        edges, counts, flags, names, holders, sizes = [], [], [], [], [], []
        for task in tasks:
            row = g.inputs[g.input_start[task] : g.input_start[task + 1]]
            counts.append(len(row))
            flags.append(g.flags[task])
            edges += row
        for x in edges:
            names.append(g.assignment[x])
            holders.append(g.holder[x])
            sizes.append(g.size[x])

    next_task = next_edge = 0
    for w, message in blanks:
        rows = slice(next_task, next_task + len(message.tasks))
        message.flags, message.input_counts = flags[rows], counts[rows]
        own = slice(next_edge, next_edge + sum(message.input_counts))
        message.inputs, message.holders, message.sizes = names[own], holders[own], sizes[own]
        next_task, next_edge = rows.stop, own.stop
        if g.copies and (copied := list(filter(g.copies.__contains__, edges[own]))):
            sources = {x: replicas.source_for(s, g, x, w) for x in dict.fromkeys(copied)}
            message.holders = list(map(sources.get, edges[own], message.holders))
        if g.imports:
            _fill_in_imports(s, w, g, message)


def _fill_in_imports(s: SchedulerState, w: Worker, g: Graph, message: Assign) -> None:
    position = 0
    for index, task in enumerate(message.tasks):
        edges = list(g.inputs_of(task))
        if task in g.imports:
            message.input_counts[index] = 1
            for column in (message.inputs, message.holders, message.sizes):
                column.insert(position, NO_WORKER)
            edges = [task]
        for x in edges:
            if x in g.links or x == task:
                source, output = g.imports[x]
                source.sealed.add(output)
                holders = replicas.sources(s, source, output)
                message.inputs[position] = source.assignment[output]
                message.holders[position] = w.id if w.id in holders else holders[0]
                message.sizes[position] = source.size[output]
            position += 1
