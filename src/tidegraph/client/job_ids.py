"""A job's id is ``EPOCH-GRAPH``.

A restarted scheduler numbers its graphs from the beginning again. Without the epoch, last night's
id would collect, or cancel, one of this morning's graphs.
"""

import re


def format_job_id(epoch: int, graph: int) -> str:
    return f"{epoch}-{graph}"


def parse_job_id(job: str | int) -> tuple[int | None, int]:
    """The epoch and the graph. A bare graph number has no epoch, and means the current one."""
    match = re.fullmatch(r"(?:(\d{1,18})-)?(\d{1,18})", str(job).strip())
    if match is None:
        raise ValueError(f"{job!r} is not a job id")
    return None if match[1] is None else int(match[1]), int(match[2])
