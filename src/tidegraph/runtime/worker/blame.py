"""Which runs to blame when a worker breaks, so that one which always does so is named.

It takes evidence: the worker broke as it started that run, or took in what it had made. A run that
merely was there is never blamed, nor is any when a worker is killed or lost.
"""

import os
from collections.abc import Iterable, Mapping

from tidegraph.protocol.control import Failed, Failure
from tidegraph.protocol.worker_io import Execute, Executed, Upload


def for_breaking(at_fault: Iterable[object], batches: Mapping[int, Execute]) -> list[Failed]:
    """Given the stimuli or the instruction that it broke over, and the batches that were out."""
    suspects: set[int] = set()
    known = list(batches.values())
    for event in at_fault:
        if isinstance(event, Execute):
            known = [event]
        if isinstance(event, Execute | Executed | Upload):
            suspects.update(event.assignments)
        if isinstance(event, Executed):
            suspects.add(event.raised)
    return [
        Failed(batch.graph, [task], [name], Failure.CRASHED, os.EX_SOFTWARE)
        for batch in known
        for task, name in zip(batch.tasks, batch.assignments, strict=True)
        if name in suspects
    ]
