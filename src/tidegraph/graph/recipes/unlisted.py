"""In an executor, keep the running graph's fences out of the listings that its tasks make.

A listing by descriptor has everything, since that is how ``shutil.rmtree`` empties a folder.
One that seems empty can be removed.

Nothing can be hidden from another program, or from compiled code. So a fence is absent until it is
needed (``permits``), and a task first takes away those whose writes all come before it. A write
that is repeated after that may change nothing. If a program's output names one, the task raises.
"""

import contextlib
import functools
import itertools
import os
import shutil
import sys
from collections.abc import Iterator
from typing import Any, Self

from tidegraph.errors import GraphError
from tidegraph.graph.recipes import fencing, permits
from tidegraph.graph.recipes.library_hooks import Hooks


@functools.cache
def install() -> None:
    listdir, scandir, rmdir = os.listdir, os.scandir, os.rmdir

    @functools.wraps(listdir)
    def names(path: Any = None) -> Any:
        found, hidden = listdir(path), _fence_in(path)
        return [x for x in found if not os.fsdecode(x).startswith(hidden)] if hidden else found

    @functools.wraps(scandir)
    def entries(path: Any = None) -> Any:
        found, hidden = scandir(path), _fence_in(path)
        return _Entries(found, hidden) if hidden else found

    @functools.wraps(rmdir)
    def remove(path: Any, *, dir_fd: int | None = None) -> None:
        with contextlib.suppress(OSError):
            return rmdir(path, dir_fd=dir_fd)
        if dir_fd is None and _has_fence(path) and not os.path.islink(path) and not names(path):
            for name in listdir(folder := os.fsdecode(path)):
                if name.startswith(".tidegraph-"):  # and nothing that has come meanwhile
                    shutil.rmtree(os.path.join(folder, name), ignore_errors=True)
        return rmdir(path, dir_fd=dir_fd)

    os.supports_fd.update((names, entries))
    os.supports_dir_fd.add(remove)
    for original, wrapper in ((listdir, names), (scandir, entries), (rmdir, remove)):
        for module in (os, sys.modules[os.name]):  # a pickle names the second
            setattr(module, original.__name__, wrapper)
    Hooks({"subprocess": {"Popen.communicate": _listen}}).activate(True)


def _listen(original: Any, *args: Any, **named: Any) -> Any:
    output, errors = original(*args, **named)
    for fence in itertools.islice(fencing.current().by_folder.values(), 1 if output else 0):
        name = os.path.basename(fence)  # which they all have
        if (name if isinstance(output, str) else name.encode()) in output:
            raise GraphError(
                f"a program listed {name}, a hidden folder that this graph needs until its writes "
                "there are done. Leave such names out, or run the program after compute()"
            )
    return output, errors


def lifting(original: Any, *args: Any, **named: Any) -> Any:
    for fence in fencing.served():
        # Another follower may be at it too.
        with contextlib.suppress(OSError), permits.revoking(fence), contextlib.suppress(OSError):
            os.rename(fence, f"{fence}-discarded")
        shutil.rmtree(f"{fence}-discarded", ignore_errors=True)
    return original(*args, **named)


def after_write(writes: int, result: Any) -> Any:
    """For a task that makes this many, and goes on to use their results."""
    fencing.note_written(writes)
    return lifting(lambda: result)


def _fence_in(folder: Any) -> str | None:
    """Its name, with which those of its staging folders begin."""
    fence = next(iter(fencing.current().by_folder.values()), None)
    return None if fence is None or isinstance(folder, int) else os.path.basename(fence)


def _has_fence(folder: Any) -> bool:
    name = _fence_in(folder)
    return name is not None and os.path.lexists(os.path.join(os.fsdecode(folder), name))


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
