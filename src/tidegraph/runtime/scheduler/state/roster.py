"""Keep the list of users, and of their issued files, with the state and its mirror too.

A list that was put back from a backup lacks additions and revocations, so it is merged with the
mirror's. Weights and caps cannot be merged. So each version that the scheduler sees is dated, and
kept both beside the list and in each such *keeper*. If a keeper's is later, its entries count.
"""

import asyncio
import contextlib
import logging
import threading
import time
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.net.auth.clusterfile import private_folder, write_private
from tidegraph.net.auth.users import (
    User,
    mend_list,
    merged,
    read_entries,
    set_aside,
    spare_of,
    users_path,
)
from tidegraph.net.failures import ClusterFileError
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.state.folder import require_own
from tidegraph.runtime.scheduler.state.relocation import inherit_issued, lists_of

logger = logging.getLogger(__name__)

_NAME: Final = "users-known.json"  # not ``users-seen.json``, which lacks revocations
_LOOK_SECONDS: Final = 0.25

_dating: Final = threading.Lock()  # each keeper has a thread, since it may hang


class _Seen(msgspec.Struct):
    time: int = 0
    users: list[User] = []
    home: str = ""  # the private folder
    issued: list[str] = []
    foreign: list[str] = []
    aliases: list[str] = []


def recover(cluster_file: Path, keeper: Path) -> None:
    """At a start, a list that is damaged counts as lost. Later, somebody may be writing it."""
    try:
        theirs = _read_kept(keeper)
    except OSError:
        return
    try:
        _catch_up(cluster_file, theirs)
    except ClusterFileError as error:
        if not (theirs.users or spare_of(users_path(cluster_file)).exists()):
            raise
        set_aside(users_path(cluster_file), error)
        _catch_up(cluster_file, theirs)


def _catch_up(cluster_file: Path, theirs: _Seen) -> None:
    own, listed = private_folder(cluster_file), []
    with contextlib.suppress(FileNotFoundError):
        listed = read_entries(users_path(cluster_file))
    # First, so that nobody is admitted whose file lies open.
    inherit_issued(cluster_file, Path(theirs.home), theirs.issued, theirs.foreign, theirs.aliases)
    is_newer = theirs.time > _read(own).time
    both = merged(listed, theirs.users) if is_newer else merged(theirs.users, listed)
    if set(both) != set(listed):
        logger.warning("the list of users is old or missing, and catches up from a later copy")
        mend_list(cluster_file, theirs.users, is_newer)
    if is_newer:
        write_private(own / _NAME, theirs)


async def follow(cluster_file: Path, keeper: Path) -> None:
    def look() -> None:
        users_path(cluster_file).stat()  # or its disk may be away
        own, theirs = private_folder(cluster_file), _read_kept(keeper)
        with _dating:
            _catch_up(cluster_file, theirs)
            users = merged(theirs.users, read_entries(users_path(cluster_file)))
            seen = _Seen(
                (last := _read(own)).time, users, str(own.resolve()), *lists_of(cluster_file)
            )
            if set(users) == set(last.users):
                seen.users = last.users  # whichever keeper's order that is
            if seen != last:
                seen.time = max(time.time_ns(), seen.time + 1)
                write_private(own / _NAME, seen)
        if theirs != seen:
            write_private(keeper / _NAME, seen, make_folder=False)

    pool = DaemonPool(1, "state-roster")
    while True:
        with contextlib.suppress(OSError, RuntimeError):
            await pool.run(look)
        await asyncio.sleep(_LOOK_SECONDS)


def _read_kept(keeper: Path) -> _Seen:
    require_own(keeper)
    return _read(keeper)


def _read(folder: Path) -> _Seen:
    try:
        return msgspec.json.decode((folder / _NAME).read_bytes(), type=_Seen)
    except (FileNotFoundError, ValueError):
        return _Seen()
