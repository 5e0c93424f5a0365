"""Fetch back what was sent of a graph, which the client has let go."""

import asyncio
import contextlib
import functools
import itertools
import os
import re
import zlib
from collections.abc import Iterator, Sequence
from typing import Any, Final

from tidegraph.client.connection import Connection, Patience
from tidegraph.client.session import Session
from tidegraph.graph.recipes import blobs
from tidegraph.graph.recipes.interpreter import Interpreter
from tidegraph.graph.recipes.texts import Texts
from tidegraph.protocol.names import WRITES
from tidegraph.protocol.wire import AskRecipe, AskWhy, Query
from tidegraph.usercode.environment import unpack_preamble

_FINISHED: Final = ("done", "absent", "restoring")
_AT_ONCE: Final = 32
_UNUSED_BLOBS: Final = 2  # numbers in a row, as of a page that stayed empty
_COMPRESSED: Final = re.compile(b"\x78\x01")  # as the branches of a fused task are


def sent_pickles(connection: Connection, graph: int, tasks: int) -> Iterator[bytes]:
    """Its recipes and all that they refer to, in pieces, each fetched as it is drawn."""
    for number, recipes in enumerate(_answers(connection, AskRecipe, graph, range(tasks))):
        if recipes and not number:
            yield unpack_preamble(recipes[0].preamble)[0]
        yield from _unpacked(b"\0".join(x.recipe for x in recipes))
    session, numbers, missing = connection.session(Patience()), itertools.count(), 0
    while missing <= _UNUSED_BLOBS:
        data = connection.pull(session, graph, blobs.object_blob_id(next(numbers)))
        missing = missing + 1 if data is None else 0
        yield from _unpacked(data or b"")


def yet_to_write(connection: Connection, graph: int, tasks: int) -> Iterator[str]:
    """The real paths that its unfinished writes are given."""

    def pull(blob: int) -> bytes:
        return connection.pull(connection.session(Patience()), graph, blob) or b""

    views = itertools.chain.from_iterable(_answers(connection, AskWhy, graph, range(tasks)))
    unfinished, texts = [view.task for view in views if view.state not in _FINISHED], None
    for x in itertools.chain.from_iterable(_answers(connection, AskRecipe, graph, unfinished)):
        texts = texts or Texts(Interpreter(unpack_preamble(x.preamble)[0], pull, int).encoded)
        given = texts.of(x.recipe) if x.flags & WRITES else ()
        yield from (
            os.path.realpath(text) for text in given if text[:1] == "/" and "\0" not in text
        )


def _answers(
    connection: Connection, kind: type[Query], graph: int, tasks: Sequence[int]
) -> Iterator[list[Any]]:
    async def ask(some: Sequence[int], session: Session) -> list[Any]:
        answers = await asyncio.gather(*(session.ask(kind, graph, task) for task in some))
        return [answer.result for answer in answers if answer.result is not None]

    for start in range(0, len(tasks), _AT_ONCE):
        yield connection.call(functools.partial(ask, tasks[start : start + _AT_ONCE]), Patience())


def _unpacked(data: bytes) -> Iterator[bytes]:
    yield data
    for start in _COMPRESSED.finditer(data):
        with contextlib.suppress(zlib.error):
            yield from _unpacked(zlib.decompress(memoryview(data)[start.start() :]))
