"""Tidy up after a client that is killed while it writes files.

The client tells a small child process about each staging folder. When the pipe between them closes,
for whatever reason, the child deals with the folders that are left. It runs this file as a script,
which therefore imports nothing of Tidegraph's.
"""

import contextlib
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

_lock = threading.RLock()
_folders: Final[set[str]] = set()
_child: "subprocess.Popen[bytes] | None" = None


def signature(path: str) -> Signature:
    """What changes whenever a file is written or replaced, or ``None`` if there is no file."""
    try:
        status = os.stat(path)
    except FileNotFoundError:
        return None
    return [status.st_ino, status.st_size, status.st_mtime_ns]


def restore(folder: str, path: str) -> None:
    """Put the displaced file back. If there was none, leave none."""
    try:
        os.replace(os.path.join(folder, PREVIOUS), path)
    except FileNotFoundError:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)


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
            with _child:  # closes the pipe, and waits
                _child.kill()
            _child = None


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
    for folder, orders in latest.items():
        if orders is None or not os.path.isdir(folder):
            continue
        path, skeleton = orders
        with contextlib.suppress(OSError):
            if path is not None and (skeleton is None or signature(path) in (None, skeleton)):
                restore(folder, path)
            os.rename(folder, condemned := f"{folder}-discarded")  # as in ``staging.discard``
            shutil.rmtree(condemned)


if __name__ == "__main__":
    _serve()
else:
    os.register_at_fork(after_in_child=_disown)
