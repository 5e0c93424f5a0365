"""Notice that somebody has emptied a folder while a graph writes there.

Its fence lies elsewhere, and so survives that. It notes the first file that the graph put in place,
its *witness*, and each later write looks for that. The kernel says when one of the graph's own
tasks takes the witness away, as a pipeline may, and the folder then has none. Where tracing is
refused, ``runtime.executor.removals`` says so instead.
"""

import contextlib
import functools
import os
from typing import Final

_NOTE: Final = "witness"
_EXCUSE: Final = "witness-excused"
_LOAN: Final = "witness-lent-"  # to a run whose program may be taking it. No chunk is lent
_CHUNK: Final = b"chunk"


class Emptied(OSError):
    def __init__(self, path: str) -> None:
        super().__init__(
            f"{path} has gone since this job wrote it, and none of its tasks removed it, so the "
            "output is incomplete. Take a job's files away in its tasks, or once it has ended"
        )

    def __reduce__(self) -> tuple[object, ...]:
        return OSError, self.args


class Excuses:
    """For a recorder, which hears of real paths."""

    def __init__(self, by_folder: dict[bytes, bytes]) -> None:
        self._named = by_folder

    def allow_for(self, path: str) -> None:
        folder = path
        while self._named and folder != (folder := os.path.dirname(folder)):
            if fence := self._by_folder.get(folder):
                excuse(fence, folder, path)

    @functools.cached_property
    def _by_folder(self) -> dict[str, str]:
        return {os.fsdecode(os.path.realpath(x)): os.fsdecode(y) for x, y in self._named.items()}


def confirm(fence: str, folder: str, written: str, *, is_chunk: bool) -> None:
    """That file has just been put in place. Raises if an earlier one has gone."""
    if not (name := _name_in(fence)):
        name = os.path.relpath(written, folder)
        with contextlib.suppress(OSError), open(note := f"{fence}/{_NOTE}", "xb") as file:
            file.write(os.fsencode(name) + b"\0" + _CHUNK * is_chunk)
            os.chmod(note, 0o644)
    elif _has_gone(fence, folder, name):
        raise Emptied(os.path.join(folder, name))


def missing(by_folder: dict[str, str]) -> str:
    """A path that has gone, if any of these fences knows of one."""
    names = ((folder, fence, _name_in(fence)) for folder, fence in by_folder.items())
    return next((f"{x}/{name}" for x, own, name in names if name and _has_gone(own, x, name)), "")


def excuse(fence: str, folder: str, path: str) -> None:
    """One of the graph's own tasks is about to remove or move this path."""
    if (name := _name_in(fence)) and f"{folder}/{name}/".startswith(f"{path}/"):
        with contextlib.suppress(OSError):
            os.mkdir(f"{fence}/{_EXCUSE}")


def lend(fence: str) -> None:
    """This process has started a program, and cannot see what that removes."""
    with contextlib.suppress(OSError):
        os.mkdir(f"{fence}/{_LOAN}{_borrower()}")


def take_back(fence: str, folder: str) -> None:
    """The run that it was lent to has ended. If it has gone, that run is taken to have done it."""
    if not (name := _name_in(fence)) or _is_listed(folder, name):
        os.rmdir(f"{fence}/{_LOAN}{_borrower()}")


def _borrower() -> str:
    return f"{os.uname().nodename}-{os.getpid()}"


def _note_in(fence: str) -> tuple[bytes, bytes]:
    with contextlib.suppress(OSError), open(f"{fence}/{_NOTE}", "rb") as file:
        return file.read().rpartition(b"\0")[::2]  # it may be half written
    return b"", b""


def _name_in(fence: str) -> str:
    return os.fsdecode(_note_in(fence)[0])


def _has_gone(fence: str, folder: str, name: str) -> bool:
    """NFS remembers for a while that a name was absent, but a listing is always fresh."""
    if os.path.lexists(f"{folder}/{name}") or os.path.lexists(f"{fence}/{_EXCUSE}"):
        return False
    excuses = _EXCUSE if _note_in(fence)[1] else (_EXCUSE, _LOAN)
    try:
        return not (
            _is_listed(folder, name) or any(x.startswith(excuses) for x in os.listdir(fence))
        )
    except OSError:  # the fence has served, or this account may not look
        return False


def _is_listed(folder: str, name: str) -> bool:
    for part in name.split("/"):
        try:
            if part not in os.listdir(folder):
                return False
        except (FileNotFoundError, NotADirectoryError):
            return False
        folder = f"{folder}/{part}"
    return True
