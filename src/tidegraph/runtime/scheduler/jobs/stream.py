"""Which operation some of a job's workers were running when, in bounded memory."""

import random
from collections.abc import Mapping
from typing import Final

from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.protocol.reports import Span, WorkerStream

_LIVING: Final = 16
_WORKERS: Final = 24  # with those that have gone
_SPANS: Final = 3000


class TaskStream:
    def __init__(self) -> None:
        self.rows: dict[int, WorkerStream] = {}

    def follows(self, worker: int, living: Mapping[int, Worker]) -> bool:
        """The first workers to report are followed, and others as those go."""
        rows = self.rows
        if worker not in rows and worker in living and len(rows.keys() & living.keys()) < _LIVING:
            if len(rows) == _WORKERS:
                del rows[next(each for each in rows if each not in living)]
            rows[worker] = WorkerStream(worker, living[worker].slots, [])
        return worker in rows

    def add(self, worker: int, spans: list[Span]) -> None:
        row, most = self.rows[worker], _SPANS // len(self.rows)
        row.spans += spans
        if len(row.spans) > most:
            row.spans = _coarser(row.spans, most // 3)


def _coarser(spans: list[Span], most: int) -> list[Span]:
    """Join neighbours, and give each lot the operation of one of them, drawn by its length."""
    spans = sorted(spans)
    stratum = sum([span.seconds for span in spans]) / most
    joined: list[Span] = []
    start = seconds = 0.0
    operation = 0
    for span in spans:
        if seconds and (seconds >= stratum or span.seconds >= 2 * stratum):
            joined.append(Span(round(start, 5), round(seconds, 6), operation))
            seconds = 0.0
        start = start if seconds else span.start
        seconds += span.seconds
        if random.random() * seconds <= span.seconds:
            operation = span.operation
    return [*joined, Span(start, seconds, operation)]


def stretched(span: Span, seconds: float) -> Span:
    """The same run about the same middle, standing for this much time."""
    start = span.start + (span.seconds - seconds) / 2
    return Span(round(start, 5), round(seconds, 6), span.operation)
