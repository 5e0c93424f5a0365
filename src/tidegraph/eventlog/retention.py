"""Keep logs within their size limit. The oldest go first, and what is left always replays."""

import contextlib
import errno
import fcntl
import math
import os
import shutil
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Final

from tidegraph.eventlog import snapshots
from tidegraph.eventlog.layout import (
    EVENTS,
    LOCK,
    NAMES,
    SNAPSHOT,
    segment_file,
    segment_numbers,
)

_BESIDE_STATE: Final = ".beside-state"
_STATE_BYTES: Final = 2 << 30  # or half of a smaller disk
_CLAIM_TRIES: Final = 100
_CLAIM_PAUSE: Final = 0.01


def note_state(folder: Path, state: Path | None) -> None:
    """Tell all who log to this folder whether its disk is the state's, which comes first."""
    with contextlib.suppress(OSError):
        folder.mkdir(parents=True, exist_ok=True)
        if state is not None and state.stat().st_dev == folder.stat().st_dev:
            (folder / _BESIDE_STATE).touch()
        else:
            (folder / _BESIDE_STATE).unlink(missing_ok=True)


def room_in(folder: Path) -> float:
    """How much more the logs there may take without crowding the state."""
    with contextlib.suppress(OSError):
        if (folder / _BESIDE_STATE).exists() and (disk := os.statvfs(folder)).f_blocks:
            spare = min(_STATE_BYTES, disk.f_blocks * disk.f_frsize // 2)
            return disk.f_bavail * disk.f_frsize - spare
    return math.inf


def require_room(folder: Path) -> None:
    if room_in(folder) < 0:
        raise OSError(errno.ENOSPC, "what is left of the disk is kept for the scheduler's state")


def claim(log: Path) -> int:
    """Create a log's folder, and mark it as being written until the descriptor is closed.

    A sweep holds its lock for a moment. A worker that had this number before a power cut may go on.
    """
    log.mkdir(parents=True, exist_ok=True)
    fd = os.open(log / LOCK, os.O_RDWR | os.O_CREAT, 0o644)
    for _ in range(_CLAIM_TRIES):
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(_CLAIM_PAUSE)
            continue
        except OSError:
            pass  # without locks, ``sweep`` takes every log to be alive
        return fd
    os.close(fd)
    raise OSError(errno.EBUSY, f"another process is writing {log}")


def size_of(log: Path) -> int:
    return sum(_file_size(path) for path in log.iterdir())


def prune(log: Path, limit: int, names_until: Mapping[int, float]) -> None:
    """Remove old segments until ``limit`` is met, or only the newest snapshot's are left.

    ``names_until`` has the last segment that each names file helps to explain, where known.
    """
    size = size_of(log)
    for start in segment_numbers(log, SNAPSHOT):
        if size <= limit:
            break
        if not snapshots.is_complete(segment_file(log, start, SNAPSHOT)):
            continue
        # Events go first, newest first, so that being killed here leaves none stranded.
        for suffix in (EVENTS, SNAPSHOT, NAMES):
            for number in reversed(segment_numbers(log, suffix)):
                needed_until = names_until.get(number, math.inf) if suffix == NAMES else number
                if needed_until < start:
                    path = segment_file(log, number, suffix)
                    size -= _file_size(path)
                    path.unlink(missing_ok=True)


def sweep(folder: Path, kind: str, limit: int) -> None:
    """Bring the logs of ended processes of one kind within ``limit`` together."""
    with (folder / f".{kind}-sweep").open("a") as turn:
        # Hundreds of workers can start in one folder at once, and one sweep does for them all.
        if not _try_lock(turn.fileno()):
            return
        ended = [log for log in folder.glob(f"{kind}-[0-9]*") if _has_ended(log)]
        room = limit
        for log in sorted(ended, key=_last_written, reverse=True):
            prune(log, room, {})
            newest = room == limit
            room -= size_of(log)
            # The latest is the one most likely to explain a crash, so it stays at any size.
            if room < 0 and not newest:
                shutil.rmtree(log)


def _has_ended(log: Path) -> bool:
    try:
        with (log / LOCK).open("r+") as lock:
            return _try_lock(lock.fileno())
    except OSError:
        return False


def _try_lock(fd: int) -> bool:
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return False
    return True


def _last_written(log: Path) -> float:
    return max(path.stat().st_mtime for path in log.iterdir())


def _file_size(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0
