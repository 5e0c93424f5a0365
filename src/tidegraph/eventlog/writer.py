"""Step a core, and log each step before anyone can act on it."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, Generic, Protocol, TypeVar

import msgspec
from xxhash import xxh3_64_intdigest

from tidegraph.eventlog.layout import RAISED, LogSettings, Resumed
from tidegraph.eventlog.segments import Segments
from tidegraph.protocol.begun import FileSettings
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.protocol.worker_io import WorkerSettings

_encode: Final = msgspec.msgpack.Encoder().encode

_Stimuli = TypeVar("_Stimuli", contravariant=True)
_Instructions = TypeVar("_Instructions", covariant=True)
_Settings = TypeVar("_Settings", SchedulerSettings, WorkerSettings, FileSettings)


class Core(Protocol[_Stimuli, _Instructions]):
    def step(self, now: float, stimuli: _Stimuli, /) -> _Instructions: ...


_Core = TypeVar("_Core", bound=Core[Any, Any], covariant=True)


def digest(instructions: object) -> int:
    return xxh3_64_intdigest(_encode(instructions))


class LoggedCore(Generic[_Core]):
    """One incarnation of a core, with its log. Use it from one thread.

    ::

        logged = LoggedCore(WorkerCore, settings, epoch, LogSettings(folder))
        instructions = logged.step(now, stimuli)
        logged.core.counters  # read the core freely, but never step it directly
        logged.close()

    No method raises because of the disk. Stimuli must be true to their annotations: an ``int``
    in a ``float`` field is replayed as a float, and changes the digest of what repeats it.

    A core that can grow to gigabytes should come with ``weigh``, which estimates its bytes.
    """

    def __init__(
        self,
        make_core: Callable[[_Settings], _Core],
        settings: _Settings,
        epoch: int,
        log: LogSettings,
        weigh: Callable[[], int] = lambda: 0,
        resumed: Resumed | None = None,
    ) -> None:
        # Give the core its settings exactly as a replay will read them.
        settings = msgspec.msgpack.decode(_encode(settings), type=type(settings))
        self.core: _Core = resumed.core if resumed else make_core(settings)
        self.also_to: Callable[[float, int, bytes], None] | None = None  # a second log
        self._weigh = weigh
        self._log = None
        if log.folder is not None:
            self._log = Segments(log.folder, log, epoch, settings, resumed)

    @property
    def path(self) -> Path | None:
        """This incarnation's own folder, inside the log folder."""
        return None if self._log is None else self._log.path

    @property
    def problem(self) -> str | None:
        """Why the log is not being written or shipped at present, if it is not."""
        return None if self._log is None else self._log.problem

    def step(
        self: "LoggedCore[Core[_Stimuli, _Instructions]]", now: float, stimuli: _Stimuli
    ) -> _Instructions:
        """Step the core. If it raises, the stimuli that made it do so are logged first."""
        log = self._log
        if log is None and self.also_to is None:
            return self.core.step(now, stimuli)
        if log is not None and log.written >= log.rotate_at:
            log.rotate(now, self.core, self._weigh())
        payload = _encode(stimuli)
        mark = RAISED
        try:
            instructions = self.core.step(now, stimuli)
            mark = digest(instructions)
        finally:
            if log is not None:
                log.append_step(now, mark, payload)
        if self.also_to is not None:
            self.also_to(now, mark, payload)
        return instructions

    def rotate_if_due(self, now: float) -> bool:
        """Do what the next step would do first, and say whether a new segment has begun."""
        log = self._log
        if log is None or log.written < log.rotate_at:
            return False
        return log.rotate(now, self.core, self._weigh())

    def catch_up(self, now: float) -> None:
        """Write some of what a full disk left waiting. Each step does this too."""
        if self._log is not None:
            self._log.catch_up(now)

    def save_names(self, graph: int, blob: int, data: bytes) -> None:
        """Keep a blob of a graph's key names, or its next piece, for those who read the log."""
        if self._log is not None:
            self._log.append_names(graph, blob, data)

    def release_names(self, graph: int) -> None:
        """The graph is over, so its names need only last as long as its steps do."""
        if self._log is not None:
            self._log.release_names(graph)

    def close(self) -> None:
        if self._log is not None:
            self._log.close()
            self._log = None
