"""Tell a scheduler that is cut off from one whose workers have gone.

Its pulse goes on, since it still has its storage. So the pulse names the workers that it does not
hear, once they outnumber the others, and a standby sees whether it can reach them itself.
"""

import asyncio
import time
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.core.scheduler import views
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.handshake import Ticket
from tidegraph.net.connections import identify

_ANSWER_SECONDS: Final = 2.0
_DIALS_AT_ONCE: Final = 128


class _Hearing(msgspec.Struct):
    heard: int = 0
    unheard: dict[int, str] = {}  # addresses, by incarnation


def news_of(core: Cluster) -> bytes:
    hearing = _Hearing(*views.hearing(core))
    return msgspec.json.encode(hearing) if len(hearing.unheard) > hearing.heard else b""


class SecondOpinion:
    """A standby's. Workers count once they have gone unheard for a third of a lease."""

    def __init__(self, cluster_file: Path, lease: float) -> None:
        self._cluster_file, self._patience = cluster_file, lease / 3
        self._since: dict[tuple[int, int], float] = {}  # by claim and incarnation
        self._ask_at = 0.0

    async def finds_cut_off(self, claim: int, pulse: bytes) -> bool:
        """Whether more of its unheard workers answer here than it hears."""
        try:
            hearing = msgspec.json.decode(pulse.split(b"\n")[1] or b"{}", type=_Hearing)
        except (IndexError, msgspec.DecodeError):  # it was being written
            return False
        now = time.monotonic()
        self._since = {(claim, x): self._since.get((claim, x), now) for x in hearing.unheard}
        lost = [x for (_, x), since in self._since.items() if now >= since + self._patience]
        if len(lost) <= hearing.heard or now < self._ask_at or not self._cluster_file.exists():
            return False
        ticket = ClusterFile.read(self._cluster_file).worker_ticket()
        turns = asyncio.Semaphore(_DIALS_AT_ONCE)
        answers = await asyncio.gather(
            *(_answers(x, hearing.unheard[x], ticket, turns) for x in lost)
        )
        self._ask_at = time.monotonic() + self._patience
        return sum(answers) > hearing.heard


async def _answers(worker: int, address: str, ticket: Ticket, turns: asyncio.Semaphore) -> bool:
    """One that has joined again since is another incarnation."""
    async with turns:
        try:
            return (await identify(address, ticket, _ANSWER_SECONDS)).worker == worker
        except OSError:
            return False
