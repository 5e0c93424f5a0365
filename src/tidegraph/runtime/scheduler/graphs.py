"""The user data of every graph that the core still needs, and who may see it."""

import functools
import logging
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from tidegraph.net.credentials import Principal
from tidegraph.protocol.jobs import Submit
from tidegraph.protocol.scheduler_io import SpoolFailed
from tidegraph.protocol.wire import BlobPiece, Preamble, PullBlob
from tidegraph.runtime.scheduler.disk import Disk, Spool
from tidegraph.runtime.scheduler.spools import (
    BlobSpool,
    RecipeSpool,
    UploadSpool,
    missing_piece,
)

if TYPE_CHECKING:
    from tidegraph.runtime.scheduler.outbox import Delivery

logger = logging.getLogger(__name__)


class GraphData:
    def __init__(
        self, submit: Submit, owner: Principal, user: str, spool: Callable[[], Spool]
    ) -> None:
        self.id = submit.graph
        self.owner = owner
        self.user = user
        self.preamble = Preamble(self.id, b"", owner.id)
        self.briefed: set[int] = set()  # workers that have the preamble
        self.recipes = RecipeSpool(spool(), submit.tasks)
        self.blobs = BlobSpool(spool())
        self.key_blobs: list[int] = []
        self.uploads = UploadSpool(spool())
        self.delivery: Delivery | None = None  # to the client that hears about it now
        self.broken = False  # a spool has failed, and the core has been told

    @property
    def size(self) -> int:
        return self.recipes.spool.size + self.blobs.spool.size + self.uploads.spool.size


class Graphs:
    def __init__(self, disk: Disk, post: Callable[[SpoolFailed], None]) -> None:
        self._disk = disk
        self._post = post
        self._graphs: dict[int, GraphData] = {}
        self.get = self._graphs.get

    def __iter__(self) -> Iterator[GraphData]:
        return iter(list(self._graphs.values()))

    def create(self, submit: Submit, owner: Principal, user: str) -> GraphData:
        failed = functools.partial(self.spool_failed, submit.graph)
        data = GraphData(submit, owner, user, lambda: Spool(self._disk, failed))
        self._graphs[data.id] = data
        return data

    def forget(self, graph: int) -> None:
        """Its files close once the last delivery from them is over."""
        self._graphs.pop(graph, None)

    def visible(self, graph: int, principal: Principal) -> GraphData | None:
        """Another analyst's graph looks like one that does not exist."""
        data = self._graphs.get(graph)
        return data if data is not None and principal.may_read(data.owner.id) else None

    def piece(self, pull: PullBlob, principal: Principal) -> BlobPiece:
        if (data := self.visible(pull.graph, principal)) is not None:
            try:
                return data.blobs.piece(pull)
            except OSError as error:
                self.spool_failed(data.id, error)
        return missing_piece(pull)

    def spool_failed(self, graph: int, error: OSError) -> None:
        if (data := self._graphs.get(graph)) is not None and not data.broken:
            data.broken = True
            logger.error("the spool of graph %d failed: %s", data.id, error)
            self._post(SpoolFailed(data.id))
