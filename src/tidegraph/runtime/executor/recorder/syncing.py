"""Put many files on their disks, with their names, in little more than the time of one."""

import contextlib
import errno
import os
from collections.abc import Callable, Collection
from typing import Final

from tidegraph import kernel
from tidegraph.core.files.records import folder_of

_BEGIN_WRITING: Final = 2  # SYNC_FILE_RANGE_WRITE


def sync(paths: Collection[bytes]) -> None:
    """Any may have gone. Raises an ``OSError`` that names its file."""
    named = sorted({*paths, *map(folder_of, paths)}, reverse=True)
    files = [*filter(os.path.isfile, named)]
    for path in files if files[1:] else ():  # so that one commit of a journal serves for all
        _with_open(path, lambda x: kernel.call("sync_file_range", x, 0, 0, _BEGIN_WRITING))
    for path in (*files, *filter(os.path.isdir, named)):
        _with_open(path, os.fsync)


def _with_open(path: bytes, call: Callable[[int], object]) -> None:
    try:
        with contextlib.suppress(FileNotFoundError, PermissionError):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                call(descriptor)
            finally:
                os.close(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOSYS, errno.ENOTSUP):  # as for some folders
            raise OSError(error.errno, error.strerror, path) from None
