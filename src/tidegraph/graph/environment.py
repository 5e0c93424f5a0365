"""What a graph's tasks need besides their recipes: the places where the analyst's modules are.

A client wraps the compiler's preamble with :func:`pack_preamble`, and an executor takes it apart
with :func:`unpack_preamble`. Graphs with equal environments may share imported modules.
"""

from typing import Final

import msgspec

MODULES_BLOB: Final = 1
"""A zip archive to put first on ``sys.path``. It exists if ``Environment.modules`` is set."""


class Environment(msgspec.Struct, frozen=True, array_like=True):
    path: tuple[str, ...] = ()  # absolute entries for the front of ``sys.path``
    cwd: str = ""  # empty to stay in the worker's own folder
    modules: str = ""  # a digest of the shipped modules, if there are any


_decode: Final = msgspec.msgpack.Decoder(tuple[Environment, bytes]).decode


def pack_preamble(environment: Environment, cookbook: bytes) -> bytes:
    return msgspec.msgpack.encode((environment, cookbook))


def unpack_preamble(data: bytes) -> tuple[Environment, bytes]:
    """The environment, and the preamble to give to ``Cookbook``."""
    return _decode(data)
