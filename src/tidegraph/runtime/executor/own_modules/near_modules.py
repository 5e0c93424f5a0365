"""What the script has near a module, or on a disk, must not seem missing where a worker lacks it.

Hooks judge the looks of Python code, which then raises at once. Once there is such a place, the
recorder judges those of C code and programs too, and the run fails at its end. Without a recorder
the run is refused, unless the operator has said which folders tasks need.
"""

import contextlib
import itertools
import os
import pathlib
import re
import stat
import sys
import traceback
from collections.abc import Callable
from fnmatch import fnmatch
from types import FrameType
from typing import Any, Final

from tidegraph.filesystem.views import ADVICE
from tidegraph.runtime.executor.files import recording
from tidegraph.runtime.executor.files.file_watch import Use, thread, unwatched
from tidegraph.runtime.executor.files.recording import Missed, Near
from tidegraph.runtime.executor.files.system_calls import stop_at, stop_at_unjudged_looks
from tidegraph.runtime.executor.own_modules import shipped
from tidegraph.runtime.executor.paths import path_uses
from tidegraph.usercode.environment import AND_MORE
from tidegraph.values.unsent import refuse_run

_AND_MORE: Final = os.fsdecode(AND_MORE)
_SETTINGS: Final = re.compile(r"/\.|/matplotlibrc$")  # which libraries rightly do without

beside: tuple[bytes, ...] = ()
"""The running graph's."""

lacking: list[str] = []
"""Folders that hold the running graph's modules for the script, and that this worker lacks."""

disks: dict[str, set[bytes]] = {}
"""Mounts that this worker lacks, with the names at their tops that it lacks, or ``AND_MORE``."""

is_compared = False
"""Nobody has said which folders the running graph's tasks need."""

shipped_from: tuple[bytes, ...] = ()
"""The running graph's."""

mind_looks: Callable[[], object] = bool
"""Set by an executor. Has ``refuse_look`` told of listings and of tests for a path too."""

told: Near | None = None
"""What the recorder is watching."""

_is_traced = False


def note_lacking(module_folder: str) -> str:
    """Gives the first folder on the way there that this worker lacks, if there is one."""
    with unwatched():
        above = (str(x) for x in reversed(pathlib.Path(module_folder, "_").parents))
        return next((x for x in above if not os.path.lexists(x)), "")


def trace() -> None:
    """For a lacking disk, or a module away from its own folder. Looks are slower from then on."""
    global _is_traced
    if lacking:
        require_tracing(lacking[0])
    mind_looks()
    if recording.is_on and not _is_traced:
        stop_at(looks=False)
        stop_at_unjudged_looks()
        _is_traced = True
    tell()


def require_tracing(lacked: str) -> None:
    if is_compared and not recording.is_on:
        refuse_run(
            f"this worker lacks {lacked}, and may not trace its tasks, so it could not tell if "
            f"your code went on without a file there. Allow ptrace there. {ADVICE}"
        )


def place_untraced(copy: str) -> str:
    """For a shipped module's ``__file__``. Nobody would see C code look beside the copy."""
    name = copy.partition(f"{shipped.DEPTH}/")[2]
    for folder in map(os.fsdecode, shipped_from):
        if shipped.can_read(original := os.path.join(folder, name)):
            return original
        if lacked := note_lacking(folder):
            require_tracing(lacked)
    return copy


def tell() -> None:
    """After a change of ``beside``, ``lacking`` or the graph."""
    global told
    if not _is_traced:
        return
    root, folders = shipped.root_on_path(), _folders()
    ways_in = *sys.path, os.getenv("PWD")
    searched = [x for x in ways_in if type(x) is str and is_within(x, folders)]
    copy = root.removesuffix(shipped.DEPTH) if shipped.holds(root) else ""
    missing, copies, ways = ([os.fsencode(x) for x in y if x] for y in (folders, [copy], searched))
    near = Near(missing, copies, ways, beside, disks)
    if (wanted := near if near.lacking or near.copies else None) != told:
        recording.ask(near)
        told = wanted


def _folders() -> list[str]:
    """Those that are lacking, and an archive in memory by both its names."""
    if shipped.folder or not (root := shipped.root_on_path()):
        return [*disks, *lacking]
    return [*disks, *lacking, root.removesuffix(shipped.DEPTH), shipped.IN_MEMORY]


def take_refusal() -> str:
    """After a run: why it must not succeed, if the recorder has seen it miss something."""
    return os.fsdecode(recording.ask(Missed()).misread) if told or recording.has_targets else ""


def is_within(path: str, folders: list[str]) -> bool:
    return any(x and f"{path}/".startswith(f"{x}/") for x in folders)


def refuse_look(path: str, use: Use) -> None:
    if use not in (Use.LOOK, Use.LIST, Use.PASS):
        return
    if (is_shipped := shipped.holds(path)) or is_within(path, _folders()):
        with unwatched(), unseen(path, is_judged=True):
            reason = _refusal(path, use, _folders(), beside if is_shipped else None, disks)
        if reason and path_uses.is_tasks():
            refuse_run(reason)


