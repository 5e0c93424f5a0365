"""Tell the scheduler of the running task's files, by way of the worker. See ``protocol.begun``."""

import os
import signal
from collections.abc import Callable

from tidegraph.protocol.begun import (
    MOST_UNAWAITED,
    Aside,
    BegunFile,
    Changes,
    Event,
    FileNews,
    FileNewsHeard,
    Readings,
    Run,
    Settlement,
    Sought,
)
from tidegraph.runtime.executor.channel import Channel

_About = Changes | Settlement | Aside | Readings | Sought | None


class Teller:
    def __init__(
        self, channel: Channel, run: Callable[[], Run], await_lease: Callable[[], None]
    ) -> None:
        self._channel, self._run, self._await_lease = channel, run, await_lease
        self._unawaited = 0

    def ask(
        self, event: Event, file: BegunFile | None = None, call: int = 0, about: _About = None
    ) -> FileNewsHeard:
        """Like ``put``, but raises if the run may not go on."""
        if (heard := self.put(event, about, file, call)).is_superseded:
            if event in (Event.BEGINS, Event.FINISHED):
                os.kill(os.getpid(), signal.SIGKILL)  # an exception would complete its half uploads
            raise InterruptedError("this run has been cancelled or replaced, so may begin no file")
        return heard

    def put(
        self, event: Event, about: _About = None, file: BegunFile | None = None, call: int = 0
    ) -> FileNewsHeard:
        """Waits until it is durable."""
        heard = self._ask(FileNews(self._run(), event, file, call=call, about=about))
        if not heard.is_superseded:
            self._await_lease()
        return heard

    def tell(self, event: Event, file: BegunFile | None = None, about: _About = None) -> None:
        if self._unawaited >= MOST_UNAWAITED:
            self._ask(FileNews(self._run(), Event.PAUSES))
        self._unawaited += 1
        self._channel.send(FileNews(self._run(), event, file, is_awaited=False, about=about))

    def _ask(self, news: FileNews) -> FileNewsHeard:
        heard, _ = self._channel.ask(news)
        assert isinstance(heard, FileNewsHeard)
        self._unawaited = 0
        return heard
