"""The ``Finished`` reports about one graph, joined into one set of columns."""

from dataclasses import dataclass, field
from functools import cached_property

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.protocol.control import Finished


@dataclass(eq=False)
class Batch:
    """Those that have yet to be recorded."""

    reports: list[tuple[Worker, Finished]] = field(default_factory=list)
    tasks: int = 0

    def has(self, w: Worker | None) -> bool:
        return any(sender is w for sender, _ in self.reports)


class Results:
    def __init__(self, reports: list[tuple[Worker, Finished]]) -> None:
        self.tasks: list[int] = []
        self.assignments: list[int] = []
        self.sizes: list[int] = []
        self.fingerprints: list[int] = []
        self.micros: list[int] = []
        self.passed_on: list[int] = []  # some of the tasks
        self.spans: list[tuple[Worker, int, int]] = []  # consecutive rows from one worker
        self.workers: list[int] = []
        self._inputs: tuple[columns.Ints, columns.Ints] | None = None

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
            self.passed_on += report.passed_on
        self._end_span(sender)

    @cached_property
    def index(self) -> columns.Ints:
        """The tasks, for numpy. Only once they are known to be in range."""
        return columns.ints(self.tasks)

    def inputs(self, g: Graph) -> tuple[columns.Ints, columns.Ints]:
        """See ``columns.rows``."""
        self._inputs = self._inputs or columns.rows(g.input_start, g.inputs, self.index)
        return self._inputs

    def _end_span(self, w: Worker) -> None:
        start, end = len(self.workers), len(self.tasks)
        self.spans.append((w, start, end))
        self.workers += [w.id] * (end - start)
