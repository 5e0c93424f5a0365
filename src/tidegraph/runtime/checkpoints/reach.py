"""A worker tries its storage from time to time, so that ``status`` can warn before a drain."""

import asyncio
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.wire import StorageProblem
from tidegraph.runtime.checkpoints.places import Place
from tidegraph.runtime.checkpoints.threads import Lane

_PATIENCE: Final = 10.0
_SOUND_SECONDS, _FAILING_SECONDS = 120.0, 5.0  # between tries


async def watch(place: Place, send: Callable[[StorageProblem], None]) -> None:
    lane, told = Lane(1, "tidegraph-reach", _PATIENCE), ""
    while True:
        try:
            await lane.run(lambda _: place.try_out())
            problem = ""
        except OSError as error:
            problem = str(error)
        if problem != told:
            send(StorageProblem(told := problem))
        await asyncio.sleep(_FAILING_SECONDS if problem else _SOUND_SECONDS)
