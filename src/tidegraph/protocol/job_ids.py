"""A job's id is like ``tr5x2h-12.3``: the origin in base 36, then client 12's third submission.

A scheduler with no state numbers its graphs from the beginning. Without the origin, last night's
id would collect, or cancel, one of this morning's graphs.
"""

import re
from typing import Final

from tidegraph.protocol.names import graph_id, split_graph_id

_DIGITS: Final = "0123456789abcdefghijklmnopqrstuvwxyz"
_JOB_ID: Final = re.compile(r"(?:([0-9a-z]{1,12})-)?(?:(\d{1,10})\.(\d{1,10})|(\d{1,19}))")


def format_job_id(origin: int, graph: int) -> str:
    prefix = ""
    while origin or not prefix:
        origin, digit = divmod(origin, len(_DIGITS))
        prefix = _DIGITS[digit] + prefix
    client, job = split_graph_id(graph)
    return f"{prefix}-{client}.{job}"


def parse_job_id(job: str | int) -> tuple[int | None, int]:
    """The origin and the graph. ``12.3``, or a graph's number, alone means the current origin."""
    match = _JOB_ID.fullmatch(str(job).strip())
    if match is None:
        raise ValueError(f"{job!r} is not a job id")
    origin, client, submission, number = match.groups()
    graph = int(number) if number else graph_id(int(client), int(submission))
    if graph >> 63 or (submission and split_graph_id(graph)[1] != int(submission)):
        raise ValueError(f"{job!r} is not a job id")
    return int(origin, len(_DIGITS)) if origin else None, graph
