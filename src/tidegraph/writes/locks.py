"""A rename goes round HDF5's lock, and round whoever has changed a file since it was copied."""

import contextlib
import errno
import fcntl
import json
import os
from collections.abc import Iterator
from typing import IO, Final

from tidegraph.writes import cleanup, staging

_BASIS: Final = "basis"


def require_free(path: str) -> None:
    """Raise if another program is writing it under a lock: the rest of its work would be lost."""
    if not (os.path.isfile(path) and os.access(path, os.R_OK)) or staging.is_open_to_write(path):
        return
    with open(path, "rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            reason = "unable to lock file, which another program has open for writing"
            raise BlockingIOError(errno.EAGAIN, reason, path) from None
        except OSError:  # not every file system has locks
            pass


def are_used_by_hdf5() -> bool:
    return os.environ.get("HDF5_USE_FILE_LOCKING") not in ("FALSE", "0")


@contextlib.contextmanager
def holding(path: str) -> Iterator[IO[bytes]]:
    """Open it to append, under the lock that HDF5 would take."""
    with open(path, "ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            reason = "unable to lock file, which another process has open"
            raise BlockingIOError(errno.EAGAIN, reason, path) from None
        except OSError:  # not every file system has locks
            pass
        yield file


def note_basis(folder: str, path: str) -> None:
    """What is made in this staging folder will add to the file as it is now."""
    with open(note := os.path.join(folder, _BASIS), "w") as file:
        json.dump(_version(path), file)
    staging.finish(note, like=path)


def require_basis(folder: str, path: str) -> None:
    with contextlib.suppress(FileNotFoundError), open(os.path.join(folder, _BASIS)) as file:
        if json.load(file) != _version(path):
            raise OSError(f"{path} was changed by somebody else while it was being added to")


def _version(path: str) -> list[int]:
    """Without its inode's number, on which two machines need not agree."""
    return (cleanup.signature(path) or [])[1:]
