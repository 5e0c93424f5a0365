"""Fetch values through the scheduler's streams, from a holder that cannot be reached directly.

One piece is in flight at a time, so a relay never crowds out the control messages beside it.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Sequence
from typing import Final, Generic

from tidegraph.net.transfer.fetcher import TICK, Arrivals, Landing, V
from tidegraph.net.transfer.frames import TransferError
from tidegraph.protocol.control import Peer, Slice
from tidegraph.protocol.wire import MISSING, RelayPiece, RelayPull, RelayRefused
from tidegraph.values.segments import LARGE

_VALUES_PER_PULL: Final = 4096


class RelayFetcher(Generic[V]):
    """Give it the stream's ``send``, and pass every relay answer to :meth:`answered`."""

    def __init__(
        self, send: Callable[[RelayPull], object], landing: Landing[V], at_once: int = 0
    ) -> None:
        """With ``at_once``, so many pieces share a link that may be slow. Only silence counts."""
        self._turns = asyncio.Semaphore(at_once) if at_once else None
        self._pieces = 0
        self.bytes_received = 0
        self._send = send
        self._landing = landing
        self._tickets = itertools.count(1)
        self._owed: dict[int, asyncio.Future[RelayPiece | RelayRefused]] = {}

    def answered(self, answer: RelayPiece | RelayRefused) -> None:
        self._pieces += isinstance(answer, RelayPiece)
        if (future := self._owed.pop(answer.ticket, None)) is not None:
            future.set_result(answer)

    async def fetch(
        self,
        peer: Peer,
        values: Sequence[int],
        patience: float,
        bundle: Slice | None = None,
        *,
        hedge: bool = False,
    ) -> dict[int, bytes | V]:
        """Like ``Fetcher.fetch``."""
        arrivals = Arrivals(self._landing)
        index = offset = 0
        while index < len(values):
            asked = list(values[index : index + _VALUES_PER_PULL])
            pull = RelayPull(next(self._tickets), peer.worker, asked, offset, "", hedge, bundle)
            async with self._turns or contextlib.nullcontext():
                piece = await self._pull(pull, patience)
            data, before = memoryview(piece.data), (index, offset)
            self.bytes_received += len(data)
            for value, size in zip(asked, piece.sizes, strict=False):
                if size != MISSING:
                    part, data = data[: size - offset], data[size - offset :]
                    if len(part) == size < LARGE:
                        arrivals.values[value] = bytes(part)
                    elif part:
                        arrivals.room_for(value, size, offset, len(part))[:] = part
                        arrivals.filled(len(part))
                    offset += len(part)
                    if offset < size:
                        break
                index, offset = index + 1, 0
            if data or (index, offset) == before:
                raise TransferError("a relayed piece makes no sense")
        return arrivals.values

    async def _pull(self, pull: RelayPull, patience: float) -> RelayPiece:
        ticket, holder = pull.ticket, pull.holder
        self._owed[ticket] = asyncio.get_running_loop().create_future()
        owed, left, pieces = self._owed[ticket], patience, self._pieces
        try:
            self._send(pull)
            while not owed.done():
                if self._turns and pieces != self._pieces:
                    left, pieces = patience, self._pieces
                if left <= 0:
                    raise TransferError(f"worker {holder} is silent", timed_out=True)
                await asyncio.wait([owed], timeout=TICK)
                left -= TICK
        finally:
            self._owed.pop(ticket, None)
        answer = owed.result()
        if isinstance(answer, RelayRefused):
            raise TransferError(f"the scheduler cannot reach worker {holder}")
        return answer
