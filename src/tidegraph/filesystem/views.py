"""Tell whether one machine lacks a mount that another has, for a cluster that declares no folders.

A *view* gives a process's storage by mount point, and under ``_WHO`` its kernel and namespace.
Any machine may have a network's storage. A disk can be missed only under the same kernel, as by a
container. Nobody can know which of these tasks use, so any such lack is refused.

A network's storage also has its *source*. One server may have several names, so two sources at one
place are only *rivals*, until their workers have compared them: see ``worker.rival_mounts``.
"""

import functools
import os
import re
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Final

from tidegraph.filesystem.mounts import Mount, mount_table

View = dict[str, str]

ADVICE: Final = (
    "Mount it, or start the scheduler with --shared and the folders that tasks need, or with "
    "--no-compare-mounts if they need none"
)
_WHO: Final = "who"
_REMOTE: Final = "~"  # which its kind follows. Other storage is a kind, a device and a folder
_AUTOMATIC: Final = "~autofs"
_NESTED: Final = " nested"  # in another remote mount
_SOURCE: Final = "\t"  # which that follows, and then those that are known to be other storage
_UNUSED: Final = "-"  # it comes on demand, or is another account's, or is for spilling
_MOST: Final = 256
_NO_DATA: Final = re.compile(
    r"/(proc|sys|dev|run|snap|etc|usr|boot|efi|var/lib)(/|$)|(/var)?/tmp$|/tmp/\.mount_"
)


def own(private: tuple[str, ...] = ()) -> View:
    """Empty if there is no descriptor to spare. Mounts at those folders count as unused."""
    try:
        return _described(mount_table(), private)
    except OSError:
        return {}


def used(view: View) -> View:
    return {point: storage for point, storage in view.items() if storage != _UNUSED}


def remote(view: View) -> View:
    return {point: storage for point, storage in view.items() if storage.startswith(_REMOTE)}


def kernel_of(view: View) -> str:
    return who(view).partition(" ")[0]


def who(view: View) -> str:
    return view.get(_WHO, "")


def is_elsewhere(ours: View, theirs: View) -> bool:
    """Whether both are known, and are of different namespaces."""
    return bool(ours and theirs) and ours[_WHO] != theirs[_WHO]


def disks(view: View) -> list[str]:
    """Its own machine's, apart from the root's."""
    return [x for x, storage in likeness(view) if x != "/" and not storage.startswith(_REMOTE)]


def is_local(view: View, path: str) -> bool:
    storage = _around(view, path)[1]
    return bool(view) and not storage.startswith((_REMOTE, _UNUSED))


def may_lack(ours: View, theirs: View, folder: str) -> bool:
    """One on another machine's own disk. Not if we have, or can get, a mount at that very place."""
    point, storage = _around(ours, folder)
    is_far = bool(ours) and kernel_of(ours) != kernel_of(theirs)
    return is_far and point != folder and storage not in (_UNUSED, _AUTOMATIC)


def likeness(view: View) -> frozenset[tuple[str, str]]:
    return frozenset(x for x in used(view).items() if x[0] != _WHO)


def storage_at(view: View, path: str) -> tuple[bool, str]:
    """Whether it is remote, and a name for it."""
    storage = _around(view, path)[1]
    return (True, storage) if storage.startswith(_REMOTE) else (False, kernel_of(view) + storage)


def lacking(ours: View, others: Collection[View]) -> list[str]:
    """What other workers have. Of two that differ by a ``tmpfs``, the one that has it lacks."""
    found = set()
    for theirs in others:
        missed = (x for x in _missed(ours, theirs) if not _is_memory(theirs[x]))
        hidden = (x for x in _hidden(ours, theirs) if not _is_memory(theirs.get(x, "")))
        found |= {*missed, *(x for x in hidden if _is_memory(ours[x]))}
    return sorted(found)


def lacking_for_client(ours: View, theirs: View, is_empty: Callable[[str], bool]) -> list[str]:
    hidden = (x for x in _hidden(ours, theirs) if _is_memory(ours[x]) or is_empty(x))
    other = (x for x, own in remote(theirs).items() if source(own) in _unlike(ours.get(x, "")))
    return sorted({*_missed(ours, theirs), *hidden, *other})


def source(storage: str) -> str:
    return [*storage.split(_SOURCE), ""][1]


