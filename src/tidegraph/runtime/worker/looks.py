"""Ask whether other workers see a path that a task has missed here.

The question is repeated, and the scheduler chooses its witnesses afresh each time. So one that
dies or falls silent is not waited for, and a restart loses nothing.
"""

import asyncio
import itertools
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.wire import Look

LOOK_SECONDS: Final = 15.0  # for storage that hangs, or an absent scheduler

_AGAIN_SECONDS: Final = 0.5

Waiter = Callable[[bytes], None]
"""Is given the answer's ``names``, which are blank if nobody has seen the path."""


class Looks:
    def __init__(self, send: Callable[[Look], None]) -> None:
        self._send = send
        self._requests = itertools.count(1)
        self._asked: dict[int, tuple[Waiter, set[int]]] = {}  # by request, with who has said no

    def ask(self, look: Look, waiter: Waiter) -> None:
        self._asked[request := next(self._requests)] = waiter, set()
        self._insist(Look(look.path, request, storage=look.storage), LOOK_SECONDS)

    def answered(self, look: Look) -> None:
        if look.request in self._asked:
            (deniers := self._asked[look.request][1]).add(look.witness)
            if look.seen or len(deniers) >= look.witnesses:
                self._conclude(look)

    def _insist(self, look: Look, seconds: float) -> None:
        if seconds <= 0:
            self._conclude(look)
        elif look.request in self._asked:
            loop = asyncio.get_running_loop()
            loop.call_later(_AGAIN_SECONDS, self._insist, look, seconds - _AGAIN_SECONDS)
            self._send(look)

    def _conclude(self, look: Look) -> None:
        if asked := self._asked.pop(look.request, None):
            asked[0](look.names)
