"""Keep the list of users in the state's mirror too.

Whoever is missing from the list counts as revoked, and loses their jobs. So a list that was put
back from a backup must catch up with the state. Each version that the scheduler sees is dated, and
kept both beside the list and in the mirror. If the mirror's is later, the list has been put back.
"""

import asyncio
import contextlib
import logging
import time
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.net.auth.clusterfile import private_folder, write_private
from tidegraph.net.auth.users import User, editing, read_users, users_path
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.state.folder import require_own

logger = logging.getLogger(__name__)

_NAME: Final = "users-seen.json"
_LOOK_SECONDS: Final = 0.25


class _Seen(msgspec.Struct):
    time: int = 0
    users: list[User] = []


def catch_up(cluster_file: Path, mirror: Path) -> None:
    """Of the changes made to the list since it was put back, only revocations are kept."""
    try:
        require_own(mirror)
        theirs = _read(mirror)
    except OSError:
        return
    seen = _read(private_folder(cluster_file))
    is_missing = not users_path(cluster_file).exists()
    if theirs.time <= seen.time and not (is_missing and theirs.time == seen.time > 0):
        return
    logger.warning("the list of users is old or missing, and catches up from the state's mirror")
    before = {user.principal for user in seen.users if not is_missing}
    with editing(cluster_file) as users:
        revoked = before - {user.principal for user in users.values()}
        users.clear()
        users.update({user.name: user for user in theirs.users if user.principal not in revoked})
    write_private(private_folder(cluster_file) / _NAME, theirs)


async def follow(cluster_file: Path, mirror: Path) -> None:
    def look() -> None:
        users, own = read_users(users_path(cluster_file)), private_folder(cluster_file)
        if (seen := _read(own)).users != users:
            write_private(own / _NAME, seen := _Seen(max(time.time_ns(), seen.time + 1), users))
        if _read(mirror) != seen:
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
