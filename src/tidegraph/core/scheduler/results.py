"""The ``Finished`` reports of one step about one graph, joined into one set of columns."""

from tidegraph.core.scheduler.state import Worker
from tidegraph.protocol.control import Finished


class Results:
    def __init__(self, reports: list[tuple[Worker, Finished]]) -> None:
        self.tasks: list[int] = []
        self.assignments: list[int] = []
        self.sizes: list[int] = []
        self.fingerprints: list[int] = []
        self.micros: list[int] = []
        self.spans: list[tuple[Worker, int, int]] = []  # consecutive rows from one worker
        self.workers: list[int] = []

        tasks, assignments, sizes = self.tasks, self.assignments, self.sizes
        fingerprints, micros = self.fingerprints, self.micros
        sender = reports[0][0]
        for w, report in reports:
            if w is not sender:
                self._end_span(sender)
                sender = w
            tasks += report.tasks
            assignments += report.assignments
            sizes += report.sizes
            fingerprints += report.fingerprints
            micros += report.micros
        self._end_span(sender)

    def _end_span(self, w: Worker) -> None:
        start, end = len(self.workers), len(self.tasks)
        self.spans.append((w, start, end))
        self.workers += [w.id] * (end - start)
