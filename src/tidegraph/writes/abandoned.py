"""Let other processes know a skeleton for what it is, and put back the file that it displaced.

While a skeleton waits to be filled, a *notice* beside it says whose it is. Whoever is to deal with
the previous file first renames that notice into the folder that holds it, so only one does.

A file that is being written in place has a notice too, as has a skeleton that is being made.
Nothing can prove what its dead writer has left there, so it is not put back, but refused.
"""

import contextlib
import ctypes
import filecmp
import functools
import json
import os
import socket
import stat
import struct
import threading
import time
from typing import Final, NamedTuple

from tidegraph.writes import cleanup, rivals, staging

ADDED: Final = "added"
"""A file in that folder: somebody has added to the skeleton, and it is now another inode."""

FIRST: Final = "first"
"""Another: there was no file before the skeleton."""

BEGAN: Final = "began"
"""Another, as old as the save. There is none if it is made in place, to a file that is older."""

BORN: Final = "born"
"""Another, for a save in place: it says when that file was made."""

_TOUCH_SECONDS: Final = 5.0
_SILENCE: Final = 120.0  # after which a process on another machine is taken to have died
_SLACK_SECONDS: Final = 2.0  # between the clocks of one file system's servers
_AT_CWD, _BIRTH_TIME, _BIRTH_AT = -100, 0x800, 80  # of statx

_own: Final[set[str]] = set()
_touching: Final = threading.Lock()


class Notice(NamedTuple):
    folder: str
    # Its size and time, since two machines need not agree on its inode. None while it is written.
    skeleton: list[int] | None
    host: str
    boot: str
    namespace: str
    process: int

    @property
    def is_ours(self) -> bool:
        return self[2:] == (*_machine(), os.getpid())


def post(path: str, folder: str, *, is_filling: bool = False) -> None:
    with contextlib.suppress(OSError):  # its folder may be read-only
        skeleton = None if is_filling else (cleanup.signature(path) or [])[1:]
        notice = Notice(folder, skeleton, *_machine(), os.getpid())
        with open(draft := staging.temporary(folder), "w") as file:
            json.dump(notice, file)
        staging.sync(draft)
        staging.commit(rivals.show(draft), cleanup.notice_of(path))
        _own.add(path)
        if _touching.acquire(blocking=False):
            threading.Thread(target=_touch, name="tidegraph-skeletons", daemon=True).start()


def withdraw(path: str, folder: str) -> bool:
    """Whether the folder is still this process's to deal with."""
    _own.discard(path)
    return cleanup.withdraw_notice(folder, path)


def read(path: str) -> Notice | None:
    """Only one that names a folder beside the file, of the same owner."""
    with contextlib.suppress(OSError, ValueError, TypeError), open(cleanup.notice_of(path)) as file:
        notice = Notice(*json.load(file))
        folder = os.path.join(os.path.dirname(path), os.path.basename(notice.folder))
        is_one_owner = os.lstat(folder).st_uid == os.fstat(file.fileno()).st_uid
        if (
            ".tidegraph-" in os.path.basename(folder)
            and is_one_owner
            and not os.path.islink(folder)
        ):
            return notice._replace(folder=folder)
    return None


def settle(path: str, *, replacing: bool) -> Notice | None:
    """Undo another process's skeleton, if that has died or we are replacing it. Else give it."""
    if (notice := read(path)) is None or notice.is_ours:
        return None
    if notice.skeleton is None:
        if not replacing and (advice := _if_half_written(path, notice)):
            raise OSError(
                f"{path} may be half written, since its writer has died. {advice}, "
                "or remove that folder to use the file as it is"
            )
        return None
    is_unfilled = (cleanup.signature(path) or [])[1:] == notice.skeleton
    with contextlib.suppress(OSError):
        if replacing or _has_died(path, notice):
            if is_unfilled and not _may_restore(notice.folder, path):
                return notice
            os.rename(cleanup.notice_of(path), os.path.join(notice.folder, cleanup.TAKEN))
            if is_unfilled:
                cleanup.restore(notice.folder, path)
            staging.discard(notice.folder)
            return None
    return notice if is_unfilled else None


