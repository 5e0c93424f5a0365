"""Blobs that many graphs need, kept once for each user under their digests.

Each is the only blob of a ``GraphData`` with a number that no graph has. So the state logs, files,
mirrors and mends it as it does a graph's data. It stays while a graph names it, and for a while
after. One that is damaged is dropped: tasks that need it then fail, until it is uploaded again.
"""

import logging
import time
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Final

from xxhash import xxh3_128

from tidegraph.net.auth.credentials import Principal
from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.names import stored_id, uploader_of
from tidegraph.protocol.wire import MOST_STORED, BlobPiece, StoredPiece
from tidegraph.runtime.scheduler.state.ledger import Discarded, GraphEntry, Note
from tidegraph.runtime.scheduler.storage.graphs import GraphData, Graphs

logger = logging.getLogger(__name__)

IDLE_SECONDS: Final = 600.0
IDLE_BYTES: Final = 256 << 20  # for each user, besides what their latest graph named
_LEAST_WEIGHT: Final = 1 << 20  # since a small one stays in memory

_User = tuple[str, str]  # an administrator's credential can stand for several
_Key = tuple[_User, bytes]


@dataclass
class _Blob:
    data: GraphData
    digest: bytes
    kept_until: float
    senders: set[int]  # clients that would send it again if a restart lost it
    is_durable: bool = False
    checksum: xxh3_128 = field(default_factory=xxh3_128)

    @property
    def key(self) -> _Key:
        return _user(self.data), self.digest


def _user(data: GraphData) -> _User:
    return data.owner.id, data.user


class StoredBlobs:
    def __init__(
        self,
        graphs: Graphs,
        epoch: int,
        note: Callable[[Note], None],
        once_durable: Callable[[Callable[[], None]], None],
    ) -> None:
        self._graphs, self._epoch, self._note = graphs, epoch, note
        self._once_durable = once_durable
        self._blobs: dict[int, _Blob] = {}
        self._whole: dict[_Key, _Blob] = {}
        self._arriving: dict[tuple[int, bytes], _Blob] = {}  # by client and digest
        self._named_by: dict[_Key, set[GraphData]] = {}
        self._latest: dict[_User, set[bytes]] = {}
        self._loose: dict[int, _Blob] = {}  # all but some of those that are whole and named

    @property
    def size(self) -> int:
        return sum(blob.data.size for blob in self._blobs.values())

    # Graphs.

    def name(self, graph: GraphData) -> None:
        """Keep what its description names, now or when that comes."""
        if len(graph.named) > MOST_STORED:
            raise ProtocolError("a graph names too many stored blobs")
        for digest in graph.named:
            self._named_by.setdefault(key := (_user(graph), digest), set()).add(graph)
            if blob := self._whole.get(key):
                graph.stored[digest] = blob.data.id
        if graph.named:
            self._latest[_user(graph)] = set(graph.named)

    def release(self, graph: GraphData) -> None:
        for digest in graph.named:
            naming = self._named_by.get(key := (_user(graph), digest), set())
            naming.discard(graph)
            if not naming:
                self._named_by.pop(key, None)
            if blob := self._whole.get(key):
                blob.kept_until = time.monotonic() + IDLE_SECONDS
                self._loose[blob.data.id] = blob

    def lacking(self, graph: GraphData, client: int) -> list[bytes]:
        """What this client must send, since a power cut could take what another has just sent."""
        found = ((digest, self._whole.get((_user(graph), digest))) for digest in graph.named)
        return [
            x for x, blob in found if not (blob and (blob.is_durable or client in blob.senders))
        ]

    # Uploads.

    def receive(
        self, piece: StoredPiece, client: int, count: int, owner: Principal, user: str
    ) -> GraphData | None:
        """It is the client's ``count``-th message. Gives its spools, unless nobody needs it."""
        if not piece.offset and ((owner.id, user), piece.digest) in self._named_by:
            if earlier := self._arriving.get((client, piece.digest)):
                self.discard(earlier.data.id)
            entry = GraphEntry(stored_id(client, count), 0, owner, user, self._epoch)
            entry.digest = piece.digest
            self._note(entry)
            self.begin(entry, IDLE_SECONDS)
        if (blob := self._arriving.get((client, piece.digest))) is None:
            return None
        part = BlobPiece(blob.data.id, 0, piece.offset, piece.size, piece.data)
        blob.data.add(part)
        self._note(part)
        self.added(part)
        return blob.data

    def begin(self, entry: GraphEntry, seconds: float) -> GraphData:
        data = self._graphs.create_stored(entry.id, entry.owner, entry.user, self.spool_failed)
        blob = _Blob(data, entry.digest, time.monotonic() + seconds, {uploader_of(entry.id)})
        self._blobs[entry.id] = self._arriving[uploader_of(entry.id), entry.digest] = blob
        self._loose[entry.id] = blob
        return data

    def added(self, part: BlobPiece) -> None:
        if (blob := self._blobs.get(part.graph)) is None:
            return
        blob.checksum.update(part.data)
        if part.offset + len(part.data) < part.size:
            return
        if blob.checksum.digest() != blob.digest:
            logger.error("a blob of %s does not have the digest that it was given", blob.data.user)
            self.discard(part.graph)
        elif (first := self._whole.setdefault(blob.key, blob)) is not blob:
            first.senders |= blob.senders  # it is earlier in the log, so it is no less safe
            self.discard(part.graph)
        else:
            self._stop_awaiting(blob)
            self._once_durable(partial(setattr, blob, "is_durable", True))
            for graph in self._named_by.get(blob.key, ()):
                graph.stored[blob.digest] = part.graph
                graph.briefed.clear()  # its workers may know of one that was damaged

    def _stop_awaiting(self, blob: _Blob) -> None:
        if self._arriving.get(place := (uploader_of(blob.data.id), blob.digest)) is blob:
            del self._arriving[place]

    # Their ends.

    def spool_failed(self, number: int, error: OSError) -> bool:
        if blob := self._blobs.get(number):
            logger.error("a stored blob of %s is lost: %s", blob.data.user, error)
            self.discard(number)
        return False

    def discard(self, number: int) -> None:
        blob = self._blobs.pop(number)
        self._loose.pop(number, None)
        del self._graphs.stored[number]
        self._note(Discarded(number))
        self._stop_awaiting(blob)
        if self._whole.get(blob.key) is blob:
            del self._whole[blob.key]
            for graph in self._named_by.get(blob.key, ()):
                del graph.stored[blob.digest]

    def sweep(self, clients: Container[int]) -> None:
        """``clients`` are those that may yet finish an upload."""
        for (client, _), blob in list(self._arriving.items()):
            if client not in clients:
                self.discard(blob.data.id)
        now, room = time.monotonic(), dict[_User, int]()
        for blob in sorted(self._idle(), key=lambda blob: -blob.kept_until):
            user = _user(blob.data)
            if is_spare := blob.digest not in self._latest.get(user, (blob.digest,)):
                room[user] = room.get(user, IDLE_BYTES) - max(blob.data.size, _LEAST_WEIGHT)
            if now > blob.kept_until or (is_spare and room[user] < 0):
                self.discard(blob.data.id)

    def free_disk(self) -> None:
        for blob in self._idle():
            self.discard(blob.data.id)

    def _idle(self) -> Iterable[_Blob]:
        idle = []
        for blob in list(self._loose.values()):
            if blob.key not in self._named_by:
                idle.append(blob)
            elif self._whole.get(blob.key) is blob:  # until ``release``
                del self._loose[blob.data.id]
        return idle
