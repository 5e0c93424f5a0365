"""Before a task starts a program, remove the drafts that its graph's lost runs have left.

They would keep a concealed fence or staging folder in sight (``recipes.permits``). A run *signs*
the name of all that it makes there, and only the scheduler or its process's end shows it to be
over. Signed names are never used again, and empty folders are made again by whoever needs them, so
no live writer is harmed.
"""

import contextlib
import functools
import itertools
import os
import re
import select
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

from xxhash import xxh3_64_hexdigest

from tidegraph import kernel
from tidegraph.graph.recipes import fencing, permits
from tidegraph.protocol.begun import Run

_SIGNATURE: Final = re.compile(r"@([0-9a-f]{16})-(\d+)-(\d+)-(\d+)$")
_MOST_NEIGHBOURS: Final = 256  # that are searched for drafts of the folder itself

_Found = dict[str, re.Match[str]]  # by path


def signature(run: Run) -> str:
    return f"@{_machine()}-{os.getpid()}-{run.task}-{run.assignment}"


def remove(graph: int, is_over: Callable[[Run], bool]) -> None:
    @functools.cache
    def is_lost(machine: str, process: str, task: str, assignment: str) -> bool:
        has_ended = machine == _machine() and _has_ended(int(process))
        return has_ended or is_over(Run(graph, int(task), int(assignment)))

    for folder in fencing.current().concealed:
        with contextlib.suppress(OSError):
            drafts = _drafts(folder)
            if drafts is None or not all(is_lost(*x.groups()) for x in drafts.values()):
                continue
            if not drafts or _drafts(folder) is not None:  # or a run was over for having finished
                _clear(folder, drafts)


def _drafts(folder: str) -> _Found | None:
    """None if it has anything else, and so has to stay."""
    found: _Found = {}
    for path in _within(folder):
        if not (signed := _SIGNATURE.search(path)):
            return None
        found[path] = signed
    for path, _ in itertools.islice(_entries(os.path.dirname(folder)), _MOST_NEIGHBOURS):
        if path.startswith(folder + permits.DRAFT) and (signed := _SIGNATURE.search(path)):
            found[path] = signed
    return found


def _within(folder: str) -> Iterator[str]:
    for path, is_folder in _entries(folder):
        yield from _within(path) if is_folder and not _SIGNATURE.search(path) else [path]


def _entries(folder: str) -> Iterator[tuple[str, bool]]:
    """Each path, and whether it is a folder's."""
    gone = contextlib.suppress(FileNotFoundError)
    with gone, permits.afresh(folder) as opened, os.scandir(opened) as entries:
        for entry in entries:
            yield os.path.join(folder, entry.name), entry.is_dir(follow_symlinks=False)


def _clear(folder: str, drafts: _Found) -> None:
    if not (drafts or os.path.isdir(folder)):
        return
    from tidegraph.graph.writes import staging  # which imports numpy

    for path in drafts:
        with contextlib.suppress(FileNotFoundError):  # another task may be at it too
            staging.discard(path) if os.path.isdir(path) else os.unlink(path)
    for path in [*(path for path, _ in _entries(folder)), folder]:
        with contextlib.suppress(FileNotFoundError):
            os.rmdir(path)
    permits.note_absence(folder)


@functools.cache
def _machine() -> str:
    """Within which a process's number means the same. If that is unknown, just this process."""
    with contextlib.suppress(OSError):
        boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
        return xxh3_64_hexdigest(boot + os.readlink(b"/proc/self/ns/pid"))
    return os.urandom(8).hex()


def _has_ended(process: int) -> bool:
    """Its worker may start that very run again, so the scheduler cannot say."""
    try:
        descriptor = kernel.pidfd_open(process)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    try:
        (ending := select.poll()).register(descriptor, select.POLLIN)
        return bool(ending.poll(0))
    finally:
        os.close(descriptor)
