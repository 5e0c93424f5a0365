"""Fetch a graph's outputs from the workers that hold them."""

from collections.abc import Callable, Iterator
from typing import Final

from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.transfer.fetcher import Fetcher, PrivateMemory
from tidegraph.net.transfer.frames import TransferError
from tidegraph.net.transfer.relay import RelayFetcher
from tidegraph.protocol.control import Peer
from tidegraph.protocol.jobs import Outputs
from tidegraph.protocol.names import NO_WORKER, NONE_SIZE, SHELF
from tidegraph.protocol.wire import RelayPull

Blob = bytes | bytearray | memoryview

_DIRECT_PATIENCE: Final = 4.0
_RELAY_PATIENCE: Final = 10.0
_SHELF_PATIENCE: Final = 30.0
_BATCH_BYTES: Final = 64 << 20  # the most that a failed fetch wastes, unless one value is larger
_RELAYS_AT_ONCE: Final = 8
_CONNECTIONS: Final = 32


class Announcement:
    """Where all the outputs of one consistent run are."""

    def __init__(self) -> None:
        self.assignments: list[int] = []
        self._holders: list[int] = []
        self._sizes: list[int] = []
        self._peers: dict[int, Peer] = {}

    def extend(self, chunk: Outputs) -> None:
        self.assignments += memoryview(chunk.assignments).cast("q")
        self._holders += memoryview(chunk.holders).cast("i")
        self._sizes += memoryview(chunk.sizes).cast("q")
        self._peers[SHELF] = Peer(-chunk.graph, "", "")
        for peer in chunk.peers:
            self._peers[peer.worker] = peer

    def lacking(self, have: dict[int, Blob]) -> list[tuple[Peer, dict[int, int]]]:
        """Each holder that has yet to be asked, with the sizes of its values by assignment."""
        wanted: dict[int, dict[int, int]] = {}
        for value, holder, size in zip(self.assignments, self._holders, self._sizes, strict=True):
            if holder != NO_WORKER and size != NONE_SIZE and value not in have:
                wanted.setdefault(holder, {})[value] = size
        return [(self._peers[holder], sizes) for holder, sizes in wanted.items()]

    def awaits_shelf(self, have: dict[int, Blob]) -> bool:
        pairs = zip(self.assignments, self._holders, strict=True)
        return any(holder == SHELF and value not in have for value, holder in pairs)

    def select(self, have: dict[int, Blob]) -> list[Blob | None]:
        """This run's outputs in task order, leaving out whatever came from other runs."""
        pairs = zip(self.assignments, self._sizes, strict=True)
        return [None if size == NONE_SIZE else have[value] for value, size in pairs]


class Gatherer:
    """Asks a holder directly, and through the scheduler if that fails."""

    def __init__(self, cluster: ClusterFile, epoch: int, send: Callable[[RelayPull], None]) -> None:
        landing = PrivateMemory(epoch)
        self.relay = RelayFetcher(send, landing, _RELAYS_AT_ONCE)
        self._direct = Fetcher(cluster.worker_ticket(), epoch, landing, connections=_CONNECTIONS)
        self._hidden: set[int] = set()  # workers that answered only through the scheduler

    async def fetch(self, peer: Peer, sizes: dict[int, int], have: dict[int, Blob]) -> None:
        """Add to ``have`` as many of these values as can be had."""
        try:
            for batch in _batches(sizes):
                have.update(await self._fetch_somehow(peer, batch))
        except TransferError:
            self._hidden.discard(peer.worker)

    def close(self) -> None:
        self._direct.close()

    async def _fetch_somehow(self, peer: Peer, values: list[int]) -> dict[int, Blob]:
        if peer.worker < 0:  # a shelf, which only the scheduler can read
            return await self.relay.fetch(peer, values, _SHELF_PATIENCE)
        if peer.worker not in self._hidden:
            try:
                return await self._direct.fetch(peer, values, _DIRECT_PATIENCE)
            except TransferError:
                pass
        fetched = await self.relay.fetch(peer, values, _RELAY_PATIENCE)
        self._hidden.add(peer.worker)
        return fetched


def _batches(sizes: dict[int, int]) -> Iterator[list[int]]:
    batch: list[int] = []
    total = 0
    for value, size in sizes.items():
        if batch and total + size > _BATCH_BYTES:
            yield batch
            batch, total = [], 0
        batch.append(value)
        total += size
    yield batch
