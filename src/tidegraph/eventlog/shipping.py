"""Mirror a log to another folder, because a preempted machine takes its disk along.

Every file of a log only grows, so shipping is appending what the copy lacks. Files go in the
order they were written: whenever this process dies, the copy is a log with at most a torn tail.
"""

import contextlib
import logging
import os
import shutil
import threading
from pathlib import Path

from tidegraph.eventlog import retention, snapshots
from tidegraph.eventlog.layout import LOCK, SNAPSHOT

logger = logging.getLogger(__name__)


class Shipper:
    """Has a thread of its own, so that shared storage which hangs holds up nothing else."""

    def __init__(self, log: Path, folder: Path, interval: float, kind: str, limit: int) -> None:
        self.problem: str | None = None
        self._log = log
        self._copy = folder / log.name
        self._interval = interval
        self._kind = kind
        self._limit = limit
        self._lock: int | None = None
        self._shipped: dict[str, int] = {}
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._run, name="log-shipper", daemon=True)
        self._thread.start()

    def close(self, timeout: float) -> None:
        """Ship what is left, if that can be done in time."""
        self._closing.set()
        self._thread.join(timeout)

    def _run(self) -> None:
        closing = False
        while not closing:
            closing = self._closing.wait(self._interval)
            try:
                self._ship()
            except OSError as error:
                if self.problem is None:
                    logger.error("cannot ship the event log to %s: %s", self._copy, error)
                self.problem = f"cannot ship to {self._copy}: {error}"
                self._let_go()
            else:
                if self.problem is not None:
                    logger.info("shipping the event log to %s again", self._copy)
                self.problem = None
        self._let_go()

    def _let_go(self) -> None:
        """Assume nothing about the copy next time: the storage may come back empty."""
        self._shipped.clear()
        if self._lock is not None:
            with contextlib.suppress(OSError):
                os.close(self._lock)
            self._lock = None

    def _ship(self) -> None:
        if self._lock is None:
            self._lock = retention.claim(self._copy)
            retention.sweep(self._copy.parent, self._kind, self._limit)
            self._shipped = {path.name: path.stat().st_size for path in _files(self._copy)}
        files = _files(self._log)
        gone = self._shipped.keys() - {path.name for path in files}
        for path in files:
            if not self._append(path):
                return  # pruned under our hands; the listing is out of date
            # Until a snapshot has arrived whole, the older segments are all that replays.
            if gone and path.suffix == SNAPSHOT and snapshots.is_complete(self._copy / path.name):
                for name in sorted(gone, reverse=True):
                    (self._copy / name).unlink(missing_ok=True)
                    del self._shipped[name]
                gone.clear()

    def _append(self, path: Path) -> bool:
        try:
            source = path.open("rb")
        except FileNotFoundError:
            return False
        with source:
            if os.fstat(source.fileno()).st_size > self._shipped.get(path.name, 0):
                retention.require_room(self._copy.parent)
                with (self._copy / path.name).open("ab") as target:
                    source.seek(target.tell())
                    shutil.copyfileobj(source, target)
                    target.flush()
                    os.fsync(target.fileno())
                    self._shipped[path.name] = target.tell()
        return True


def _files(log: Path) -> list[Path]:
    """By segment, and within one its snapshot and names ahead of its events."""
    files = [path for path in log.glob("*") if path.name != LOCK]
    return sorted(sorted(files, reverse=True), key=lambda path: path.stem)
