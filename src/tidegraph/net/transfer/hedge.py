"""Fetch a few small values directly, and through the relay as well if that is slow.

A tightly coupled graph passes each delay on to all its later tasks, so it cannot afford to learn
of each bad link by waiting out a fetch's patience. The relay only ever ends a fetch sooner: if it
does not deliver, the direct attempt succeeds or fails as it would have done alone.
"""

import asyncio
import functools
from collections.abc import Sequence
from typing import Any, Final, Generic

from tidegraph.net.transfer.fetcher import Fetcher, V
from tidegraph.net.transfer.relay import RelayFetcher
from tidegraph.protocol.control import Peer

HEDGED_BYTES: Final = 32 << 10
"""The most to fetch twice. Values this small are never given a place in a landing."""

_DIAL_SECONDS: Final = 0.05
_REPLY_SECONDS: Final = 0.1
# The scheduler paces these requests. This limit keeps its queue of them short.
_MOST_PULLS: Final = 4


class HedgedFetcher(Generic[V]):
    def __init__(self, direct: Fetcher[V], relay: RelayFetcher[V]) -> None:
        self._direct = direct
        self._relay = relay
        self._overtaken: dict[int, asyncio.Future[Any]] = {}  # direct attempts, by holder
        self._pulls: set[asyncio.Task[Any]] = set()
        self._room = asyncio.Semaphore(_MOST_PULLS)

    async def fetch(
        self, peer: Peer, values: Sequence[int], patience: float
    ) -> dict[int, bytes | V]:
        """Like ``Fetcher.fetch``, for at most ``HEDGED_BYTES``."""
        ask_relay = functools.partial(self._relayed, peer, values, patience)
        direct = relayed = None
        try:
            if (earlier := self._overtaken.get(peer.worker)) is not None:
                # While one connection is stuck, a second would do no better.
                relayed = asyncio.create_task(ask_relay())
                if await _overtakes(relayed, earlier):
                    return relayed.result()
            delay = _REPLY_SECONDS if self._direct.is_connected(peer) else _DIAL_SECONDS
            direct = self._direct.fetch(peer, values, patience)
            await asyncio.wait([direct], timeout=0 if relayed else delay)
            if not direct.done():
                relayed = relayed or asyncio.create_task(ask_relay())
                if await _overtakes(relayed, direct):
                    # It carries on, and so leaves a connection open for the next fetch.
                    self._overtaken[peer.worker] = direct
                    direct.add_done_callback(functools.partial(self._caught_up, peer.worker))
                    direct = None
                    return relayed.result()
            return await direct
        finally:
            for attempt in (direct, relayed):
                if attempt is not None:
                    _abandon(attempt)

    def close(self) -> None:
        for pull in self._pulls:
            pull.cancel()

    async def _relayed(
        self, peer: Peer, values: Sequence[int], patience: float
    ) -> dict[int, bytes | V]:
        await self._room.acquire()
        pull = asyncio.create_task(self._relay.fetch(peer, values, patience, hedge=True))
        self._pulls.add(pull)
        pull.add_done_callback(self._pull_ended)
        # Once asked for, it costs the scheduler the same whether or not we still want it.
        return await asyncio.shield(pull)

    def _pull_ended(self, pull: asyncio.Task[Any]) -> None:
        self._pulls.remove(pull)
        self._room.release()
        _abandon(pull)

    def _caught_up(self, holder: int, direct: asyncio.Future[Any]) -> None:
        self._overtaken.pop(holder, None)
        _abandon(direct)


async def _overtakes(relayed: asyncio.Future[Any], direct: asyncio.Future[Any]) -> bool:
    await asyncio.wait([relayed, direct], return_when=asyncio.FIRST_COMPLETED)
    return relayed.done() and relayed.exception() is None


def _abandon(attempt: asyncio.Future[Any]) -> None:
    """Stop it, or else take its error, which the event loop would report as overlooked."""
    if not attempt.cancel() and not attempt.cancelled():
        attempt.exception()
