"""Ask the scheduler which task was first to draw from a random generator. See ``wire.Draw``."""

from collections import OrderedDict
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.wire import Draw

_MOST_KEPT: Final = 256

Waiter = Callable[[Draw], None]


class Draws:
    """Recent answers are kept to remind a restarted scheduler, whose disk may have been failing."""

    def __init__(self, send: Callable[[Draw], None]) -> None:
        self._send = send
        self._asked: dict[int, tuple[Draw, list[Waiter]]] = {}  # by name
        self._firsts: OrderedDict[int, Draw] = OrderedDict()  # by name

    def ask(self, draw: Draw, waiter: Waiter) -> None:
        if first := self._firsts.get(draw.name):
            waiter(first)
        elif asked := self._asked.get(draw.name):
            asked[1].append(waiter)
        else:
            self._asked[draw.name] = draw, [waiter]
            self._send(draw)

    def answered(self, first: Draw) -> None:
        if asked := self._asked.pop(first.name, None):
            self._firsts[first.name] = first
            if len(self._firsts) > _MOST_KEPT:
                self._firsts.popitem(last=False)
            for waiter in asked[1]:
                waiter(first)

    def ask_again(self) -> None:
        """The stream is a new one."""
        for draw in [*self._firsts.values(), *(draw for draw, _ in self._asked.values())]:
            self._send(draw)
