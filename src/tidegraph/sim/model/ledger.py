"""What one end of a control stream knows from the messages alone.

This is how the simulator judges a message stale without asking the gate that it is testing.
"""

from typing import Any

from tidegraph.protocol import control


class Ledger:
    def __init__(self) -> None:
        self.graphs: set[int] = set()
        self.runs: dict[int, int] = {}  # unfinished assignments, with their graphs
        self.values: dict[int, int] = {}  # made or ordered, and not released
        self.tickets: set[int] = set()  # not yet answered
        self.packs: dict[int, int] = {}  # likewise, with their graphs
        self.last_assignment = 0

    def note_order(self, order: control.SchedulerMessage) -> None:
        if type(order) is control.Assign:
            self.graphs.add(order.graph)
            end = order.first + len(order.tasks)
            self.runs.update(dict.fromkeys(range(order.first, end), order.graph))
            self.last_assignment = end - 1
        elif type(order) is control.Release:
            for name in order.assignments:
                self.values.pop(name, None)
        elif type(order) is control.Replicate:
            self.graphs.add(order.graph)
            self.values.update(dict.fromkeys(order.assignments, order.graph))
        elif type(order) is control.Cancel:
            self.tickets.add(order.ticket)
            for name in order.assignments:
                self.runs.pop(name, None)
                self.values.pop(name, None)
        elif type(order) is control.Save:
            self.packs[order.pack] = order.graph
        elif type(order) is control.Retract:
            self.tickets.add(order.ticket)
        elif type(order) is control.DropGraph:
            self.graphs.discard(order.graph)
            self.packs = {pack: g for pack, g in self.packs.items() if g != order.graph}
            self.runs = {name: g for name, g in self.runs.items() if g != order.graph}
            self.values = {name: g for name, g in self.values.items() if g != order.graph}

    def note_report(self, report: control.WorkerMessage) -> None:
        """A ``Dropped`` needs no entry, since a ``Release`` answers it."""
        runs = self.runs
        if type(report) is control.Finished:
            for task, name in zip(report.tasks, report.assignments, strict=False):
                if (graph := runs.pop(name, 0)) and task not in report.passed_on:
                    self.values[name] = graph
        elif type(report) is control.Returned or type(report) is control.Failed:
            for name in report.assignments:
                runs.pop(name, None)
        elif type(report) is control.Unreachable:
            for returned in report.returned:
                self.note_report(returned)
        elif type(report) is control.Stopped and report.but:
            return
        elif type(report) is control.Retracted or type(report) is control.Stopped:
            self.tickets.discard(report.ticket)
        elif type(report) is control.Saved:
            self.packs.pop(report.pack, None)
        elif type(report) is control.Inventory:
            self.tickets, self.packs = set(), {}

    def is_stale(self, message: Any) -> bool:
        kind = type(message)
        if kind in _ABOUT_RUNS:
            return self.runs.keys().isdisjoint(message.assignments)
        if kind in _ABOUT_VALUES:
            return self.values.keys().isdisjoint(message.assignments)
        if kind is control.Assign:
            return bool(message.first <= self.last_assignment)
        if kind is control.Unreachable:
            return all(map(self.is_stale, message.returned))
        if kind is control.Retracted or kind is control.Stopped:
            return message.ticket not in self.tickets
        if kind is control.Cancel and message.manner != control.Manner.STOP:
            return not any(name in self.runs or name in self.values for name in message.assignments)
        if kind is control.Saved:
            return bool(self.packs.get(message.pack) != message.graph)
        if kind is control.Grant or kind is control.Preempt:
            return message.assignment not in self.runs
        return kind in (control.DropGraph, control.Halt) and message.graph not in self.graphs


_ABOUT_RUNS = frozenset({control.Finished, control.Failed, control.Returned, control.MayStart})
_ABOUT_VALUES = frozenset({control.Copied, control.Dropped, control.Release})
