"""Tell a state whose disk is not mounted from one that has been deleted.

Starting afresh makes the real state an old copy, for good. So a file beside the cluster file says
on which mount the state was last seen.
"""

import contextlib
import os
import re
from pathlib import Path

import msgspec

from tidegraph.net.auth.clusterfile import private_folder, write_private
from tidegraph.runtime.scheduler.state.folder import StateError


class _Home(msgspec.Struct):
    state: str
    mount: str


def remember(cluster_file: Path, state: Path) -> None:
    with contextlib.suppress(OSError, ValueError):
        real = state.resolve()
        mount = max(filter(real.is_relative_to, _mount_points()), key=len)
        if (home := _Home(str(state), mount)) != _read(cluster_file):
            write_private(_path(cluster_file), home)


def require_mounted(cluster_file: Path, state: Path) -> None:
    """Before starting afresh."""
    home = _read(cluster_file)
    if home and home.state == str(state) and home.mount not in _mount_points():
        raise StateError(
            f"cannot resume the state in {state}: it was on {home.mount}, which is not mounted. "
            f"Mount that and start again, or delete {_path(cluster_file)} to give its graphs up"
        )


def _path(cluster_file: Path) -> Path:
    return private_folder(cluster_file) / "state-home.json"


def _read(cluster_file: Path) -> _Home | None:
    try:
        return msgspec.json.decode(_path(cluster_file).read_bytes(), type=_Home)
    except (FileNotFoundError, ValueError):
        return None


def _mount_points() -> set[str]:
    """Bind mounts too, which ``os.path.ismount`` misses."""

    def unescaped(name: bytes) -> str:
        return os.fsdecode(re.sub(rb"\\(\d{3})", lambda code: bytes([int(code[1], 8)]), name))

    lines = Path("/proc/self/mountinfo").read_bytes().splitlines()
    return {"/", *(unescaped(line.split()[4]) for line in lines)}
