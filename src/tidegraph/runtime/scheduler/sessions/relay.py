"""Pass requests for values to their holders, and the answers back, a piece at a time."""

import asyncio
import itertools
from collections import Counter, deque
from collections.abc import Callable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from tidegraph.net.auth.credentials import Role
from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.names import CHUNK_ITEMS
from tidegraph.protocol.wire import RelayPiece, RelayPull, RelayRefused
from tidegraph.runtime.scheduler.sessions.outbox import Party

# These bound the memory that a requester who does not read its answers can pin.
_MOST_PULLS = 1024
_MOST_BACKLOG = 256 << 20

# However bad the links between workers are, their hedges get only a part of the scheduler's time.
_HEDGES_AT_ONCE = 40
_HEDGE_PAUSE = 0.01

_Requester = Party | asyncio.Future[RelayPiece | None]  # the latter is the scheduler itself


class _Owed(NamedTuple):
    requester: _Requester
    ticket: int


class Relay:
    def __init__(
        self, workers: Mapping[int, Party], responsive: Callable[[int], bool], epoch: int
    ) -> None:
        self._workers = workers
        self._responsive = responsive
        # A holder may answer a predecessor's request on its new stream.
        self._tickets = itertools.count(epoch % (1 << 22) << 40)
        self._owed: dict[int, dict[int, _Owed]] = {}  # by holder, then by our own ticket
        self._pulls: Counter[Party] = Counter()
        self._hedges: deque[tuple[Party, RelayPull]] = deque()

    def pull(self, requester: Party, pull: RelayPull) -> None:
        # Nonsense must stop here, or the holder would be the one to suffer for it.
        if pull.offset < 0 or not 0 < len(pull.assignments) <= CHUNK_ITEMS:
            raise ProtocolError("a malformed request for a relay")
        if self._pulls[requester] >= _MOST_PULLS:
            requester.send([RelayRefused(pull.ticket)])
            return
        self._pulls[requester] += 1
        if not pull.hedge:
            self._pass_on(requester, pull)
            return
        if not self._hedges:
            asyncio.get_running_loop().call_later(_HEDGE_PAUSE, self._pass_hedges_on)
        self._hedges.append((requester, pull))

    async def take(self, pull: RelayPull) -> RelayPiece | None:
        """Ask a holder on the scheduler's own behalf. Gives nothing if it cannot be reached."""
        if (holder := self._reachable(pull.holder)) is None:
            return None
        answer: asyncio.Future[RelayPiece | None] = asyncio.get_running_loop().create_future()
        ticket = next(self._tickets)
        self._owed.setdefault(holder.id, {})[ticket] = _Owed(answer, 0)
        holder.send([replace(pull, ticket=ticket)])
        try:
            return await asyncio.shield(answer)
        finally:
            self._owed.get(holder.id, {}).pop(ticket, None)

    def _reachable(self, number: int) -> Party | None:
        """One that is silent is most likely frozen, and must not keep a slot waiting."""
        holder = self._workers.get(number)
        return holder if holder and holder.stream.link and self._responsive(number) else None

    def _pass_hedges_on(self) -> None:
        if len(self._hedges) > _HEDGES_AT_ONCE:
            asyncio.get_running_loop().call_later(_HEDGE_PAUSE, self._pass_hedges_on)
        for _ in range(min(len(self._hedges), _HEDGES_AT_ONCE)):
            self._pass_on(*self._hedges.popleft())

    def _pass_on(self, requester: Party, pull: RelayPull) -> None:
        holder = self._reachable(pull.holder)
        if holder is None or requester.stream.backlog >= _MOST_BACKLOG:
            self._settle(requester, RelayRefused(pull.ticket))
            return
        ticket = next(self._tickets)
        self._owed.setdefault(holder.id, {})[ticket] = _Owed(requester, pull.ticket)
        principal = requester.principal
        reader = principal.id if principal.role is Role.ANALYST else ""
        holder.send([replace(pull, ticket=ticket, reader=reader, hedge=False)])

    def answered(self, holder: int, answer: RelayPiece | RelayRefused) -> None:
        if (owed := self._owed.get(holder, {}).pop(answer.ticket, None)) is not None:
            answer.ticket = owed.ticket
            self._settle(owed.requester, answer)

    def tick(self) -> None:
        """Nobody should wait out their patience for a holder that has since fallen silent."""
        for holder in [holder for holder in self._owed if not self._responsive(holder)]:
            self.holder_lost(holder)

    def holder_lost(self, holder: int) -> None:
        """Refuse whatever it owes. If its link returns, its late answers are dropped."""
        for owed in self._owed.pop(holder, {}).values():
            self._settle(owed.requester, RelayRefused(owed.ticket))

    def _settle(self, requester: _Requester, answer: RelayPiece | RelayRefused) -> None:
        if isinstance(requester, asyncio.Future):
            requester.set_result(answer if isinstance(answer, RelayPiece) else None)
            return
        self._pulls[requester] -= 1
        if not self._pulls[requester]:
            del self._pulls[requester]
        requester.send([answer])
