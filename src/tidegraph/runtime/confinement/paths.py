"""What a path leads through, and whether it still leads to the same thing."""

import ctypes
import os
import struct
from pathlib import Path
from typing import Final

from tidegraph.runtime.confinement.kernel import call

_MOST_LINKS: Final = 40  # as many as the kernel follows
_AT_CWD, _BIRTH_TIME = -100, 0x800  # of statx
_BIRTH_AT: Final = 80  # in its answer

Identity = tuple[int, int, bytes] | None


def links_in(path: str) -> set[str]:
    """The symbolic links on the way, each by the real path of its folder."""
    links: set[str] = set()
    reached, ahead = "/", list(reversed(Path(path).absolute().parts))
    for _ in range(_MOST_LINKS):
        while ahead:
            step = os.path.normpath(os.path.join(reached, ahead.pop()))
            try:
                ahead += reversed(Path(os.readlink(step)).parts)
            except OSError:
                reached = step
            else:
                links.add(step)
                break
    return links


def identity(path: str) -> Identity:
    """``None`` if there is nothing. A new file often gets an old one's number, but not its age."""
    try:
        status = os.stat(path)
    except OSError:
        return None
    answer = ctypes.create_string_buffer(256)
    try:
        call("statx", _AT_CWD, os.fsencode(path), 0, _BIRTH_TIME, ctypes.addressof(answer))
    except (OSError, AttributeError):
        return status.st_dev, status.st_ino, b""
    is_known = struct.unpack_from("I", answer)[0] & _BIRTH_TIME
    return status.st_dev, status.st_ino, answer.raw[_BIRTH_AT : _BIRTH_AT + 12] if is_known else b""
