"""Find a task by its key, and say where it is or what it waits for.

The scheduler has no index of keys, which would cost every graph for the sake of a rare question.
It has their names in its spool, in encoded blocks. A search looks for the key's own encoding in
those bytes, a few blocks to a turn, and decodes only a block in which it occurs. A task that has
been found is asked for again by its number, as in ``#17``, with no search.
"""

import contextlib
import time
from collections import deque
from collections.abc import Hashable
from typing import Any, Final

import msgspec

from tidegraph.client.job_ids import format_job_id, parse_job_id
from tidegraph.core.scheduler import views
from tidegraph.dashboard.ration import Ration
from tidegraph.eventlog.keys import first_task_of, readings_of, telltale
from tidegraph.graph.blobs import NAMES_PER_BLOCK, decode_names, names_blob_id
from tidegraph.net.credentials import Principal
from tidegraph.protocol.wire import PullBlob
from tidegraph.runtime.scheduler.driver import Driver
from tidegraph.runtime.scheduler.graphs import GraphData

_TURN_SECONDS: Final = 0.001
_LONGEST_KEY: Final = 1000


class NotFound(Exception):
    """Its text is a sentence for the viewer. Another analyst's graph looks like no graph."""


async def explain(
    driver: Driver, ration: Ration, principal: Principal, text: str, job: str
) -> dict[str, Any]:
    """The task that ``text`` names, in that job or else in the newest that has one."""
    graphs = [data for data in driver.graphs if principal.may_watch(data.user)][::-1]
    if job:
        graphs = [data for data in graphs if _is_job(driver, data, job)]
        if not graphs:
            raise NotFound(f"Job {job} has ended, or is not yours.")
    for data in graphs if 0 < len(text) <= _LONGEST_KEY else ():
        if (task := await _find(data, ration, text)) is not None:
            async with ration.turn():
                view = views.explain(driver.core, data.id, task)
                if view is not None:
                    return msgspec.structs.asdict(view) | {
                        "job": format_job_id(driver.cluster.epoch, data.id),
                        "key": _name(data, task),
                        "waiting_for": [(each, _name(data, each)) for each in view.waiting_for],
                    }
    raise NotFound(f"No running graph has a task like {text[:_LONGEST_KEY]}")


def _is_job(driver: Driver, data: GraphData, job: str) -> bool:
    with contextlib.suppress(ValueError):
        return parse_job_id(job) in ((None, data.id), (driver.cluster.epoch, data.id))
    return False


async def _find(data: GraphData, ration: Ration, text: str) -> int | None:
    """The task with this key, or else the first whose name contains the text."""
    if text.startswith("#") and text[1:].isdecimal():
        return int(text[1:])
    keys = readings_of(text)
    telltales = [telltale(key) for key in keys]
    fragment, likely = text.encode(errors="replace"), None
    blobs = deque(data.key_blobs)
    while blobs:
        async with ration.turn():
            deadline = time.monotonic() + _TURN_SECONDS
            while blobs and time.monotonic() < deadline:
                block = _block(data, blob := blobs.popleft())
                if likely is None and fragment in block:
                    likely = blob
                if any(sign in block for sign in telltales):
                    names = _decode(block)
                    for key in keys:
                        if key in names:
                            return first_task_of(blob) + names.index(key)
    if likely is not None:
        async with ration.turn():
            for task, name in enumerate(_decode(_block(data, likely)), first_task_of(likely)):
                if text in str(name):
                    return task
    return None


def _name(data: GraphData, task: int) -> str:
    names, index = _decode(_block(data, names_blob_id(task))), task % NAMES_PER_BLOCK
    return repr(names[index])[:_LONGEST_KEY] if index < len(names) else f"#{task}"


def _block(data: GraphData, blob: int) -> bytes:
    """Nothing if it has not arrived. One that is larger than a piece is cut short."""
    try:
        return data.blobs.piece(PullBlob(data.id, blob, 0)).data
    except OSError:
        return b""


def _decode(block: bytes) -> list[Hashable]:
    try:
        return decode_names(block)
    except (ValueError, RecursionError):  # cut short, or a client's nonsense
        return []
