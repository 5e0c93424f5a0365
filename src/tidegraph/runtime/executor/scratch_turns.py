"""Have a machine's runs take turns at a path that each writes, as they would serially.

A turn lasts from a run's first write to its end. The holder may be paused, or be waiting for the
waiter, so a wait has a limit. A run then goes on beside it, and neither can trust what it reads.
A file that the run read first takes no turn, nor does one under the analyst's own lock.
"""

import collections
import contextlib
import dataclasses
import os
import re
import secrets
import time
from collections.abc import Iterator
from typing import Final

from tidegraph.graph.recipes.sources import Version, version_of
from tidegraph.runtime.executor import name_locks
from tidegraph.runtime.executor.file_watch import Use

HOLDER_SECONDS = 120.0  # that a run waits for one turn of another's
INPUT_SECONDS = 10.0  # and in all, for programs' arguments that stay as they are
_POLL_SECONDS: Final = 0.01
_MOST_TURNS: Final = 64  # of one run, since the kernel keeps all locks in one list
_MOST_KNOWN: Final = 1024
_WRITES: Final = Use.REPLACE, Use.RAW, Use.REDIRECT, Use.FILL
_REPORT: Final = re.compile(
    r"(?<![a-z])(status|progress|heartbeat|log|done|readme)(?![a-z])|\.png$", re.IGNORECASE
)
_READ_IN_SIGHT: Final = ".json", ".yaml", ".yml", ".npy", ".npz", ".pkl", ".pickle"


@dataclasses.dataclass
class _Turn:
    token: int  # 0 if the run has gone on beside the holder
    version: Version  # as it began
    is_crowded: bool
    is_written: bool = False
    is_read: bool = False  # since then


class ScratchTurns:
    def __init__(self) -> None:
        self.held: dict[str, _Turn] = {}  # by this run
        self.read_first: set[str] = set()  # likewise. Those are shared on purpose
        self._harmless = collections.deque[tuple[str, bool]](
            maxlen=_MOST_KNOWN
        )  # if written, or not
        self._passed_over: list[str] = []  # the locks that tell holders so

    def use(self, path: str, use: Use) -> None:
        """Before it happens. This may wait."""
        if path not in self.held and path not in self.read_first:
            if use is Use.READ:
                self.read_first.add(path)
            elif self._needs_turn(path, use) and not name_locks.has_own_lock():
                with contextlib.suppress(OSError):  # this machine has no such locks
                    self.held[path] = self._await_turn(path, use)
        if turn := self.held.get(path):
            turn.is_written = turn.is_written or version_of(path) != turn.version
            turn.is_read |= turn.is_written and use in (Use.READ, Use.PASS)
            turn.is_written |= use in _WRITES

    def doubtful(self) -> Iterator[str]:
        """The paths that this run wrote and read while another may have written them."""
        for path, turn in self.held.copy().items():
            if turn.is_read and (turn.is_crowded or self._is_passed_over(path, turn.token)):
                yield path

    def learn(self) -> None:
        """From a run that has succeeded: the paths that it only read, or only wrote."""
        for path, turn in self.held.copy().items():
            if not turn.is_written and version_of(path) == turn.version:
                self._harmless.append((path, False))
            elif not turn.is_read and path.endswith(_READ_IN_SIGHT):
                self._harmless.append((path, True))

    def release(self) -> None:
        self.read_first.clear()
        while self.held:
            path, turn = self.held.popitem()
            with contextlib.suppress(OSError):  # a task has closed the descriptor
                name_locks.release(path if turn.token else _beside(path, 0))

    def _needs_turn(self, path: str, use: Use) -> bool:
        if use not in (*_WRITES, Use.PASS, Use.REMOVE) or len(self.held) >= _MOST_TURNS:
            return False
        if _REPORT.search(os.path.basename(path)) or (path, use is not Use.PASS) in self._harmless:
            return False
        return not (use is Use.PASS and os.path.isdir(path))

    def _await_turn(self, path: str, use: Use) -> _Turn:
        token, first = 1 + secrets.randbelow(name_locks.TOKENS), version_of(path)
        holder, may_be_input = 0, use is Use.PASS
        began = since = time.monotonic()
        for_input = INPUT_SECONDS * all(x.token for x in self.held.copy().values())
        while not name_locks.take(path, token):
            if holder != (holder := name_locks.holder(path)):
                since = time.monotonic()
            may_be_input = may_be_input and version_of(path) == first
            limit = began + for_input if may_be_input else since + HOLDER_SECONDS
            if time.monotonic() > limit or (holder and self._is_passed_over(path, holder)):
                return self._pass_over(path)
            time.sleep(_POLL_SECONDS)
        return _Turn(token, version_of(path), bool(name_locks.holder(_beside(path, 0))))

    def _is_passed_over(self, path: str, token: int) -> bool:
        return (name := _beside(path, token)) in self._passed_over or bool(name_locks.holder(name))

    def _pass_over(self, path: str) -> _Turn:
        """One lock tells later holders during this run, and one the present holder after it too."""
        name_locks.share(_beside(path, 0))
        if (holder := name_locks.holder(path)) and _beside(path, holder) not in self._passed_over:
            name_locks.share(_beside(path, holder))
            self._passed_over.append(_beside(path, holder))
            if len(self._passed_over) > _MOST_TURNS:
                name_locks.release(self._passed_over.pop(0))
        return _Turn(0, version_of(path), is_crowded=True)


def _beside(path: str, token: int) -> str:
    return f"{token}:{path}"
