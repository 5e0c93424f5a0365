"""A graph that may repeat unfinished work of ``persist(wait=False)`` starts only once that is over.

Otherwise it could read a file that the earlier run is writing, or have its own written over. Such a
*forerunner* is the same collection persisted before, or dropped data that calls a function of the
same name. Others do not wait, since nobody has a handle by which to cancel a dropped task.

Only unknown code counts, since Dask's writers take turns. All but ``Work.of`` runs on the loop.
"""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Hashable
from typing import Final, NamedTuple, Protocol, Self

from tidegraph.client.session import Session
from tidegraph.graph.compile.compiler import CompiledGraph
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import AskProgress

logger = logging.getLogger(__name__)

_REBINDING_SECONDS: Final = 0.25  # ``x = persist(...)`` drops the old ``x`` only as it returns
_POLL_SECONDS: Final = 0.05
_QUIET_SECONDS: Final = 3.0
_AT_WORK: Final = ("arriving", "running", "rolling back", "failing")


class Work(NamedTuple):
    """What a graph does, as far as its client can tell."""

    has_effects: bool = True  # or may have, through unknown code
    sources: frozenset[int] = frozenset()
    functions: frozenset[Hashable] = frozenset()  # and its outline, if it is persisted
    words: frozenset[str] = frozenset()  # in its keys, which is all that shows a future's function
    persists: tuple[str, ...] = ()  # its first and last keys, if it is a persisted collection

    @classmethod
    def of(cls, graph: CompiledGraph, is_persisted: bool, may_repeat: bool) -> Self:
        """Before its recipes are written."""
        sources = frozenset(x.source for x in graph.imports)
        if not (is_persisted or may_repeat):
            return cls(True, sources)
        names = "-".join(sorted(graph.group_names))
        functions = frozenset([*graph.functions(), *[(names, graph.tasks)] * is_persisted])
        ends = graph.outputs[:1] + graph.outputs[-1:] if is_persisted else []
        keys = tuple(repr(graph.key(task)) for task in ends)
        return cls(True, sources, functions, frozenset(names.split("-")), keys)

    def is_like(self, earlier: "Work") -> bool:
        return not all(map(earlier.functions.isdisjoint, (self.functions, self.words)))


class Graph(Protocol):
    session: Session
    graph: int
    work: Work
    is_dropped: bool
    is_kept: bool

    @property
    def id(self) -> str: ...

    @property
    def is_wanted(self) -> bool: ...


def admit(new: Graph) -> list[Graph]:
    """Gives those that may turn out to be its forerunners."""
    known: deque[Graph] = new.session.persists
    for ended in [x for x in known if not (x.is_dropped or x.is_wanted or x.is_kept)]:
        known.remove(ended)
    alike = [x for x in known if new.work.is_like(x.work)]
    if new.work.persists:
        known.append(new)
    read = _read_by(new.session, alike, new)
    return [x for x in alike if x.graph not in read and (x.is_dropped or new.work.persists)]


async def outlast(new: Graph, alike: list[Graph]) -> None:
    session, speak_at = new.session, time.monotonic() + _QUIET_SECONDS
    if new.work.persists and _forerunners(new, alike) != alike:
        await asyncio.sleep(_REBINDING_SECONDS)
    while new.graph in session.graphs and (found := _forerunners(new, alike)):
        answers = await asyncio.gather(*(session.ask(AskProgress, x.graph) for x in found))
        for old, answer in zip(found, answers, strict=True):
            view = answer.result
            if not isinstance(view, GraphView) or view.state not in _AT_WORK or view.unmet_needs:
                alike.remove(old)
                if old.is_dropped and old in session.persists:
                    session.persists.remove(old)
            elif time.monotonic() > speak_at:
                speak_at = float("inf")
                why = "whose unfinished tasks it may repeat. `tidegraph cancel` stops those"
                logger.warning("Job %s waits for job %s, %s.", new.id, old.id, why)
        if any(x in alike for x in found):
            await asyncio.sleep(_POLL_SECONDS)


def is_needed(graph: Graph) -> bool:
    return graph.graph in _read_by(graph.session, [graph])


def _forerunners(new: Graph, alike: list[Graph]) -> list[Graph]:
    """Dropped data that a wanted graph reads is still part of the program's work."""
    needed = _read_by(new.session, alike)
    same = {x for x in alike if x.work.persists == new.work.persists}
    return [x for x in alike if x in same or (x.is_dropped and x.graph not in needed)]


def _read_by(session: Session, among: list[Graph], reader: Graph | None = None) -> set[int]:
    """At any remove, by that one or else by any that is wanted. It may name others too."""
    read = set[int]()
    for number in reversed(session.graphs) if among else ():
        graph = session.graphs[number]
        if number in read or (
            number == reader.graph if reader else getattr(graph, "is_wanted", False)
        ):
            read |= getattr(graph, "work", _UNKNOWN).sources
        if number == among[0].graph:
            break
    return read


_UNKNOWN: Final = Work()
