"""Tie a fence to the very folder that it was made for, since it lies elsewhere (``homes``).

A folder that is removed and made again has lost what was written, so its graph must not go on.
Nor must it once somebody who cannot see its fence may be writing there.
"""

import contextlib
import ctypes
import json
import os
import struct
from collections.abc import Iterator
from typing import Final

from tidegraph.kernel import call

HOME: Final = ".tidegraph"
OUTERMOST: Final = "outermost"
"""A mark in a home whose maker saw none above it, as when only a part of a disk is mounted."""

_NOTE: Final = "folder"
_ITSELF: Final = 0x1000  # AT_EMPTY_PATH
_LONGEST_HANDLE: Final = 128
_BIRTH_TIME, _BIRTH_AT = 0x800, 80  # of statx


def tie(fence: str, folder: str, levels: int) -> None:
    """Its home is so many levels above that folder."""
    with open(note := os.path.join(fence, _NOTE), "x") as file, _opened(folder) as place:
        json.dump([_signs(file.fileno()), _signs(place), levels], file)
    with contextlib.suppress(OSError):  # some file systems have no modes
        os.chmod(note, 0o644)


@contextlib.contextmanager
def reaching(fence: str, folder: str) -> Iterator[int]:
    """A descriptor of the folder. Raises ``FileNotFoundError`` unless the fence still serves it."""
    with _opened(folder) as place:
        if not (_is_tied(fence, place) and os.path.isdir(fence)):
            raise FileNotFoundError(fence)
        yield place


def holds(fence: str, folder: str) -> bool:
    with contextlib.suppress(OSError), reaching(fence, folder):
        return True
    return False


def name_of(folder: str) -> str:
    """Its number and birth time, which another disk's folder of the same path does not have."""
    with _opened(folder) as place:
        return " ".join(_signs(place)[:2])


def _is_tied(fence: str, place: int) -> bool:
    try:
        with open(os.path.join(fence, _NOTE)) as file:
            (of_note, of_folder, levels), own = json.load(file), _signs(file.fileno())
    except (FileNotFoundError, ValueError):  # it lies in the folder itself, or has gone
        return True
    # Machines need not agree on a sign. They do if they agree on that of the note.
    if of_note[0] != own[0]:
        of_note, of_folder = (
            own,
            _first_seen(f"{fence}/{_NOTE}-{'-'.join(own)[:200]}", _signs(place)),
        )
    for theirs, ours, then, now in zip(of_note, own, of_folder, _signs(place), strict=True):
        if theirs == ours and then != now:
            return False
    nearer = (f"{'../' * level}{HOME}/{OUTERMOST}" for level in range(levels))
    return not any(os.access(path, os.F_OK, dir_fd=place) for path in nearer)


def _first_seen(note: str, signs: list[str]) -> list[str]:
    """By those who number files as this machine does, and so before any of them wrote there."""
    with contextlib.suppress(OSError), open(note, "x") as file:
        json.dump(signs, file)
        os.chmod(note, 0o644)
    with contextlib.suppress(OSError, ValueError), open(note) as file:
        return list(json.load(file))
    return signs


def _signs(descriptor: int) -> list[str]:
    """Its number, which a successor often gets, and its birth time and handle."""
    status = ctypes.create_string_buffer(256)
    handle = ctypes.create_string_buffer(struct.pack("I", _LONGEST_HANDLE), 8 + _LONGEST_HANDLE)
    mount = ctypes.addressof(status)
    with contextlib.suppress(OSError, AttributeError):
        call("name_to_handle_at", descriptor, b"", ctypes.addressof(handle), mount, _ITSELF)
    with contextlib.suppress(OSError, AttributeError):
        call("statx", descriptor, b"", _ITSELF, _BIRTH_TIME, ctypes.addressof(status))
    signs = status.raw[_BIRTH_AT : _BIRTH_AT + 12], handle.raw[8:].rstrip(b"\0")
    return [str(os.fstat(descriptor).st_ino), *(sign.hex() for sign in signs)]


@contextlib.contextmanager
def _opened(folder: str) -> Iterator[int]:
    descriptor = os.open(folder, getattr(os, "O_PATH", os.O_RDONLY) | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
