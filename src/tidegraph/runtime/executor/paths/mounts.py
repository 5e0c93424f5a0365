"""Tell whether a task's error may only mean that this worker lacks a mount.

A task's own code may have had effects, so it is not run again merely to find out. Other workers
look for the path instead, which takes none of their slots.
"""

import contextlib
import errno
import os
import re
import sys
import traceback
from collections.abc import Callable
from typing import Final

from tidegraph.errors import PythonMismatch
from tidegraph.filesystem import views
from tidegraph.filesystem.anchors import HOME
from tidegraph.integrations.in_executor.absent_arrays import is_absent
from tidegraph.protocol.begun import LONGEST_PATH
from tidegraph.protocol.control import Unseen
from tidegraph.protocol.wire import Look
from tidegraph.runtime.confinement import NOWHERE
from tidegraph.usercode.environment import AND_MORE, Environment, unpack_preamble

_UNMOUNTED: Final = (errno.ESTALE, errno.ENOTCONN)
_PROMPT_SECONDS: Final = 30.0  # a longer run is too costly to repeat on a suspicion
_MOST_CAUSES: Final = 8
_PATH: Final = re.compile(
    r"""(?<=['"])/[^'"]+|(?:(?<!\S)|(?<=file://))/(?:\S+(?=\)>)|\S*[^\s.,:;])"""
)
_READERS: Final = re.compile(
    r"dask\.array\.\w+\.get(ter|item).*|dask\.dataframe\.(.*\.)?io\..*\._?(read|load)\w*"
    r"|dask\.bytes\.core\.read_block_from_file|dask\.bag\.text\.file_to_blocks"
)
_LIBRARIES: Final = sys.stdlib_module_names.union(
    ["tidegraph", "dask", "numpy", "pandas", "pyarrow", "xarray", "zarr", "fsspec", "netCDF4"],
    ["h5py", "h5netcdf", "scipy", "rasterio", "rioxarray"],
)


def require(ours: views.View, clients: views.View) -> None:
    """Raise unless this worker has every mount of a graph's client."""
    if lacking := views.lacking_for_client(ours, clients, _is_bare):
        raise RuntimeError(
            f"this worker lacks the mount {lacking[0]}, which the client has, so tasks could take "
            f"it for an empty folder. {views.ADVICE}"
        )


def lacked_disks(
    ours: views.View, gone: list[str], client: Environment
) -> tuple[dict[str, set[bytes]], list[str]]:
    """The client's own storage, and mounts that have gone from here, with the names that we lack.

    Then those of them that were surely meant to be mounted here.
    """
    theirs, lacked, meant = dict(client.mounts), {}, []
    is_far = bool(ours and theirs) and views.kernel_of(ours) != views.kernel_of(theirs)
    is_apart = is_far and all(x.kind != "served" for x in client.disks)  # as a laptop is
    for folder, names, kind in client.disks:
        if kind == "top" or (kind == "folder" and views.is_local(ours, folder)):
            if views.is_elsewhere(ours, theirs) and not os.path.lexists(folder):
                lacked[folder] = set(names)
        elif kind == "folder":  # we have a network's storage there, and the client its own disk
            if is_apart and (absent := _missing(folder, names)):
                lacked[folder] = absent
        elif views.may_lack(ours, theirs, folder) and (absent := _absent(ours, folder, names)):
            lacked[folder] = absent
            meant += [folder] * (kind == "served" and os.path.isdir(folder) and _is_bare(folder))
    if client.cwd in lacked and not os.path.lexists(client.cwd):  # so relative paths start there
        lacked[os.path.realpath(NOWHERE)] = lacked[client.cwd]
    gone = [x for x in gone if views.is_elsewhere(ours, theirs) and _is_bare(x)]
    return lacked | {x: {AND_MORE} for x in gone}, meant + gone


