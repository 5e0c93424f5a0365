"""Reading a persisted graph's outputs from another graph."""

from tidegraph.core.scheduler.graph import (
    DONE,
    Graph,
)
from tidegraph.core.scheduler.state import SchedulerState
from tidegraph.protocol.names import OUTPUT


def imported_inputs(g: Graph, task: int) -> list[tuple[Graph, int]]:
    if task in g.imports:
        return [g.imports[task]]
    return [g.imports[x] for x in g.inputs_of(task) if x in g.links]


def importable(source: Graph, task: int) -> bool:
    return (
        source.running
        and source.state[task] == DONE
        and bool(source.flags[task] & OUTPUT)
        and not (source.fenced or source.doubted or source.failure)
    )


def wake_watchers(s: SchedulerState, source: Graph, outputs: list[int]) -> None:
    for output in outputs:
        for g, task in source.watchers.pop(output, ()):
            if g.id in s.graphs:
                s.schedule_review(g, task)
