"""Tidy up after a client that is killed while it writes files.

The client tells a small child process about each staging folder. When the pipe between them closes,
for whatever reason, the child deals with the folders that are left. It runs this file as a script,
which therefore imports nothing of Tidegraph's.
"""

import contextlib
import filecmp
import hashlib
import json
import os
import shutil
import subprocess
import sys
import threading
from typing import Final

Signature = list[int] | None

PREVIOUS: Final = "previous"
"""In a staging folder, the file that a skeleton has displaced."""
COPY: Final = "copy-of-previous"
"""The same, for a file that a rename cannot replace."""
SIDECARS: Final = "sidecars"
FENCE: Final = "fence"
"""A link to the fence of the call that is writing. Once it has gone, the path may be another's."""
TAKEN: Final = "taken"
"""The skeleton's notice, once another process has taken charge of the folder. See ``abandoned``."""

_lock = threading.RLock()
_folders: Final[set[str]] = set()
_child: "subprocess.Popen[bytes] | None" = None


class Ousted(OSError):
    pass


def signature(path: str) -> Signature:
    """What changes whenever a file is written or replaced, or ``None`` if there is no file."""
    try:
        status = os.stat(path)
    except FileNotFoundError:
        return None
    return [status.st_ino, status.st_size, status.st_mtime_ns]


def restore(folder: str, path: str) -> None:
    """Put the displaced file back, and its sidecars. If there was none, leave none."""
    if os.path.islink(fence := os.path.join(folder, FENCE)) and not os.path.exists(fence):
        raise Ousted(f"{path} has had another writer since: what it held before is in {folder}")
    old, new = sidecars_in(folder)
    for sidecar in set(new).difference(old):
        with contextlib.suppress(OSError):
            os.unlink(sidecar)
    for number, sidecar in enumerate(old):
        if os.path.lexists(kept := os.path.join(folder, f"{SIDECARS}-{number}")):
            shutil.move(kept, sidecar, copy_function=overwrite)
    if os.path.exists(copy := os.path.join(folder, COPY)):
        if not os.path.exists(path) or not filecmp.cmp(copy, path, shallow=False):
            overwrite(copy, path)
        return
    try:
        os.replace(os.path.join(folder, PREVIOUS), path)
    except FileNotFoundError:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
    with contextlib.suppress(OSError):
        descriptor = os.open(os.path.dirname(path), os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def notice_of(path: str) -> str:
    folder, name = os.path.split(path)
    return os.path.join(folder, f".tidegraph-{hashlib.sha256(os.fsencode(name)).hexdigest()[:24]}")


def withdraw_notice(folder: str, path: str) -> bool:
    """Whether that was in time, and nobody else has taken charge of the folder."""
    with contextlib.suppress(OSError, ValueError, LookupError):
        with open(notice_of(path)) as file:
            is_own = json.load(file)[0] == folder
        if is_own:
            os.rename(notice_of(path), os.path.join(folder, "withdrawn"))
    return not os.path.exists(os.path.join(folder, TAKEN)) and os.path.isdir(folder)


def overwrite(source: str, path: str) -> None:
    """In place, and without first giving up the room that the file has."""
    with open(source, "rb") as old, open(path, "r+b" if os.path.exists(path) else "wb") as file:
        shutil.copyfileobj(old, file)
        file.truncate()
        file.flush()
        os.fsync(file.fileno())


def sidecars_in(folder: str) -> tuple[list[str], list[str]]:
    """The paths of the displaced file's, and of the skeleton's."""
    try:
        with open(os.path.join(folder, SIDECARS)) as file:
            old, new = json.load(file)
    except FileNotFoundError:
        return [], []
    return old, new


def watch(folder: str, path: str | None = None, skeleton: Signature = None) -> None:
    """If this process dies, remove the folder, having first restored ``path``.

    With ``skeleton``, the path is left alone if anybody has written to it since.
    """
    global _child
    with _lock:
        if _child is None:
            _child = subprocess.Popen(
                [sys.executable, "-I", "-S", __file__],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                bufsize=0,
                start_new_session=True,  # out of the way of signals to the client's group
            )
        _folders.add(folder)
        _tell(folder, [path, skeleton])


def forget(folder: str) -> None:
    global _child
    with _lock:
        if folder not in _folders:
            return
        _folders.remove(folder)
        _tell(folder, None)
        if not _folders and _child is not None:
            child, _child = _child, None  # first, since Ctrl-C may cut the rest short
            child.kill()
            with child:  # closes the pipe, and waits
                pass


def _tell(folder: str, orders: list[object] | None) -> None:
    assert _child is not None and _child.stdin is not None
    with contextlib.suppress(BrokenPipeError):
        _child.stdin.write(json.dumps([folder, orders]).encode() + b"\n")


def _disown() -> None:
    """A forked process must neither keep its parent's child waiting, nor give it orders."""
    global _child, _lock
    if _child is not None and _child.stdin is not None:
        _child.stdin.close()
    _child = None
    _folders.clear()
    _lock = threading.RLock()


def _serve() -> None:
    latest = dict(json.loads(line) for line in sys.stdin if line.endswith("\n"))
    left = {folder: own for folder, own in latest.items() if own and os.path.isdir(folder)}
    for folder in sorted(left, key=lambda folder: left[folder][0] is None):  # fences go last
        path, skeleton = left[folder]
        if path is not None and not withdraw_notice(folder, path):
            continue
        with contextlib.suppress(OSError):
            if path is not None and (skeleton is None or signature(path) in (None, skeleton)):
                restore(folder, path)
            with contextlib.suppress(FileNotFoundError):
                os.rename(folder, condemned := f"{folder}-discarded")  # as in ``staging.discard``
                shutil.rmtree(condemned)


if __name__ == "__main__":
    _serve()
else:
    os.register_at_fork(after_in_child=_disown)
