"""Forward what tasks print and warn, at a rate that cannot swamp the scheduler."""

import contextlib
import io
import sys
import warnings
from collections.abc import Callable
from typing import Any, Final

from tidegraph.protocol.wire import Printed
from tidegraph.runtime.executor.journal import clock
from tidegraph.values import hot_keys

_BURST: Final = 200.0
_PER_SECOND: Final = 20.0
_MOST_CHARACTERS: Final = 8192


class Allowance:
    """A burst at first, and then a trickle. By default, one graph's share of messages."""

    def __init__(self, burst: float = _BURST, per_second: float = _PER_SECOND) -> None:
        self.dropped = 0
        self._burst = self._left = burst
        self._per_second = per_second
        self._since = clock()

    def take(self, amount: int = 1) -> bool:
        now = clock()
        self._left = min(self._burst, self._left + (now - self._since) * self._per_second)
        self._since = now
        if self._left < amount:
            self.dropped += 1
            return False
        self._left -= amount
        return True


class Printer:
    """Takes over ``sys.stdout``, ``sys.stderr`` and the showing of warnings."""

    def __init__(
        self, send: Callable[[Printed], None], speaker: Callable[[], tuple[int, int, Allowance]]
    ) -> None:
        self._send = send
        self._speaker = speaker
        self._forwarding = True
        self._originals = {"stdout": sys.stdout, "stderr": sys.stderr}
        self._streams = [self._open(name) for name in self._originals]
        self._show_warning = warnings.showwarning
        self.take_over()

    def take_over(self) -> None:
        """This also undoes whatever another graph's tasks have replaced or closed."""
        for index, name in enumerate(self._originals):
            try:
                self._streams[index].flush()
            except ValueError:
                self._streams[index] = self._open(name)
        sys.stdout, sys.stderr = self._streams
        warnings.showwarning = self._warned

    def flush(self) -> None:
        for stream in self._streams:
            try:  # noqa: SIM105 (this runs for every batch)
                stream.flush()
            except ValueError:  # a task closed it
                pass

    def stop(self) -> None:
        """In a task's own child process, output goes where the worker's does."""
        self._forwarding = False
        warnings.showwarning = self._show_warning

    def say(self, stream: str, text: str, category: str = "") -> bool:
        """False if it should be written locally instead."""
        if not self._forwarding:
            return False
        graph, task, allowance = self._speaker()
        if allowance.take():
            if len(text) > _MOST_CHARACTERS:
                text = f"{text[:_MOST_CHARACTERS]} [...]\n"
            self._send(Printed(graph, task, stream, _sendable(text), category))
        elif allowance.dropped == 1:
            notice = "[tasks are printing too fast, so some of their output is left out]\n"
            self._send(Printed(graph, task, "stderr", notice))
        return True

    def report_hot_key(self, key: str, rows: int) -> None:
        """A split says this once at most, so it takes nothing of the allowance."""
        if self._forwarding:
            graph, task, _ = self._speaker()
            text = _sendable(key[:_MOST_CHARACTERS])
            self._send(Printed(graph, task, hot_keys.STREAM, text, str(rows)))

    def _open(self, name: str) -> io.TextIOWrapper:
        raw = _Forwarder(self, name, self._originals[name])
        return io.TextIOWrapper(raw, "utf-8", "backslashreplace", line_buffering=True)

    def _warned(
        self, message: Warning | str, category: type[Warning], *place: Any, **named: Any
    ) -> None:
        self.say("warning", str(message), f"{category.__module__}.{category.__name__}")


def _sendable(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()


class _Forwarder(io.BufferedIOBase):
    def __init__(self, printer: Printer, name: str, original: Any) -> None:
        self.name = name
        self._printer = printer
        self._original = original

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return int(self._original.fileno())

    def write(self, data: Any) -> int:
        text = str(data, "utf-8", "replace")
        if text and not self._printer.say(self.name, text):
            with contextlib.suppress(OSError, AttributeError):
                self._original.write(text)
                self._original.flush()
        return memoryview(data).nbytes
