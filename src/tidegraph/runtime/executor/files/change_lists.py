"""A file in which a run lists what it makes in a large folder of its own. See ``How.LIST``.

Each entry is written before its call is made, and none is synced. So the list is whole if its run
was seen to die, and may lack its end if the machine was lost.
"""

import contextlib
import errno
import os
from typing import Final

import msgspec

from tidegraph.protocol.begun import Change

_encode: Final = msgspec.msgpack.Encoder().encode
_decode: Final = msgspec.msgpack.Decoder(Change).decode
_HEAD: Final = 4


def add(descriptor: int, change: Change) -> None:
    entry = _encode(change)
    if os.write(descriptor, len(entry).to_bytes(_HEAD) + entry) < _HEAD + len(entry):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def read(path: bytes) -> list[Change]:
    """The last word on each change. Raises ``OSError``."""
    with open(path, "rb") as file, contextlib.suppress(msgspec.DecodeError):
        changes: dict[int, Change] = {}
        while size := int.from_bytes(file.read(_HEAD)):
            change = _decode(file.read(size))
            changes[change.number] = change
    return list(changes.values())
