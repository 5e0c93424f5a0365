"""Tell the scheduler of the running task's files, by way of the worker. See ``protocol.begun``."""

import time
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.begun import MOST_UNAWAITED, BegunFile, Event, FileNews, FileNewsHeard, Run
from tidegraph.runtime.executor.channel import Channel

_STOP_SECONDS: Final = 5.0


class Teller:
    def __init__(
        self,
        channel: Channel,
        run: Callable[[], Run],
        await_lease: Callable[[], None],
        is_stopped: Callable[[], bool],
    ) -> None:
        self._channel, self._run, self._await_lease = channel, run, await_lease
        self._is_stopped = is_stopped  # if so, its cleaning up is neither refused nor kept waiting
        self._unawaited = 0

    def ask(self, event: Event, file: BegunFile | None = None, call: int = 0) -> FileNewsHeard:
        """Waits until it is durable."""
        if self._is_stopped() and event is not Event.ASKS:
            self.tell(event, file)
            return FileNewsHeard(0)
        heard = self._ask(FileNews(self._run(), event, file, call=call))
        if heard.is_superseded:
            if event in (Event.BEGINS, Event.FINISHED):
                self._await_stop()
            raise InterruptedError("this run has been cancelled or replaced, so may begin no file")
        self._await_lease()
        return heard

    def tell(self, event: Event, file: BegunFile | None = None, *, waits: bool = False) -> None:
        """It is never refused."""
        if self._unawaited >= MOST_UNAWAITED:
            self._ask(FileNews(self._run(), Event.PAUSES))
        if waits and not self._is_stopped():
            self._ask(FileNews(self._run(), event, file))
            self._await_lease()
        else:
            self._unawaited += 1
            self._channel.send(FileNews(self._run(), event, file, is_awaited=False))

    def _await_stop(self) -> None:
        """Had it begun to unwind from our error, that would cut into its cleaning up."""
        deadline = time.monotonic() + _STOP_SECONDS
        while not self._is_stopped() and time.monotonic() < deadline:
            time.sleep(0.01)

    def _ask(self, news: FileNews) -> FileNewsHeard:
        heard, _ = self._channel.ask(news)
        assert isinstance(heard, FileNewsHeard)
        self._unawaited = 0
        return heard
