"""Fetch back what was sent of a graph, which the client has let go."""

import asyncio
import contextlib
import functools
import itertools
import re
import zlib
from collections.abc import Iterator
from typing import Final

from tidegraph.client.connection import Connection, Patience
from tidegraph.client.session import Session
from tidegraph.graph.recipes import blobs
from tidegraph.graph.recipes.environment import unpack_preamble
from tidegraph.protocol.wire import AskRecipe, Recipe

_AT_ONCE: Final = 32
_UNUSED_BLOBS: Final = 2  # numbers in a row, as of a page that stayed empty
_COMPRESSED: Final = re.compile(b"\x78\x01")  # as the branches of a fused task are


def sent_pickles(connection: Connection, graph: int, tasks: int) -> Iterator[bytes]:
    """Its recipes and all that they refer to, in pieces, each fetched as it is drawn."""

    async def ask(some: range, session: Session) -> list[Recipe]:
        answers = await asyncio.gather(*(session.ask(AskRecipe, graph, task) for task in some))
        return [answer.result for answer in answers if isinstance(answer.result, Recipe)]

    for start in range(0, tasks, _AT_ONCE):
        some = range(start, min(start + _AT_ONCE, tasks))
        recipes = connection.call(functools.partial(ask, some), Patience())
        if recipes and not start:
            yield unpack_preamble(recipes[0].preamble)[0]
        yield from _unpacked(b"\0".join(x.recipe for x in recipes))
    session, numbers, missing = connection.session(Patience()), itertools.count(), 0
    while missing <= _UNUSED_BLOBS:
        data = connection.pull(session, graph, blobs.object_blob_id(next(numbers)))
        missing = missing + 1 if data is None else 0
        yield from _unpacked(data or b"")


def _unpacked(data: bytes) -> Iterator[bytes]:
    yield data
    for start in _COMPRESSED.finditer(data):
        with contextlib.suppress(zlib.error):
            yield from _unpacked(zlib.decompress(memoryview(data)[start.start() :]))
