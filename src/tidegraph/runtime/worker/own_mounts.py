"""Describe this worker's ``Mounts``. No storage is touched, since it may hang."""

import functools
import re
from pathlib import Path
from typing import Final

from tidegraph.protocol.wire import REMOTE
from tidegraph.runtime.confinement.paths import Mount, mount_table

_MOST: Final = 256
_NO_DATA: Final = re.compile(r"/(proc|sys|dev|run|snap|etc|var/lib)(/|$)|(/var)?/tmp$")


def describe() -> dict[str, str]:
    try:
        return _describe(mount_table())
    except OSError:  # it has no descriptor to spare
        return {}


@functools.lru_cache(1)
def _describe(mounts: tuple[Mount, ...]) -> dict[str, str]:
    kernel = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
    table = {"/": kernel}  # which has no mount after a ``chroot``
    for x in mounts:
        if x.point.isprintable() and not _NO_DATA.match(x.point):
            table[x.point] = REMOTE if x.is_remote else f"{kernel} {x.device} {x.root!a}"
    return {point: table[point] for point in sorted(table, key=len)[:_MOST]}
