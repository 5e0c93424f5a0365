"""Read the event logs for somebody who cannot, and tell them only of their own graphs.

A replay can take as much memory as the scheduler, and minutes. So it is done by a process of its
own, which yields to every other, and is the first that the kernel would kill.
"""

import asyncio
import contextlib
import os
import sys
from pathlib import Path
from subprocess import PIPE, Popen

import msgspec

from tidegraph.eventlog.frames import LogError
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.story import latest_story
from tidegraph.net.spawn import python_command
from tidegraph.protocol.reports import Explanation
from tidegraph.runtime.scheduler.jobs.archive import Unavailable


class Question(msgspec.Struct):
    folders: list[str]
    key: str
    graphs: set[tuple[int, int]] | None  # the origins and graphs to look in, or None for all


async def ask(question: Question) -> Explanation:
    try:
        # Not by the event loop's means, which would stop to copy the scheduler's page tables.
        process = Popen(python_command(__name__), stdin=PIPE, stdout=PIPE)
    except OSError as error:
        raise Unavailable(f"the scheduler cannot read its logs: {error}") from None
    try:
        output, _ = await asyncio.to_thread(process.communicate, msgspec.msgpack.encode(question))
    finally:
        process.kill()
    if process.returncode:
        raise Unavailable("the scheduler could not read its logs; its messages may say why")
    answer: Explanation | str = msgspec.msgpack.decode(output, type=Explanation | str)
    if isinstance(answer, str):
        raise Unavailable(answer)
    return answer


def main() -> None:
    os.nice(19)
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    question = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Question)
    answer: Explanation | str
    try:
        logs = find_logs(*[Path(folder) for folder in question.folders if os.path.isdir(folder)])
        answer = latest_story(logs, question.key, question.graphs).explanation
    except LogError as error:
        answer = str(error)
    sys.stdout.buffer.write(msgspec.msgpack.encode(answer))
