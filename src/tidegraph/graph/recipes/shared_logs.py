"""Have the script add to the end of the logs that its modules opened, as tasks do.

A file of mode ``w`` would go on from where the script last wrote, over the tasks' lines.
"""

import contextlib
import fcntl
import io
import logging
import os
import weakref
from types import ModuleType
from typing import Any


def share(module: ModuleType) -> None:
    """Call it once the module has been imported."""
    handlers = [held() for held in vars(logging)["_handlerList"]]
    logs = [x.stream for x in handlers if isinstance(x, logging.FileHandler)]
    for file in (*logs, *vars(module).copy().values()):
        if type(file) is io.TextIOWrapper and vars(file).get("mode") in ("w", "wt", "x", "xt"):
            with contextlib.suppress(OSError, ValueError):  # it is closed
                if file.fileno() > 2 and "seek" not in vars(file):
                    _append_until_seek(file)


def _append_until_seek(file: Any) -> None:
    def seek(*args: Any) -> Any:
        own: Any = held()
        own.flush()
        fcntl.fcntl(own, fcntl.F_SETFL, flags)
        return io.TextIOWrapper.seek(own, *args)

    held, flags = weakref.ref(file), fcntl.fcntl(file, fcntl.F_GETFL)
    if os.lseek(file.fileno(), 0, os.SEEK_CUR) == os.fstat(file.fileno()).st_size:
        fcntl.fcntl(file, fcntl.F_SETFL, flags | os.O_APPEND)
        file.seek = seek
