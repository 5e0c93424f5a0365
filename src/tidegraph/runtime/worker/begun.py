"""Carry runs' news of their files to the scheduler, and its answers. See ``protocol.begun``."""

import itertools
from collections import defaultdict
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from tidegraph.protocol.begun import Event, FileNews, FileNewsHeard, Heirs, Run
from tidegraph.protocol.names import client_of

Waiter = Callable[[FileNewsHeard], object]

_MOST_CLIENTS: Final = 1024
_MOST_UNANSWERED: Final = 50_000
_MAY_WAIT: Final = Event.INHERITS, Event.BEGINS, Event.ENTERS, Event.MEETS


class FileReports:
    def __init__(self, send: Callable[[FileNews], None]) -> None:
        self.heirs = defaultdict[int, set[int]](set)  # assignments, by graph
        self.editions: dict[int, int] = {}  # by client
        self._send = send
        self._requests = itertools.count(1)
        self._asked: dict[int, tuple[FileNews, Waiter]] = {}  # by request

    def warned(self, heirs: Heirs) -> None:
        self.heirs[heirs.graph].update(heirs.assignments)
        if heirs.edition:
            self._revise(heirs.graph, heirs.edition)

    def tell(self, news: FileNews, waiter: Waiter) -> None:
        if news.event is Event.PAUSES and len(self._asked) < _MOST_UNANSWERED:
            waiter(FileNewsHeard(0))
            return
        news = replace(news, request=next(self._requests))
        if news.event is Event.DIED:
            # It may be started again here, as may those in the queue, with no word of warning.
            self.heirs[news.run.graph].add(news.run.assignment)
            self._revise(news.run.graph, -news.request)
        self._asked[news.request] = news, waiter
        self._send(news)

    def died(self, run: Run) -> None:
        self._asked = {
            n: (news, waiter)
            for n, (news, waiter) in self._asked.items()
            if news.run != run or news.event not in _MAY_WAIT or not news.is_awaited
        }
        self.tell(FileNews(run, Event.DIED), bool)

    def answered(self, heard: FileNewsHeard) -> None:
        if asked := self._asked.pop(heard.request, None):
            asked[1](heard)

    def ask_again(self) -> None:
        """The stream is a new one."""
        for news, _ in self._asked.values():
            self._send(news)

    def _revise(self, graph: int, edition: int) -> None:
        self.editions.pop(client := client_of(graph), None)
        self.editions[client] = edition
        if len(self.editions) > _MOST_CLIENTS:
            del self.editions[next(iter(self.editions))]
