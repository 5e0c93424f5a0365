"""Let the partition of a hot key outgrow memory: its new arrays then lie in nameless files.

The kernel writes such pages out when it needs the room, so they do not count against the limit.
"""

import math
import mmap
import os
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final

from tidegraph.library_hooks import Hooks
from tidegraph.runtime.executor.files import recording
from tidegraph.values import hot_keys, segments

_SHORT_ABOVE: Final = 0.6  # of the worker's limit, which leaves it its own, and a piece's
_SLIGHT: Final = 1 / 256  # of the limit: an array that is not worth a look at the memory in use
_ROW_BYTES: Final = 48  # that pandas takes to match a row
_MOST_OF_DISK: Final = 0.5  # of what is free


class Oversized:
    def __init__(self, memory_limit: int, input_bytes: Callable[[], int]) -> None:
        self._least, self._most = _SLIGHT * memory_limit, _SHORT_ABOVE * memory_limit
        self._input_bytes = input_bytes

    def install(self) -> None:
        hot_keys.room_on_disk = self._room
        Hooks({"dask.dataframe.multi": {"merge_chunk": self._merge}}).activate(True)

    def _lacks(self, size: int) -> bool:
        if size <= self._least or not self._most:
            return False
        with open("/proc/self/statm", "rb", buffering=0) as file:
            _, resident, shared, *_ = map(int, file.read(256).split())
        return (resident - shared) * mmap.PAGESIZE + self._input_bytes() + size > self._most

    def _room(self, size: int) -> memoryview | None:
        if not self._lacks(size):
            return None
        with recording.unrecorded():
            for folder in filter(_is_on_disk, (tempfile.gettempdir(), "/var/tmp")):
                try:
                    if size <= _MOST_OF_DISK * shutil.disk_usage(folder).free:
                        with tempfile.TemporaryFile(buffering=0, dir=folder) as file:
                            return segments.map_new_file(file.fileno(), size)
                except OSError:
                    continue
        return None

    def _merge(self, original: Any, *arguments: Any, **keywords: Any) -> Any:
        from tidegraph.integrations.in_executor import large_merges

        rows = sum(map(len, arguments[:2]))
        width = 8 * sum(math.prod(x.shape[1:]) for x in arguments[:2])
        if not self._lacks(rows * (_ROW_BYTES + width)):
            return original(*arguments, **keywords)
        with large_merges.in_pieces():
            return original(*arguments, **keywords)


def _is_on_disk(folder: str) -> bool:
    import psutil

    kinds = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    path = Path(os.path.realpath(folder))
    kind = next((kinds[x] for x in (path, *path.parents) if x in kinds), "tmpfs")
    return kind not in ("tmpfs", "ramfs")
