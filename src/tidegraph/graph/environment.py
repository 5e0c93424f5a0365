"""Where an analyst's own modules are found, for the tasks of one graph and no other.

A client sends ``pack_preamble(recipes_preamble, environment)`` as its graph's ``Preamble``.
"""

from typing import Final

import msgspec

MODULES_BLOB: Final = 1
"""The id of the blob that holds shipped modules, as a zip file."""


class Environment(msgspec.Struct, array_like=True, frozen=True):
    paths: tuple[str, ...] = ()  # absolute folders or zip files, for workers that can see them
    cwd: str = ""  # where tasks run, so that relative paths mean what they do to the client
    modules: str = ""  # a digest of ``MODULES_BLOB``, if there is one; it is searched first
    order: tuple[str, ...] = ()  # the client's whole search path, if ``paths`` are among it


def pack_preamble(recipes_preamble: bytes, environment: Environment) -> bytes:
    return msgspec.msgpack.encode((recipes_preamble, environment))


def unpack_preamble(data: bytes) -> tuple[bytes, Environment]:
    return msgspec.msgpack.decode(data, type=tuple[bytes, Environment])
