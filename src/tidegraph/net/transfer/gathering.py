"""Fetch a graph's outputs from the workers that hold them."""

from collections.abc import Callable, Iterator
from typing import Final

from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.transfer.fetcher import Fetcher, PrivateMemory
from tidegraph.net.transfer.frames import TransferError
from tidegraph.net.transfer.relay import RelayFetcher
from tidegraph.protocol.control import Peer
from tidegraph.protocol.wire import RelayPull

Blob = bytes | bytearray | memoryview

_DIRECT_PATIENCE: Final = 4.0
_RELAY_PATIENCE: Final = 10.0
_SHELF_PATIENCE: Final = 30.0
_BATCH_BYTES: Final = 64 << 20  # the most that a failed fetch wastes, unless one value is larger
_RELAYS_AT_ONCE: Final = 8
_CONNECTIONS: Final = 32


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
            for batch in batches(sizes):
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


def batches(sizes: dict[int, int]) -> Iterator[list[int]]:
    batch: list[int] = []
    total = 0
    for value, size in sizes.items():
        if batch and total + size > _BATCH_BYTES:
            yield batch
            batch, total = [], 0
        batch.append(value)
        total += size
    yield batch