def rivals(ours: View, theirs: View) -> View:
    """Their storage, where ours has another source."""
    sources = ((x, source(ours.get(x, "")), source(own)) for x, own in remote(theirs).items())
    return {x: theirs[x] for x, one, other in sources if one and other and one != other}


def knowing(view: View, unlike: Collection[tuple[str, str]]) -> View:
    """That its storage at each of those places is not that rival."""
    known = dict(view)
    for point, storage in sorted(x for x in unlike if x[0] in view):
        known[point] += _SOURCE + source(storage)
    return known


def _unlike(storage: str) -> list[str]:
    return storage.split(_SOURCE)[2:]


def _missed(ours: View, theirs: View) -> list[str]:
    def is_missed(path: str, storage: str) -> bool:
        point, instead = _around(ours, path)
        if instead in (_UNUSED, _AUTOMATIC):
            return False
        if instead.startswith(_REMOTE):  # of which theirs may be a part, unless it is nested
            own_kind, kind = (x.partition(_SOURCE)[0] for x in (instead, storage))
            is_other = own_kind != kind or kind.endswith(_NESTED)
            return storage.startswith(_REMOTE) and point != path and is_other
        if storage.startswith(_REMOTE):
            return True
        return is_near and point != path and _place(ours, path) != _place(theirs, path)

    if not ours or ours.get(_WHO) == theirs.get(_WHO):
        return []
    is_near = kernel_of(ours) == kernel_of(theirs)
    return [x for x, storage in likeness(theirs) if is_missed(x, storage)]


def _hidden(ours: View, theirs: View) -> list[str]:
    """Our disks that are mounted over a folder which both would see."""
    if kernel_of(ours) != kernel_of(theirs) or ours.get(_WHO) == theirs.get(_WHO):
        return []
    return [
        point
        for point, storage in likeness(ours)
        if not storage.startswith(_REMOTE) and _around(theirs, point)[1] != _UNUSED
        if _place(ours, point) != _place(theirs, point)
        if _place(ours, above := os.path.dirname(point)) == _place(theirs, above)
    ]


def _is_memory(storage: str) -> bool:
    return storage.startswith("tmpfs ")


def _place(view: View, path: str) -> str:
    point, storage = _around(view, path)
    return os.path.normpath(f"{storage}/{path[len(point) :]}")


def _around(view: View, path: str) -> tuple[str, str]:
    """The mount that holds this path."""
    while path and path not in view:
        path = path.rpartition("/")[0]
    return path or "/", view.get(path or "/", "")


@functools.lru_cache(1)
def _described(mounts: tuple[Mount, ...], private: tuple[str, ...]) -> View:
    automatic = tuple(f"{x.point}/" for x in mounts if x.kind == "autofs")
    shared = tuple(f"{x.point}/" for x in mounts if x.is_remote)
    exports = [(x.device, x.point, x.exported) for x in mounts if x.kind.startswith("nfs")]

    def is_crossed(x: Mount) -> bool:
        """A server's further disks are mounted as they are entered, if it allows that."""
        return not x.is_by_hand and any(
            device == x.device and top.rstrip("/") + x.point[len(point) :] == x.exported
            for device, point, top in exports
            if x.point.startswith(f"{point}/")
        )

    def storage(x: Mount) -> str:
        if f"{x.point}/" in automatic:
            return _AUTOMATIC
        if x.point in private or x.point.startswith(automatic):
            return _UNUSED
        if is_crossed(x) or x.owner not in (None, os.geteuid()):
            return _UNUSED
        if x.is_remote and x.point != "/":
            kind = x.kind.replace("nfs4", "nfs") + _NESTED * x.point.startswith(shared)
            return _REMOTE + kind + _SOURCE + ascii(x.source + x.root.rstrip("/"))[1:-1]
        return f"{x.kind} {x.device} {ascii(x.root)[1:-1]}"

    kept = (x for x in mounts if x.point.isprintable() and not _NO_DATA.match(x.point))
    view = {x.point: storage(x) for x in kept}
    first = sorted(view, key=lambda x: (view[x] == _UNUSED, len(x)))[:_MOST]
    kernel = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
    return {_WHO: f"{kernel} {os.readlink('/proc/self/ns/mnt')}", **{x: view[x] for x in first}}
