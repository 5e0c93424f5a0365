"""A cluster's private folder may have been moved or copied since the last start.

The files that were issued beside it have come along. A move keeps the others too. A copy leaves
them to its original, as it does that one's port and storage, or it would take over its workers.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from tidegraph.net.auth.clusterfile import (
    aliases_list,
    foreign_list,
    issued_list,
    private_folder,
    real_name,
)
from tidegraph.net.auth.issuing import named_in
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.confinement.paths import identity
from tidegraph.runtime.scheduler.state.folder import sync_path
from tidegraph.runtime.scheduler.state.mirror import copy_file
from tidegraph.runtime.scheduler.state.register import Register

logger = logging.getLogger(__name__)

_LOOK_SECONDS: Final = 10.0


@dataclass
class Whereabouts:
    home: Path  # the private folder
    birth: str
    former: Path  # where that was at the last start
    original: str = ""  # of which it is a copy, now or since an earlier start
    is_copy: bool = False  # now
    takes_over: bool = False  # from an original that has just been given up


async def locate(cluster_file: Path, state_dir: Path | None) -> Whereabouts:
    """At another path it is a copy, unless it is the very folder or the former is given up.

    That the former is missing proves nothing, since this may be another machine.
    """
    here, last = private_folder(cluster_file).resolve(), Register.read(cluster_file)
    _, inode, born = identity(str(here)) or (0, 0, b"")
    found = Whereabouts(here, f"{inode}-{born.hex()}", here, last.original)
    if last.original in last.given_up:
        found.original, found.takes_over = "", True
    state = state_dir and state_dir.resolve()
    if not last.last_home or (former := Path(last.last_home)) in (here, state):
        return found
    noted = None if last.home or last.state is None else last.state.identity
    is_very_state = bool(noted and state and noted.inode == state.stat().st_ino)

    def is_copy() -> bool:
        if any(former.glob("*")):  # a snapshot of a file system keeps its inodes
            return not any(map(former.samefile, filter(None, (here, state))))
        return not (is_very_state or last.birth == found.birth)

    found.former, found.is_copy = former, str(former) not in last.given_up
    with contextlib.suppress(OSError):
        if found.is_copy:
            answer = DaemonPool(1, "state-look").run(is_copy)
            found.is_copy = await asyncio.wait_for(answer, _LOOK_SECONDS)
    found.original = str(former) if found.is_copy else found.original
    return found


def settle(cluster_file: Path, found: Whereabouts) -> None:
    """Before anything is written in place. It may be repeated."""
    if found.takes_over:
        _add(issued_list(cluster_file), named_in(foreign_list(cluster_file)))
    if found.former == (here := found.home):
        return
    issued, foreign, aliases = lists_of(cluster_file)
    own = _carried([*issued, *foreign], found.former, here)
    if found.is_copy:
        logger.warning(
            "this is a copy of another cluster, whose files are left alone. If it is to replace "
            "that one, run `tidegraph give-up %s`, and start it again",
            found.former,
        )
        for file in (real_name(cluster_file), *here.iterdir(), *map(Path, own)):
            if not file.is_symlink() and file.is_file() and file.stat().st_nlink > 1:
                copy_file(file, file)  # or the original would change with it
    for link in map(Path, _carried(aliases, found.former, here)):
        if link.is_symlink() and (target := link.readlink()).parent == found.former:
            link.unlink()
            link.symlink_to(here / target.name)
    inherit_issued(cluster_file, found.former, issued, foreign, aliases)
    if found.is_copy:
        _add(foreign_list(cluster_file), set(issued) - own)
        issued_list(cluster_file).write_bytes(_lines(own))


def lists_of(cluster_file: Path) -> list[list[str]]:
    return [sorted(named_in(x(cluster_file))) for x in (issued_list, foreign_list, aliases_list)]


def inherit_issued(
    cluster_file: Path, former: Path, issued: list[str], foreign: list[str], aliases: list[str]
) -> None:
    """Add to the lists those of the private folder that was in ``former``, which may be this."""
    here, listed = private_folder(cluster_file).resolve(), issued_list(cluster_file)
    _add(listed, issued if former == here else _carried([*issued, *foreign], former, here))
    _add(foreign_list(cluster_file), {*issued, *foreign} - named_in(listed))
    _add(aliases_list(cluster_file), {*aliases, *_carried(aliases, former, here)})


def _carried(names: Iterable[str], former: Path, here: Path) -> set[str]:
    """The present paths of those that were in the private folder, or beside it."""
    found = set()
    for name in map(Path, names):
        for old, new in (former, here), (former.parent, here.parent):
            if name.is_relative_to(old):
                if old != new and os.path.lexists(moved := new / name.relative_to(old)):
                    found.add(str(moved))
                break
    return found


def _add(listing: Path, names: Iterable[str]) -> None:
    if new := set(names) - named_in(listing):
        with listing.open("ab") as file:
            file.write(_lines(new))
        sync_path(listing)


def _lines(names: Iterable[str]) -> bytes:
    return b"".join(os.fsencode(name) + b"\n" for name in sorted(names))
