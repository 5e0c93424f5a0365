"""Read this process's mounts. No storage is touched, since it may hang."""

import functools
import os
import re
from pathlib import Path
from typing import Final, NamedTuple

_REMOTE: Final = re.compile(
    rb" - (nfs4?|lustre|gpfs|beegfs|ceph|cifs|smb3|afs|panfs|wekafs|pvfs2|dvs|gfs2|ocfs2|9p"
    rb"|virtiofs|autofs|fuse(\.\S+)?) "
)


class Mount(NamedTuple):
    device: str
    root: str  # the part of that file system which it shows
    point: str
    exported: str  # the root again, but for NFS, which always says "/", the server's name for it
    layers: tuple[str, ...]  # the folders that an overlay or a FUSE program says that it shows
    is_remote: bool = False  # by its type, so other machines may share it, and it may hang
    kind: str = ""
    owner: int | None = None  # of a FUSE mount that admits no other account
    is_by_hand: bool = False  # of NFS 3. One that came on being entered names no mount daemon
    is_private: bool = False  # no other namespace can mount or unmount in it
    source: str = ""  # as it was named to ``mount``


def mount_table() -> tuple[Mount, ...]:
    """Bind mounts too, which ``os.path.ismount`` misses."""
    return _parse_mounts(Path("/proc/self/mountinfo").read_bytes())


@functools.lru_cache(1)
def _parse_mounts(table: bytes) -> tuple[Mount, ...]:
    def unescaped(name: bytes) -> str:
        return os.fsdecode(re.sub(rb"\\(\d{3})", lambda code: bytes([int(code[1], 8)]), name))

    def parsed(line: bytes) -> Mount:
        device, root, point = line.split()[2:5]
        # Mounts of one NFS server are different devices if their options differ.
        nfs = re.search(rb" - nfs4? (\S*?):(/\S*)", line)
        device, exported = nfs.groups() if nfs else (device, root)
        layers = b":".join(
            re.findall(rb"(?: - fuse\S* (?=/)|,upperdir=|,lowerdir\+?=)([^\s,]*)", line)
        )
        shown = [unescaped(x) for x in layers.split(b":") if re.match(rb"/(?!dev/)", x)]
        device_name, *places = map(unescaped, (device, root, point, exported))
        is_remote = bool(_REMOTE.search(line))
        kind, source, *_ = map(unescaped, (*line.partition(b" - ")[2].split(b" "), b""))
        own = b",allow_other" not in line and re.search(rb",user_id=(\d+)", line)
        more = tuple(shown), is_remote, kind, int(own[1]) if own else None
        marks = b",mountaddr=" in line, not re.search(rb" (shared|master):\d+ ", line)
        return Mount(device_name, places[0], places[1], places[2], *more, *marks, source)

    return tuple(map(parsed, table.splitlines()))


def is_remote_kind(kind: str) -> bool:
    return bool(_REMOTE.fullmatch(os.fsencode(f" - {kind} ")))
