"""Ask whether other workers see a path that a task has missed here."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.wire import Look

LOOK_SECONDS: Final = 15.0  # for storage that hangs, a silent worker or an absent scheduler

Waiter = Callable[[bool], None]


class Looks:
    def __init__(self, send: Callable[[Look], None]) -> None:
        self._send = send
        self._requests = itertools.count(1)
        self._asked: dict[int, Waiter] = {}  # by request
        self._denials = Counter[int]()  # likewise

    def ask(self, path: bytes, waiter: Waiter) -> None:
        self._asked[request := next(self._requests)] = waiter
        asyncio.get_running_loop().call_later(LOOK_SECONDS, self._conclude, request, False)
        self._send(Look(path, request))

    def answered(self, look: Look) -> None:
        if look.request in self._asked:
            self._denials[look.request] += 1
            if look.seen or self._denials[look.request] >= look.witnesses:
                self._conclude(look.request, bool(look.seen))

    def _conclude(self, request: int, seen: bool) -> None:
        del self._denials[request]
        if waiter := self._asked.pop(request, None):
            waiter(seen)