def _if_half_written(path: str, notice: Notice) -> str | None:
    """What to do, if the writer has died and nobody has written since."""
    with contextlib.suppress(OSError):
        last_seen = os.stat(cleanup.notice_of(path)).st_mtime
        exists = os.path.exists(path)
        is_its_work = not exists or os.stat(path).st_mtime < last_seen + 2 * _TOUCH_SECONDS
        with contextlib.suppress(OSError):
            began = os.stat(os.path.join(notice.folder, BEGAN)).st_mtime
            is_its_work &= os.stat(path).st_mtime > began - _SILENCE
        is_its_work &= not _was_made_elsewhere(path, notice.folder)
        if is_its_work and _has_died(path, notice) and not _is_a_strangers(notice.folder, path):
            for name in (cleanup.COPY, cleanup.PREVIOUS):
                if os.path.isfile(kept := os.path.join(notice.folder, name)):
                    is_back = exists and filecmp.cmp(kept, path, shallow=False)
                    return None if is_back else f"What it held before is {kept}: copy that back"
            if exists and os.path.exists(os.path.join(notice.folder, FIRST)):
                return f"It was new, as {notice.folder} says: save it again"
    return None


def note_birth(path: str, folder: str) -> None:
    with open(os.path.join(folder, BORN), "w") as file:
        json.dump(birth_time(path), file)


def _was_made_elsewhere(path: str, folder: str) -> bool:
    """A save writes only a file that it makes, or the one that it found at the path."""
    if not 0 < (birth := birth_time(path)) < birth_time(folder) - _SLACK_SECONDS:
        return False
    with contextlib.suppress(OSError, ValueError), open(os.path.join(folder, BORN)) as file:
        return bool((found := json.load(file)) and abs(found - birth) > 1)  # mounts may round it
    return os.path.exists(os.path.join(folder, BEGAN))


def birth_time(path: str) -> float:
    """0 if the system does not say."""
    answer = ctypes.create_string_buffer(256)
    with contextlib.suppress(AttributeError, OSError, TypeError):
        ctypes.CDLL(None).statx(_AT_CWD, os.fsencode(path), 0, _BIRTH_TIME, answer)
    seconds, nanoseconds = struct.unpack_from("qI", answer, _BIRTH_AT)
    is_known = struct.unpack_from("I", answer)[0] & _BIRTH_TIME
    return float(seconds + nanoseconds / 1e9) if is_known else 0.0


def _is_a_strangers(folder: str, path: str) -> bool:
    owner = os.stat(path).st_uid if os.path.exists(path) else None
    return os.stat(folder).st_uid not in (owner, os.geteuid()) and bool(
        os.stat(os.path.dirname(path)).st_mode & stat.S_ISVTX
    )


def _may_restore(folder: str, path: str) -> bool:
    """Anybody who can write beside the file could have made the folder, and listed any paths."""
    if _is_a_strangers(folder, path):
        return False
    listed = [name for names in cleanup.sidecars_in(folder) for name in names]
    is_beside = all(os.path.dirname(name) == os.path.dirname(path) for name in listed)
    has_links = any(entry.is_symlink() for entry in os.scandir(folder))
    return os.stat(folder).st_uid == os.geteuid() or (is_beside and not has_links)


def _has_died(path: str, notice: Notice) -> bool:
    if notice[2:5] != _machine():
        has_restarted = notice.host == _machine()[0] and notice.boot != _machine()[1]
        return has_restarted or time.time() > os.stat(cleanup.notice_of(path)).st_mtime + _SILENCE
    try:
        os.kill(notice.process, 0)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return False


@functools.cache
def _machine() -> tuple[str, str, str]:
    with contextlib.suppress(OSError), open("/proc/sys/kernel/random/boot_id") as file:
        return socket.gethostname(), file.read().strip(), os.readlink("/proc/self/ns/pid")
    return socket.gethostname(), "", ""


def _touch() -> None:
    while True:
        time.sleep(_TOUCH_SECONDS)
        for path in list(_own):
            with contextlib.suppress(OSError):
                os.utime(cleanup.notice_of(path))


def _disown() -> None:
    _own.clear()
    with contextlib.suppress(RuntimeError):
        _touching.release()


os.register_at_fork(after_in_child=_disown)
