"""Tell the scheduler of the running task's files, by way of the worker. See ``protocol.begun``."""

from collections.abc import Callable

from tidegraph.protocol.begun import MOST_UNAWAITED, BegunFile, Event, FileNews, FileNewsHeard, Run
from tidegraph.runtime.executor import unwinding
from tidegraph.runtime.executor.channel import Channel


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
                unwinding.begin_now()  # or its signal would cut into the cleaning up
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

    def is_over(self, other: Run) -> bool:
        """Waits while that run's worker is silent."""
        return not self._is_stopped() and self._ask(FileNews(other, Event.IS_MISSED)).is_superseded

    def _ask(self, news: FileNews) -> FileNewsHeard:
        heard, _ = self._channel.ask(news)
        assert isinstance(heard, FileNewsHeard)
        self._unawaited = 0
        return heard
