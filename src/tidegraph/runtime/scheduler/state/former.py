"""Former states and mirrors keep their files, so tasks must still be kept from them."""

import asyncio
import contextlib
import os
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.net.auth.clusterfile import private_folder, write_private
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.state.folder import parts_of

_NAME: Final = "state-former.json"
_MOST: Final = 8
_GLANCE_SECONDS: Final = 2.0  # it may be because a folder hangs that another has been given


class _Former(msgspec.Struct):
    """The latest first."""

    states: list[str] = []
    mirrors: list[str] = []


async def other_copies(cluster_file: Path, state: Path | None, mirror: Path | None) -> list[str]:
    """This remembers the two as well. The rest of a former state's folder may have other uses."""

    def parts(folder: Path) -> list[str]:
        with contextlib.suppress(OSError):
            real = Path(os.path.realpath(folder))
            if not any(real.is_relative_to(os.path.realpath(x)) for x in hidden):
                return [str(x) for x in parts_of(real)]
        return []

    known = _remember(private_folder(cluster_file) / _NAME, state and state.absolute(), mirror)
    hidden = [x.absolute() for x in (private_folder(cluster_file), state) if x]
    former = [x for x in map(Path, known.states) if x not in hidden]
    looks = [DaemonPool(1, "state-former").run(partial(parts, x)) for x in former]
    if looks:
        await asyncio.wait(looks, timeout=_GLANCE_SECONDS)
    found = [part for look in looks if look.done() for part in look.result()]
    return [*known.mirrors, *found]


def _remember(path: Path, state: Path | None, mirror: Path | None) -> _Former:
    kept = _Former()
    with contextlib.suppress(OSError, ValueError):
        kept = msgspec.json.decode(path.read_bytes(), type=_Former)
    now = _Former(_latest(state, *kept.states), _latest(mirror, *kept.mirrors))
    with contextlib.suppress(OSError, ValueError):
        if now != kept:
            write_private(path, now)
    return now


def _latest(*folders: Path | str | None) -> list[str]:
    return [*dict.fromkeys(str(x) for x in folders if x)][:_MOST]
