"""The user data of every graph that the core still needs, and who may see it."""

import functools
import itertools
import logging
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterator
from typing import Final

from msgspec import Raw
from msgspec.structs import replace

from tidegraph.eventlog.keys import name_in
from tidegraph.graph.recipes.blobs import names_blob_id
from tidegraph.net.auth.credentials import Principal
from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.names import client_of
from tidegraph.protocol.wire import (
    ITEM_BYTES,
    LONGEST_PREFIX,
    BlobPiece,
    Description,
    Draw,
    Preamble,
    PullBlob,
    RecipeChunk,
    Uploaded,
)
from tidegraph.runtime.checkpoints.folders import Folders
from tidegraph.runtime.scheduler.storage.disk import Disk, Spool
from tidegraph.runtime.scheduler.storage.spools import (
    BlobSpool,
    RecipeSpool,
    UploadSpool,
    missing_piece,
)

logger = logging.getLogger(__name__)

LONGEST_KEY: Final = 1000
MOST_DRAWS: Final = 1 << 15  # for each user

UserData = Description | Preamble | RecipeChunk | BlobPiece | Uploaded


class GraphData:
    def __init__(
        self, graph: int, tasks: int, owner: Principal, user: str, spool: Callable[[], Spool]
    ) -> None:
        self.id, self.owner, self.user = graph, owner, user
        self.preamble = Preamble(self.id, b"", self.owner.id)
        self.description: Description | None = None
        self.stored: dict[bytes, int] = {}  # as in ``Preamble``: those ``named`` that are there
        self.named: Collection[bytes] = ()
        self.briefed: set[int] = set()  # workers that have the preamble
        self.late = False  # its turn at writing is over
        self.warned: set[int] = set()  # workers that know that
        self.recipes = RecipeSpool(spool(), tasks)
        self.blobs = BlobSpool(spool())
        self.key_blobs: list[int] = []
        self.uploads = UploadSpool(spool())
        self.spools = self.recipes.spool, self.blobs.spool, self.uploads.spool
        # How to read each message back. Uploads, which are many and in order, need nothing.
        self._readers: list[Callable[[], UserData] | None] = []
        self.unconfirmed = False  # it is new, and its client has not been told that it is kept
        self.broken = False  # a spool has failed, and the core has been told
        self.is_bare = False  # all this may be lost, but the graph's values are not

    @property
    def size(self) -> int:
        return sum(spool.size for spool in self.spools)

    @property
    def lacks_stored(self) -> bool:
        return len(self.stored) < len(self.named)

    def add(self, message: UserData) -> None:
        read: Callable[[], UserData] | None = None
        if isinstance(message, Uploaded):
            self.uploads.add(message)
        elif isinstance(message, RecipeChunk):
            read = functools.partial(self.recipes.chunk, self.id, len(self.recipes), message.count)
            self.recipes.add(message)
        elif isinstance(message, BlobPiece):
            spool, head = self.blobs.spool, replace(message, data=b"")
            span = spool.size, spool.size + len(message.data)
            read = lambda: replace(head, data=spool.read(*span))  # noqa: E731
            if self.blobs.add(message) and message.key_names:
                self.key_blobs.append(message.blob)
        elif isinstance(message, Description):
            self.description, read = message, functools.partial(replace, message)
            self.named = dict.fromkeys(message.stored)
        elif message.retried and len(message.data) + len(self.preamble.data) <= ITEM_BYTES:
            self.preamble = replace(self.preamble, data=message.data + self.preamble.data)
            read = functools.partial(replace, message)
        elif len(self.recipes) or self.preamble.data or len(message.data) > ITEM_BYTES:
            raise ProtocolError("a preamble is too late or too large")
        elif len(message.prefix) > LONGEST_PREFIX:
            raise ProtocolError("an environment's path is too long")
        else:
            self.preamble = Preamble(
                self.id,
                message.data,
                self.owner.id,
                prefix=message.prefix,
                is_known=message.is_known,
            )
            read = functools.partial(replace, self.preamble)
        self._readers.append(read)

    def added(self, start: int, stop: int) -> Iterator[UserData | Raw]:
        """These of the messages that ``add`` has taken, in order."""
        uploads = itertools.count(self._readers[:start].count(None))
        for read in self._readers[start:stop]:
            yield read() if read else self.uploads.read(next(uploads), 1)[0]

    def names_block(self, blob: int) -> bytes:
        """Nothing if it has not arrived. One that is larger than a piece is cut short."""
        try:
            return self.blobs.piece(PullBlob(self.id, blob, 0)).data
        except OSError:
            return b""

    def key(self, task: int) -> str:
        """As Python writes it."""
        return repr(name_in(self.names_block(names_blob_id(task)), task))[:LONGEST_KEY]


