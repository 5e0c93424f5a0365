"""Which of a graph's outputs are still to be fetched, and from whom."""

from tidegraph.net.transfer.gathering import Blob
from tidegraph.protocol.control import Peer
from tidegraph.protocol.jobs import Outputs
from tidegraph.protocol.names import NO_WORKER, NONE_SIZE, SHELF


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