def unseen(path: Any, *, is_judged: bool) -> contextlib.AbstractContextManager[None]:
    """Hides from the recorder a look of Python's that a hook has judged, or that is no task's."""
    if told and isinstance(path, str | bytes | os.PathLike):
        with contextlib.suppress(OSError, TypeError):
            is_near = os.fsencode(os.path.abspath(path)).startswith((*told.lacking, *told.copies))
            if is_near and (is_judged or thread.is_ours or not path_uses.is_tasks()):
                return recording.unrecorded()
    return contextlib.nullcontext()


def is_resolving() -> bool:
    """Whether a look is only part of ``realpath``, which gives the same for a missing path."""
    frames = itertools.islice(traceback.walk_stack(sys._getframe()), 8)
    return any(x.f_code.co_name in ("realpath", "resolve") and _is_pythons(x) for x, _ in frames)


def _is_pythons(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).startswith(("posixpath", "pathlib"))


def judge(near: Near, named: bytes, *, opens: bool, is_a_programs: Callable[[], bool]) -> str:
    """In the recorder: why a run that looks there must fail, if it must."""
    if not named.startswith((*near.lacking, *near.copies)):
        return ""
    is_on_the_way = not opens and any((x + b"/").startswith(named + b"/") for x in near.searched)
    if is_on_the_way and is_a_programs():  # a shell's look at its folder, or Python's at its path
        return ""
    path, copies = os.fsdecode(named), list(map(os.fsdecode, near.copies))
    has_all_names = AND_MORE not in near.beside and shipped.DEPTH in path  # if only as sockets
    use = Use.PASS if opens and not has_all_names and os.path.isdir(path) else Use.LOOK
    names = near.beside if is_within(path, copies) else None
    return _refusal(path, use, list(map(os.fsdecode, near.lacking)), names, near.disks)


def _refusal(
    path: str,
    use: Use,
    folders: list[str],
    names: tuple[bytes, ...] | None,
    disks: dict[str, set[bytes]],
) -> str:
    """``names`` lie beside the originals of shipped modules, if the path is near their copies."""
    if path.endswith((".py", ".pyc")) or "/__pycache__" in path:  # as for a traceback
        return ""
    if names is not None and (name := _unshipped(path, use, names)):
        return (
            f"{name} a shipped module, but was not shipped with it. Put both in a package and ship "
            "that, or keep it where workers can read it"
        )
    if disk := next((x for x, absent in disks.items() if _misses(path, use, x, absent)), ""):
        if disk.startswith("/proc/"):  # where relative paths start
            path, disk = f".{path[len(disk) :]}", "of your working folder"
        return f"this worker cannot see {path}: it lacks the mount {disk}. {ADVICE}"
    lacked = next((x for x in folders if x not in disks and is_within(path, [x])), "")
    if not lacked or "/." in path[len(lacked) :] or os.path.lexists(path):
        return ""
    if lacked.startswith(("/proc/", shipped.IN_MEMORY)):
        return (
            f"this worker keeps shipped modules in memory, so no path leads to "
            f"{os.path.basename(path)}. Read it with importlib.resources, or keep it where workers "
            "can read it"
        )
    return (
        f"this worker cannot see {path}, which lies near one of your modules. Put both in a "
        "package and ship that with modules=, or keep them where workers can read them"
    )


def _misses(path: str, use: Use, disk: str, absent: set[bytes]) -> bool:
    if not is_within(path, [disk]) or _SETTINGS.search(path, len(disk)):
        return False
    if path == disk:
        return use is Use.PASS or not os.path.lexists(path)
    sought, _, below = path[len(disk) + 1 :].partition("/")
    if use is Use.LIST and not below:
        return any(x == AND_MORE or fnmatch(os.fsdecode(x), sought) for x in absent)
    is_the_scripts = AND_MORE in absent or os.fsencode(sought) in absent
    return is_the_scripts and not os.path.lexists(
        os.path.dirname(path) if use is Use.LIST else path
    )


def _unshipped(path: str, use: Use, names: tuple[bytes, ...]) -> str:
    """What may be there for the script, and where."""
    top, is_below, within = f"{path}/".partition(f"{shipped.DEPTH}/")
    sought, _, below = within.rstrip("/").partition("/")
    if not is_below:
        is_there = use is Use.LOOK and os.path.lexists(path)
        return "" if is_there else f"{os.path.basename(path)} is above"
    if not sought and use is Use.PASS:
        sought, use = "*", Use.LIST
    for name in map(os.fsdecode, names):
        name = sought if name == _AND_MORE else name
        is_sought = name == sought or (use is Use.LIST and not below and fnmatch(name, sought))
        if name and is_sought and not name.endswith((".py", "__pycache__")):
            place = f"{top}{shipped.DEPTH}/{name}"
            if not os.path.lexists(place) or stat.S_ISSOCK(os.lstat(place).st_mode):
                return f"{name} lies beside"
    return ""
