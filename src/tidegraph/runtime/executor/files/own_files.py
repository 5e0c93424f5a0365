"""The remote files and the Zarr stores that a run is seen to begin, and when each is whole.

A closed upload is whole, unless an exception closed it or it was only let go.
"""

import functools
import itertools
import os
import time
from dataclasses import dataclass
from typing import Final

from tidegraph.protocol.begun import BegunFile, Event, Sight, Start
from tidegraph.runtime.executor.files import half_files, remote_files
from tidegraph.runtime.executor.files.file_news import Teller
from tidegraph.runtime.executor.files.file_watch import Closing, Finish, Use
from tidegraph.runtime.executor.files.left_files import around

_UNTOUCHED: Final = Sight(0, 0, 0, 0)  # any object, until an upload is closed over it
_BEGINNINGS: Final = Use.REPLACE, Use.CREATE, Use.UPDATE, Use.FILL, Use.ROOT


@dataclass(eq=False)
class _Begun:
    file: BegunFile  # as the scheduler has it
    is_closed: bool = False


class OwnFiles:
    """Of one run."""

    def __init__(self, teller: Teller) -> None:
        self.has_written = self.has_failed = False
        self._teller = teller
        self._open: dict[str, _Begun] = {}  # a store's mere folder has a slash at its end

    def files(self) -> list[BegunFile]:
        return [begun.file for begun in self._open.values()]

    def has_unclosed(self) -> bool:
        return any(x.file.is_remote and not x.is_closed for x in self._open.values())

    def begin(self, path: str, use: Use) -> Finish | None:
        if use is Use.EXPECT:  # what is seen to be written there has a record of its own
            return self._begin(path, Start.POSSIBLE, f"{path}\0")
        if use not in _BEGINNINGS:
            return None
        if (known := self._open.get(path)) and known.is_closed:
            self._open[path] = begun = _Begun(known.file)
            return functools.partial(self._closed, path, begun)
        # Any write to a store settles that record, so each new array needs its own.
        if (outer := next(around(path, self._open), None)) and (
            outer == path or use is not Use.FILL or self._open[outer].file.start is Start.EMPTIED
        ):
            return None
        self.has_written = True
        is_local = path.startswith("/")
        is_there = is_local and os.path.exists(path)
        if use is Use.ROOT:
            is_new = not (f"{path}/" in self._open or is_there)
            return self._begin(path, Start.PARTIAL, f"{path}/") if is_new else None
        if is_there and use is Use.REPLACE:
            return self._begin(path, Start.EMPTIED, path)
        if use is not Use.FILL and (is_there if is_local else use is Use.UPDATE):
            return None
        return self._begin(path, Start.PARTIAL, path)

    def fail(self) -> None:
        """Nothing that is closed from now on is whole."""
        self.has_failed = True
        for begun in self._open.values():
            self._spoil(begun)

    def _spoil(self, begun: _Begun) -> None:
        """Part of its upload may be about to replace the object."""
        if begun.file.before:
            begun.file = begun.file._replace(before=None)
            self._teller.put(Event.AMENDS, file=begun.file)

    def _begin(self, path: str, start: Start, name: str) -> Finish:
        is_atomic = not path.startswith("/") and remote_files.is_atomic()
        for _ in range(2):
            file = half_files.describe(path, start)._replace(
                before=_UNTOUCHED if is_atomic else None
            )
            self._teller.ask(Event.BEGINS, file)
            if time.time() <= file.time + 1:  # or else an heir may have run since
                break
        self._open[name] = begun = _Begun(file)
        return functools.partial(self._closed, name, begun)

    def _closed(self, name: str, begun: _Begun, closing: Closing) -> None:
        if self._open.get(name) is not begun or begun.is_closed or self.has_failed:
            return
        if closing.error is not None or closing.is_cut:
            begun.is_closed = True
            self._spoil(begun)
            return
        since = itertools.takewhile(name.__ne__, reversed(self._open))
        for own in [x for x in since if x.startswith(f"{name}/")] + [name]:
            self._teller.ask(Event.FINISHED, self._open.pop(own).file)