def _absent(ours: views.View, folder: str, names: tuple[bytes, ...]) -> set[bytes]:
    """On a network's storage, only a whole further disk can be. It may come on being entered."""
    if views.storage_at(ours, folder)[0] and (not _is_bare(folder) or os.path.ismount(folder)):
        return set()
    return _missing(folder, names)


def _missing(folder: str, names: tuple[bytes, ...]) -> set[bytes]:
    return {x for x in names if x == AND_MORE or not os.path.lexists(f"{folder}/{os.fsdecode(x)}")}


def is_too_old(former: views.View, preamble: bytes) -> bool:
    """Whether this executor began without a mount of that graph's client."""
    with contextlib.suppress(PythonMismatch):
        clients = dict(unpack_preamble(preamble)[1].mounts)
        return bool(views.lacking_for_client(former, clients, lambda _: True))
    return False


def look(question: Look) -> bytes:
    """For another worker. Nothing if it is not seen."""
    return b"/" * os.path.exists(question.path)


def ask(
    error: BaseException, lacking_cwd: str, is_seen: Callable[[bytes], bool], has_written: bool
) -> Unseen:
    """By what other workers see."""
    path = b""
    with contextlib.suppress(Exception):  # the error's class may be the task's own
        path = os.fsencode(_lacking_path(error, lacking_cwd))
    if not (0 < len(path) <= LONGEST_PATH and is_seen(path)) or os.path.exists(path):
        return Unseen.NO
    is_clean = _is_a_readers(error) and not has_written
    return Unseen.ONLY_HERE if is_clean else Unseen.ONLY_HERE_MIDWAY


def judge(error: BaseException, seconds: float) -> Unseen:
    """By what was under way. Calls that had returned may be repeated, as after any loss."""
    if not _may_be_lacking(error, seconds):
        return Unseen.NO
    return Unseen.BY_A_READER if _is_a_readers(error) else Unseen.BY_UNKNOWN_CODE


def _is_a_readers(error: BaseException) -> bool:
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    names = [(str(x.f_globals.get("__name__")), x.f_code.co_name) for x in frames]
    is_read = any(_READERS.fullmatch(f"{module}.{name}") for module, name in names)
    is_known = all(module.partition(".")[0] in _LIBRARIES for module, _ in names)
    return is_read and is_known


def _may_be_lacking(error: BaseException, seconds: float) -> bool:
    """A file that is missing from among others is simply missing."""
    if type(error) not in (OSError, FileNotFoundError) or seconds > _PROMPT_SECONDS:
        return False
    assert isinstance(error, OSError)
    if not isinstance(error.filename, str | bytes):  # Arrow and HDF5 name it only in the text
        return error.errno == errno.ENOENT or is_absent(error)
    if error.errno != errno.ENOENT or not (folder := os.path.dirname(os.fsdecode(error.filename))):
        return error.errno in _UNMOUNTED
    return _is_bare(folder)


def _causes(error: BaseException) -> list[BaseException]:
    chain = [error]
    while (cause := chain[-1].__cause__) is not None and len(chain) < _MOST_CAUSES:
        chain.append(cause)
    return chain


def _lacking_path(raised: BaseException, lacking_cwd: str) -> str:
    """The path that it or one of its causes names, if nothing is to be seen there."""
    for error in _causes(raised):
        if isinstance(error, OSError) and error.errno in (None, errno.ENOENT, *_UNMOUNTED):
            names = [error.filename] if error.filename else _PATH.findall(str(error))
            for name in names[:1]:
                path = os.path.join(lacking_cwd or os.getcwd(), os.fsdecode(name)).rstrip("/")
                if _is_bare(os.path.dirname(path)):
                    return path
    return ""


def _is_bare(folder: str) -> bool:
    try:
        with os.scandir(folder) as entries:
            return all(entry.name == HOME for entry in entries)
    except (OSError, ValueError) as trouble:
        return isinstance(trouble, OSError) and trouble.errno in (errno.ENOENT, *_UNMOUNTED)