class Graphs:
    def __init__(
        self, disk: Disk, broke: Callable[[GraphData], None], folders: Folders | None = None
    ) -> None:
        self.folders = folders
        self._disk = disk
        self._broke = broke
        self._graphs: dict[int, GraphData] = {}
        self.stored: dict[int, GraphData] = {}  # see ``sessions.stored``
        self._by_client: dict[int, dict[int, None]] = {}
        self._draws: dict[str, OrderedDict[int, Draw]] = {}  # by user, and then by name
        self.get = self._graphs.get

    def __iter__(self) -> Iterator[GraphData]:
        return iter(list(self._graphs.values()))

    def create(self, graph: int, tasks: int, owner: Principal, user: str) -> GraphData:
        failed = functools.partial(self.spool_failed, graph)
        data = GraphData(graph, tasks, owner, user, lambda: Spool(self._disk, failed))
        self._graphs[data.id] = data
        self._by_client.setdefault(client_of(graph), {})[graph] = None
        if self.folders is not None:
            self.folders.expect(data.id)
        return data

    def create_stored(
        self, number: int, owner: Principal, user: str, on_failure: Callable[[int, OSError], bool]
    ) -> GraphData:
        failed = functools.partial(on_failure, number)
        self.stored[number] = GraphData(number, 0, owner, user, lambda: Spool(self._disk, failed))
        return self.stored[number]

    def find(self, number: int) -> GraphData | None:
        """A graph's, or a stored blob's."""
        return self._graphs.get(number) or self.stored.get(number)

    def with_stored(self, graphs: Collection[int]) -> set[int]:
        found = filter(None, map(self._graphs.get, graphs))
        return {*graphs, *(number for data in found for number in data.stored.values())}

    def forget(self, graph: int) -> None:
        """Its files close once the last delivery from them is over."""
        if self._graphs.pop(graph, None) is not None:
            del (others := self._by_client[client_of(graph)])[graph]
            if not others:
                del self._by_client[client_of(graph)]

    def submitted_by(self, client: int) -> list[int]:
        return list(self._by_client.get(client, ()))

    def has_any_of(self, client: int) -> bool:
        return client in self._by_client

    def visible(self, graph: int, principal: Principal) -> GraphData | None:
        """Another analyst's graph looks like one that does not exist."""
        data = self._graphs.get(graph)
        return data if data is not None and principal.may_read(data.owner.id) else None

    def first_to_draw(self, user: str, draw: Draw) -> Draw:
        draws = self._draws.setdefault(user, OrderedDict())
        first = draws.setdefault(draw.name, draw)
        draws.move_to_end(draw.name)
        if len(draws) > MOST_DRAWS:
            draws.popitem(last=False)
        return first

    def piece(self, pull: PullBlob, principal: Principal) -> BlobPiece:
        """Raises ``OSError``, which is no proof that anything is lost."""
        if (data := self.find(pull.graph)) is None or not principal.may_read(data.owner.id):
            return missing_piece(pull)
        return data.blobs.piece(pull)

    def spool_failed(self, graph: int, error: OSError) -> bool:
        """Gives whether the graph lives on, for the sake of its values."""
        if (data := self._graphs.get(graph)) is not None and not data.broken:
            data.broken = True
            logger.error("the spool of graph %d failed: %s", data.id, error)
            self._broke(data)
        return data is not None and data.is_bare
