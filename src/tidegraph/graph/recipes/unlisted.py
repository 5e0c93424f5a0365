"""In an executor, keep the running graph's fences out of the listings that its tasks make.

A listing by descriptor has everything, since that is how ``shutil.rmtree`` empties a folder.
"""

import functools
import os
import sys
from collections.abc import Iterator
from typing import Any, Self

from tidegraph.graph.recipes import fencing


@functools.cache
def install() -> None:
    listdir, scandir = os.listdir, os.scandir

    @functools.wraps(listdir)
    def names(path: Any = None) -> Any:
        found, hidden = listdir(path), _fence_in(path)
        return [x for x in found if not os.fsdecode(x).startswith(hidden)] if hidden else found

    @functools.wraps(scandir)
    def entries(path: Any = None) -> Any:
        found, hidden = scandir(path), _fence_in(path)
        return _Entries(found, hidden) if hidden else found

    for original, wrapper in ((listdir, names), (scandir, entries)):
        os.supports_fd.add(wrapper)
        for module in (os, sys.modules[os.name]):  # a pickle names the second
            setattr(module, original.__name__, wrapper)


def _fence_in(folder: Any) -> str | None:
    """Its name, with which those of its staging folders begin."""
    fence = next(iter(fencing.current().by_folder.values()), None)
    if fence is None or isinstance(folder, int):
        return None
    name = os.path.basename(fence)
    return name if os.path.lexists(os.path.join(os.fsdecode(folder or "."), name)) else None


class _Entries:
    def __init__(self, entries: Any, hidden: str) -> None:
        self._entries, self._hidden = entries, hidden

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        while os.fsdecode((entry := next(self._entries)).name).startswith(self._hidden):
            pass
        return entry

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries.close()
