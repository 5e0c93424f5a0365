"""The session that a worker has for a task's own graph, as the owner of that task's graph.

It can compute new graphs and do nothing else, even if that owner is the administrator.
"""

from typing import Any, Final

import msgspec

from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.net.auth.credentials import WORKER, Principal
from tidegraph.net.failures import ProtocolError, Rejected
from tidegraph.net.stream.frames import Payload
from tidegraph.net.stream.reliable import decode
from tidegraph.protocol.jobs import Submit
from tidegraph.protocol.names import client_of
from tidegraph.protocol.tunnel import FromTask
from tidegraph.protocol.wire import Description, Parent, Rejoin, RelayPull
from tidegraph.runtime.scheduler.sessions.clients import ClientSession
from tidegraph.runtime.scheduler.sessions.context import Context

_IDLE_SECONDS: Final = 15.0

_decoder: Final = msgspec.msgpack.Decoder(list[FromTask | RelayPull])


def owner_of(context: Context, opener: Principal, parent: Parent) -> tuple[Principal, str]:
    """With the user's name. Raises ``Rejected`` if the task is to compute by itself."""
    worker, data = context.workers.get(parent.worker), context.graphs.get(parent.graph)
    g = context.core.graphs.get(parent.graph)
    if worker is None or worker.principal != opener or data is None or g is None:
        raise Rejected("no such task is running")
    if g.submit.host:
        raise Rejected("it is a task of another task's graph")
    if g.submit.needs:
        raise Rejected("its job asks for resources, which its own tasks would not have")
    return data.owner, data.user


class InnerSession(ClientSession):
    def __init__(self, parent: Parent, context: Context, *others: Any) -> None:
        super().__init__(context, *others)
        self.host, self._parent = parent.worker, parent.graph
        self.opener = worker.principal if (worker := context.workers.get(self.host)) else WORKER
        self._progress: object = None
        self._idle = 0.0  # seconds since that changed

    def _decode(self, payload: Payload) -> list[Any]:
        messages: list[Any] = decode(_decoder, payload)
        if not all(map(self._is_allowed, messages)):
            raise ProtocolError("a task may only compute graphs of its own")
        return messages

    def _is_allowed(self, x: FromTask | RelayPull) -> bool:
        if isinstance(x, RelayPull):  # the worker's own
            return x.holder > 0
        if isinstance(x, Rejoin):
            return all(client_of(graph) == self.id for graph in x.graphs)
        if isinstance(x, Submit) and (x.imports or x.persist or x.keep_seconds or x.publication):
            return False
        if isinstance(x, Description) and (x.turn or x.targets or x.stored):
            return False
        return client_of(x.graph) == self.id

    def tick(self, seconds: float) -> None:
        context = self._context
        g = context.core.graphs.get(self._last_graph)
        data = context.graphs.get(self._last_graph)
        before, self._progress = self._progress, g and data and (g.tally.done, data.size)
        is_idle = g is not None and before == self._progress and self._has_no_slot(g)
        self._idle = self._idle + seconds if is_idle else 0.0
        if self.host not in context.workers or context.graphs.get(self._parent) is None:
            self.end("its task has ended")
        elif self._idle > _IDLE_SECONDS:
            self.end("the cluster has no slot for it")
        else:
            super().tick(seconds)

    def _has_no_slot(self, g: Graph) -> bool:
        """As when its user's cap is full of tasks that wait."""
        core = self._context.core
        if core.is_on_hold or (g.running and not g.tally.outputs_left):
            return False
        workers = filter(None, map(core.workers.get, g.loads))
        return not any(g.id in (*w.gathering, *(x.graph for x in w.running)) for w in workers)
