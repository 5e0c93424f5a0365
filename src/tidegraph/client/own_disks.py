"""Name what this machine's own storage holds, since it may be the workers' file server.

Nothing says which of it tasks need. A worker that lacks some fails the runs that look for it.
"""

import contextlib
import functools
import os
import re
from pathlib import Path
from typing import Final

from tidegraph.filesystem import views
from tidegraph.filesystem.mounts import mount_table
from tidegraph.usercode.environment import AND_MORE, Disk
from tidegraph.usercode.sources import Version, version_of

_EXPORTS: Final = "/var/lib/nfs/etab"  # what an NFS server is serving
_SOFTWARE: Final = re.compile(r"/(opt|var|nix)(/|$)")  # where libraries try for optional parts
_ROOT: Final = "/"
_SYSTEMS: Final = re.compile(r"s?bin|lib(\d+|x32)?|usr|etc|boot|efi|opt|var|nix|snap|tmp|run|\..*")
_MOST_NAMES: Final = 500


def describe(view: views.View, cwd: str) -> tuple[Disk, ...]:
    """Those that are not empty. No network's storage is touched, since it may hang."""
    kinds = dict.fromkeys(filter(None, (cwd, os.path.expanduser("~"))), "folder")
    kinds |= {x: "disk" for x in sorted(views.disks(view)) if not _SOFTWARE.match(x)}
    kinds |= dict.fromkeys(_exported(version_of(_EXPORTS)), "served")
    own = (x for x in kinds if x.isprintable() and views.is_local(view, x))
    disks = _listed(tuple((x, kinds[x], version_of(x)) for x in own))
    tops = _tops(_ROOT, version_of(_ROOT)) if views.is_local(view, _ROOT) else ()
    named = [f"{x}/" for x in kinds]  # whose names say more
    return *(x for x in tops if not any(y.startswith(f"{x.folder}/") for y in named)), *disks


@functools.lru_cache(1)
def _tops(root: str, _version: Version) -> tuple[Disk, ...]:
    """The root's own folders, other than the system's and those that are empty."""
    mounted, found = {mount.point for mount in mount_table()}, []
    with contextlib.suppress(OSError), os.scandir(root) as entries:
        for top in entries:
            if top.path.isprintable() and not (top.path in mounted or _SYSTEMS.fullmatch(top.name)):
                with contextlib.suppress(OSError):
                    if top.is_dir(follow_symlinks=False) and os.listdir(top):
                        found.append(Disk(top.path, (AND_MORE,), "top"))
    return tuple(found)


@functools.lru_cache(1)
def _exported(_version: Version) -> list[str]:
    with contextlib.suppress(OSError):
        named = re.findall(r"(?m)^/\S+", os.fsdecode(Path(_EXPORTS).read_bytes()))
        return [name.replace(r"\040", " ") for name in named]
    return []


@functools.lru_cache(1)
def _listed(folders: tuple[tuple[str, str, Version], ...]) -> tuple[Disk, ...]:
    found, room = [], _MOST_NAMES
    for folder, kind, _ in folders:
        names: list[bytes] = []
        with contextlib.suppress(OSError), os.scandir(os.fsencode(folder)) as entries:
            for entry in entries:
                names += [entry.name] * (not entry.name.startswith((b".", b"lost+found")))
                if len(names) > room:
                    names = [AND_MORE]
                    break
        if names:
            found.append(Disk(folder, tuple(names), kind))
            room = max(room - len(names), 0)
    return tuple(found)
