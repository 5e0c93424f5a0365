"""Carry runs' news of their files to the scheduler, and its answers. See ``protocol.begun``."""

import itertools
from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from tidegraph.protocol.begun import Event, FileNews, FileNewsHeard, Run

Waiter = Callable[[FileNewsHeard], object]


class FileReports:
    def __init__(self, send: Callable[[FileNews], None]) -> None:
        self.heirs = defaultdict[int, set[int]](set)  # assignments, by graph
        self._send = send
        self._requests = itertools.count(1)
        self._asked: dict[int, tuple[FileNews, Waiter]] = {}  # by request

    def tell(self, news: FileNews, waiter: Waiter) -> None:
        news = replace(news, request=next(self._requests))
        if news.event is not Event.ADDS:
            self._asked[news.request] = news, waiter
        self._send(news)

    def died(self, run: Run) -> None:
        """This worker may start the same assignment again, without a word from the scheduler."""
        self.heirs[run.graph].add(run.assignment)
        self._asked = {
            n: asked for n, asked in self._asked.items() if not _would_begin(asked[0], run)
        }
        self.tell(FileNews(run, Event.DIED), bool)

    def answered(self, heard: FileNewsHeard) -> None:
        if asked := self._asked.pop(heard.request, None):
            asked[1](heard)

    def ask_again(self) -> None:
        """The stream is a new one."""
        for news, _ in self._asked.values():
            self._send(news)


def _would_begin(news: FileNews, run: Run) -> bool:
    return news.run == run and news.event in (Event.INHERITS, Event.BEGINS)
