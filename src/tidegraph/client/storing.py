"""Send a graph's stored blobs, if the scheduler lacks them. See ``wire.StoredPiece``."""

import asyncio
from collections.abc import Callable, Mapping
from typing import Final

from tidegraph.client.session import Session
from tidegraph.protocol.wire import AskStored, Lacking, StoredPiece

_PIECE_BYTES: Final = 256 << 10


async def store(
    session: Session, graph: int, blobs: Mapping[bytes, bytes], is_wanted: Callable[[], bool]
) -> None:
    async def lacking() -> list[bytes]:
        found = (await session.ask(AskStored, graph)).result
        return found.digests if isinstance(found, Lacking) else []

    if not await lacking():
        return
    async with session.storing:
        for digest in await lacking():  # which another graph may have sent meanwhile
            data = blobs[digest]
            for offset in range(0, len(data) or 1, _PIECE_BYTES):
                await session.dialer.writable()
                if not is_wanted():
                    return
                piece = data[offset : offset + _PIECE_BYTES]
                session.send(StoredPiece(digest, offset, len(data), piece))
                await asyncio.sleep(0)  # other graphs' turn
