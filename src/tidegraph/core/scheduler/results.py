"""The ``Finished`` reports of one step about one graph, joined into one set of columns."""

from tidegraph.core.scheduler.state import Worker
from tidegraph.protocol.control import Finished


class Results:
    def __init__(self) -> None:
        self.reports: list[tuple[Worker, Finished]] = []
        self.workers: list[int] = []
        self.tasks: list[int] = []
        self.assignments: list[int] = []
        self.sizes: list[int] = []
        self.fingerprints: list[int] = []
        self.micros: list[int] = []

    def add(self, w: Worker, report: Finished) -> "Results":
        self.reports.append((w, report))
        self.workers += [w.id] * len(report.tasks)
        self.tasks += report.tasks
        self.assignments += report.assignments
        self.sizes += report.sizes
        self.fingerprints += report.fingerprints
        self.micros += report.micros
        return self
