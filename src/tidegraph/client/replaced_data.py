"""Data that is persisted with ``wait=False`` does not start beside the data that it replaces.

``x = persist(...)`` drops the old ``x`` only once the new graph has been submitted, so that one is
held back for a moment. From then on the scheduler holds it behind the old one's cancelled runs.
A collection with the same keys as an unfinished one has the same tasks, and waits for all of them.

Only unknown code counts, since Dask's writers take turns. All but ``Work.of`` runs on the loop.
"""

import asyncio
import logging
import time
from typing import Final, NamedTuple, Protocol, Self

from tidegraph.client.compile.compiler import CompiledGraph
from tidegraph.client.session import Session
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import AskProgress

logger = logging.getLogger(__name__)

_REBINDING_SECONDS: Final = 0.25
_POLL_SECONDS: Final = 0.05
_QUIET_SECONDS: Final = 3.0
_AT_WORK: Final = ("arriving", "running", "rolling back", "failing", "stopping")


class Work(NamedTuple):
    """What a graph does, as far as its client can tell."""

    has_effects: bool = True  # or may have, through unknown code
    sources: frozenset[int] = frozenset()
    persists: tuple[str, ...] = ()  # its first and last keys, if it is a persisted collection

    @classmethod
    def of(cls, graph: CompiledGraph, is_persisted: bool) -> Self:
        """Before its recipes are written."""
        ends = graph.outputs[:1] + graph.outputs[-1:] if is_persisted else []
        keys = tuple(repr(graph.key(task)) for task in ends)
        return cls(True, frozenset(x.source for x in graph.imports), keys)


class Graph(Protocol):
    session: Session
    graph: int
    work: Work

    @property
    def id(self) -> str: ...


def of(new: Graph) -> list[Graph]:
    """The other unfinished persisted graphs, but for those that it reads."""
    unfinished = new.session.persisting.values() if new.work.persists else ()
    read = _read_by(new.session, {new.graph}) if unfinished else set()
    return [x for x in unfinished if x.graph not in read]


async def outlast(new: Graph, earlier: list[Graph]) -> None:
    session, speak_at = new.session, time.monotonic() + _QUIET_SECONDS
    await asyncio.sleep(_REBINDING_SECONDS)
    for old in [x for x in earlier if x.work.persists == new.work.persists]:
        while new.graph in session.graphs:
            view = (await session.ask(AskProgress, old.graph)).result
            if not isinstance(view, GraphView) or view.state not in _AT_WORK or view.unmet_needs:
                break
            if time.monotonic() > speak_at:
                speak_at = float("inf")
                logger.warning("Job %s waits for job %s, which has the same tasks.", new.id, old.id)
            await asyncio.sleep(_POLL_SECONDS)


def is_needed(graph: Graph) -> bool:
    """By a graph that is wanted."""
    wanted = {n for n, x in graph.session.graphs.items() if getattr(x, "is_wanted", False)}
    return graph.graph in _read_by(graph.session, wanted - {graph.graph})


def _read_by(session: Session, readers: set[int]) -> set[int]:
    """At any remove, and with those."""
    read = set(readers)
    for number in reversed(session.graphs):
        if number in read:
            read |= getattr(session.graphs[number], "work", _UNKNOWN).sources
    return read


_UNKNOWN: Final = Work()
