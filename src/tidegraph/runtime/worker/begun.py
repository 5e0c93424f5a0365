"""Carry runs' news of their files to the scheduler, and its answers. See ``protocol.begun``."""

import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from tidegraph.protocol.begun import (
    LONGEST_PATH,
    MOST_UNAWAITED,
    Changes,
    Event,
    FileNews,
    FileNewsHeard,
    Heirs,
    Run,
    Unwatched,
)
from tidegraph.protocol.names import client_of

logger = logging.getLogger(__name__)

Waiter = Callable[[FileNewsHeard], object]

_MOST_CLIENTS: Final = 1024
_MOST_UNANSWERED: Final = 50_000
_MAY_WAIT: Final = Event.INHERITS, Event.BEGINS, Event.CHANGES, Event.ENTERS, Event.MEETS


class NewsSource:
    """An executor or its recorder, either of which a task can make say anything."""

    def __init__(self) -> None:
        self.is_waiting = False
        self._unawaited = 0  # pieces of news, since the last that awaited an answer

    def check(self, news: FileNews, client: int, unanswered: bool) -> None:
        run, about = news.run, news.about
        is_own = client_of(run.graph) == client and not (run.task >> 31 or run.assignment >> 62)
        files, changes = [news.file] if news.file else [], []
        if type(about) is Changes:
            files, changes = [*files, *about.begun, *about.finished], about.changes
        named = [(x.path, x.place) for x in files] + [(x.path, x.place) for x in changes]
        texts = [text for path, place in named for text in (path, *place)]
        self._unawaited = 0 if news.is_awaited else self._unawaited + 1
        is_hasty = self._unawaited > MOST_UNAWAITED
        is_hasty |= news.is_awaited and (unanswered or self.is_waiting)
        if not is_own or is_hasty or max(map(len, texts), default=0) > 2 * LONGEST_PATH:
            raise ValueError("impossible news of a file")

    def waiter(self, news: FileNews, pass_on: Waiter) -> Waiter:
        def answered(heard: FileNewsHeard) -> None:
            self.is_waiting = False
            pass_on(heard)

        self.is_waiting |= news.is_awaited
        return answered if news.is_awaited else bool


class FileReports:
    def __init__(self, send: Callable[[FileNews | Unwatched], None]) -> None:
        self.heirs = defaultdict[int, set[int]](set)  # assignments, by graph
        self.editions: dict[int, int] = {}  # by client
        self._send = send
        self._unwatched = ""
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
        news = replace(news, request=next(self._requests), time=time.time())
        if news.event is Event.DIED:
            # It may be started again here, as may those in the queue, with no word of warning.
            self.heirs[news.run.graph].add(news.run.assignment)
            self._revise(news.run.graph, -news.request)
        self._asked[news.request] = news, waiter
        self._send(news)

    def note_watching(self, unwatched: str) -> None:
        """As each executor starts."""
        if unwatched != self._unwatched:
            self._unwatched = unwatched
            self._send(Unwatched(unwatched))
            if unwatched:
                logger.warning("Tasks' files cannot be watched here: %s", unwatched)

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
        if self._unwatched:
            self._send(Unwatched(self._unwatched))
        for news, _ in self._asked.values():
            self._send(news)

    def _revise(self, graph: int, edition: int) -> None:
        self.editions.pop(client := client_of(graph), None)
        self.editions[client] = edition
        if len(self.editions) > _MOST_CLIENTS:
            del self.editions[next(iter(self.editions))]
