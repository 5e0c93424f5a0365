"""A cluster's private folder may have been moved or copied since the last start.

The files that were issued beside it have come along. A move keeps the others too. A copy leaves
them to its original, as it does that one's port and storage, or it would take over its workers.
"""

import asyncio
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
from tidegraph.runtime.scheduler.state.folder import sync_path
from tidegraph.runtime.scheduler.state.identities import Identity, Look, Site
from tidegraph.runtime.scheduler.state.mirror import copy_file
from tidegraph.runtime.scheduler.state.register import Register

logger = logging.getLogger(__name__)

_LOOK_SECONDS: Final = 10.0


@dataclass
class Whereabouts:
    home: Site  # of the private folder
    former: Path  # where that was
    is_copy: bool = False


async def locate(cluster_file: Path) -> Whereabouts:
    """In doubt it is a copy, which costs no more than issuing files again."""
    here = private_folder(cluster_file).resolve()
    home = Look(here, here, Identity("", 0, here.stat().st_ino)).site()
    register = Register.read(cluster_file)
    last = register.home or _home_of(register.state)
    if last is None or (former := Path(last.path)) == here:
        return Whereabouts(home, here)

    def is_copy() -> bool:
        if any(former.glob("*")):
            return not former.samefile(here)
        is_very_folder = last.identity is not None and last.identity == home.identity
        return not (is_very_folder or last.is_mounted())

    try:
        answer = DaemonPool(1, "state-look").run(is_copy)
        return Whereabouts(home, former, await asyncio.wait_for(answer, _LOOK_SECONDS))
    except OSError:
        return Whereabouts(home, former, is_copy=True)


def _home_of(state: Site | None) -> Site | None:
    """Releases before 0.5.0 noted only where the state was, which by default is in there."""
    if state is None or (folder := Path(state.path).parent).suffix != ".private":
        return None
    return Site(str(folder), str(folder), state.mount, state.shown)


def settle(cluster_file: Path, found: Whereabouts) -> None:
    """Before anything is written in place. It may be repeated."""
    here = Path(found.home.path)
    if found.former == here:
        return
    issued, foreign, aliases = lists_of(cluster_file)
    own = _carried([*issued, *foreign], found.former, here)
    if found.is_copy:
        logger.warning(
            "this is a copy of the cluster in %s, whose files are left alone. If it is to replace "
            "that one, give it the same --listen, or issue the cluster files again",
            found.former.parent,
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
