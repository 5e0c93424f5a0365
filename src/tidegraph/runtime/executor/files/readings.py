"""What a run has read of its graph's Zarr targets. See ``core.files.readings``."""

from itertools import islice
from typing import Final

from tidegraph.errors import GraphError
from tidegraph.protocol.begun import Event, Readings
from tidegraph.runtime.executor.files.file_news import Teller

_MOST_IN_A_MESSAGE: Final = 10_000


class OwnReadings:
    """Of one run. Only its first read of each part counts, since it may write there itself."""

    def __init__(self, teller: Teller) -> None:
        self._teller = teller
        self._arrays: dict[int, str] = {}  # by part
        self._unconfirmed: dict[int, int] = {}

    @property
    def is_due(self) -> bool:
        return bool(self._unconfirmed)

    def note(self, part: int, digest: int, array: str) -> None:
        if part not in self._arrays:
            self._arrays[part], self._unconfirmed[part] = array, digest

    def confirm(self) -> None:
        """Before the run stores anything, and as it returns."""
        while some := dict(islice(self._unconfirmed.items(), _MOST_IN_A_MESSAGE)):
            if (part := self._teller.ask(Event.HAS_READ, about=Readings(some)).reread) is not None:
                raise GraphError(
                    f"this task has to run again, but its graph has since stored to "
                    f"{self._arrays[part]}, which it reads. That would apply it twice, so save to "
                    "another array"
                )
            for part in some:
                del self._unconfirmed[part]
