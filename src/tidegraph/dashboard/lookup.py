"""Find a task by its key, and say where it is or what it waits for.

The scheduler has no index of keys, which would cost every graph for the sake of a rare question.
It has their names in its spool, in encoded blocks. A search looks for the key's own encoding in
those bytes, a few blocks to a turn, and decodes only a block in which it occurs. A task that has
been found is asked for again by its number, as in ``#17``, with no search.
"""

import contextlib
import time
from collections import deque
from typing import Any, Final

import msgspec

from tidegraph.core.scheduler import views
from tidegraph.dashboard.rate_limit import RateLimit
from tidegraph.eventlog.keys import KeySearch, first_task_of, names_in
from tidegraph.net.auth.credentials import Principal
from tidegraph.protocol.job_ids import format_job_id, parse_job_id
from tidegraph.runtime.scheduler.driver import Driver
from tidegraph.runtime.scheduler.storage.graphs import LONGEST_KEY, GraphData

_TURN_SECONDS: Final = 0.001


class NotFound(Exception):
    """Its text is a sentence for the viewer. Another analyst's graph looks like no graph."""


async def explain(
    driver: Driver, rate_limit: RateLimit, principal: Principal, text: str, job: str
) -> dict[str, Any]:
    """The task that ``text`` names, in that job or else in the newest that has one."""
    graphs = [data for data in driver.graphs if principal.may_watch(data.user)][::-1]
    if job:
        graphs = [data for data in graphs if _is_job(driver, data, job)]
        if not graphs:
            raise NotFound(f"Job {job} has ended, or is not yours.")
    for data in graphs if 0 < len(text) <= LONGEST_KEY else ():
        if (task := await _find(data, rate_limit, text)) is not None:
            async with rate_limit.turn():
                view = views.explain(driver.core, data.id, task)
                if view is not None:
                    return msgspec.structs.asdict(view) | {
                        "job": format_job_id(driver.origin, data.id),
                        "key": data.key(task),
                        "waiting_for": [(each, data.key(each)) for each in view.waiting_for],
                    }
    raise NotFound(f"No running graph has a task like {text[:LONGEST_KEY]}")


def _is_job(driver: Driver, data: GraphData, job: str) -> bool:
    with contextlib.suppress(ValueError):
        return parse_job_id(job) in ((None, data.id), (driver.origin, data.id))
    return False


async def _find(data: GraphData, rate_limit: RateLimit, text: str) -> int | None:
    """The task with this key, or else the first whose name contains the text."""
    search = KeySearch(text)
    fragment, likely = text.encode(errors="replace"), None
    blobs = deque(data.key_blobs)
    while blobs and search.task is None:
        async with rate_limit.turn():
            deadline = time.monotonic() + _TURN_SECONDS
            while blobs and search.task is None and time.monotonic() < deadline:
                block = data.names_block(blob := blobs.popleft())
                if likely is None and fragment in block:
                    likely = blob
                search.look_in(blob, block)
    if search.task is None and likely is not None:
        async with rate_limit.turn():
            for task, name in enumerate(names_in(data.names_block(likely)), first_task_of(likely)):
                if text in str(name):
                    return task
    return search.task
