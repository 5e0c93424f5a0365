"""Keep the list of users in the state's mirror too.

A list that was put back from a backup lacks additions and revocations, so it is merged with the
mirror's. Weights and caps cannot be merged. So each version that the scheduler sees is dated, and
kept both beside the list and in the mirror. If the mirror's is later, its entries count.
"""

import asyncio
import contextlib
import logging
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

logger = logging.getLogger(__name__)

_NAME: Final = "users-known.json"  # not ``users-seen.json``, which lacks revocations
_LOOK_SECONDS: Final = 0.25


class _Seen(msgspec.Struct):
    time: int = 0
    users: list[User] = []


def recover(cluster_file: Path, mirror: Path) -> None:
    """At a start, a list that is damaged counts as lost. Later, somebody may be writing it."""
    try:
        catch_up(cluster_file, mirror)
    except ClusterFileError as error:
        if not (_read(mirror).users or spare_of(users_path(cluster_file)).exists()):
            raise
        set_aside(users_path(cluster_file), error)
        catch_up(cluster_file, mirror)


def catch_up(cluster_file: Path, mirror: Path) -> None:
    try:
        require_own(mirror)
        theirs = _read(mirror)
    except OSError:
        return
    own, listed = private_folder(cluster_file), []
    with contextlib.suppress(FileNotFoundError):
        listed = read_entries(users_path(cluster_file))
    is_newer = theirs.time > _read(own).time
    both = merged(listed, theirs.users) if is_newer else merged(theirs.users, listed)
    if set(both) != set(listed):
        logger.warning("the list of users is old or missing, and catches up from the mirror")
        mend_list(cluster_file, theirs.users, is_newer)
    if is_newer:
        write_private(own / _NAME, theirs)


async def follow(cluster_file: Path, mirror: Path) -> None:
    def look() -> None:
        users_path(cluster_file).stat()  # or its disk may be away
        catch_up(cluster_file, mirror)
        own, theirs = private_folder(cluster_file), _read(mirror)
        users = merged(theirs.users, read_entries(users_path(cluster_file)))
        if (seen := _read(own)).users != users:
            write_private(own / _NAME, seen := _Seen(max(time.time_ns(), seen.time + 1), users))
        if theirs != seen:
            write_private(mirror / _NAME, seen, make_folder=False)

    pool = DaemonPool(1, "state-roster")
    while True:
        with contextlib.suppress(OSError, RuntimeError):
            await pool.run(look)
        await asyncio.sleep(_LOOK_SECONDS)


def _read(folder: Path) -> _Seen:
    try:
        return msgspec.json.decode((folder / _NAME).read_bytes(), type=_Seen)
    except (FileNotFoundError, ValueError):
        return _Seen()
