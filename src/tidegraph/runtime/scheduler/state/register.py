"""The file beside the cluster file that says which folders the cluster has used."""

import contextlib
import os
from pathlib import Path
from typing import Any, Final

import msgspec

from tidegraph.net.auth.clusterfile import ClusterFile, as_owner, private_folder, write_private
from tidegraph.runtime.checkpoints.folders import root_of
from tidegraph.runtime.scheduler.state.folder import StateError
from tidegraph.runtime.scheduler.state.identities import Site

_NAME: Final = "folders.json"
_EARLIER_NAME: Final = "state-home.json"  # beside a state of format 2


class Register(msgspec.Struct):
    state: Site | None = None  # of the last start that had one
    mirror: Site | None = None
    is_mirror_default: bool = False
    sites: list[Site] = []  # those, checkpoint storage, and earlier ones, the latest first
    is_idle: bool = False  # that scheduler stopped cleanly, with no detached job
    given_up: list[str] = []  # for the next start
    home: str = ""  # the private folder: see ``relocation``
    birth: str = ""  # which folder that was
    bucket: str | None = None  # for checkpoints. Releases before 0.5.0 did not note it
    original: str = ""  # the private folder of which this is a copy
    originals: list[str] = []  # the real paths of that one's sites, and its bucket

    @classmethod
    def read(cls, cluster_file: Path) -> "Register":
        path = private_folder(cluster_file) / _NAME
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except ValueError as error:
            advice = "Make sure that the state and any mirror are in place, and delete it"
            raise StateError(f"{path} is damaged: {error}. {advice}") from None
        except FileNotFoundError:
            with contextlib.suppress(FileNotFoundError, ValueError):
                notes = msgspec.json.decode(path.with_name(_EARLIER_NAME).read_bytes())
                return _from_earlier(notes, cluster_file)
        return cls()

    @property
    def last_home(self) -> str:
        """Releases before 0.5.0 noted only the state, which is in there or has to stand for it."""
        if self.home or self.state is None:
            return self.home
        state = Path(self.state.path)
        return str(state.parent if state.parent.suffix == ".private" else state)

    def write(self, cluster_file: Path) -> None:
        write_private(path := private_folder(cluster_file) / _NAME, self)
        path.with_name(_EARLIER_NAME).unlink(missing_ok=True)


def give_up(cluster_file: Path, folder: Path) -> None:
    """Let the next start do without what was in a folder. That may hang, and is not touched."""
    with as_owner(cluster_file):
        register, name = Register.read(cluster_file), os.path.abspath(folder)
        known = {site.given for site in register.sites}
        homes = register.last_home, register.original
        if known and name not in {*known, os.path.abspath(cluster_file), *homes}:
            raise StateError(f"{name} is not one of this cluster's: {', '.join(sorted(known))}")
        register.given_up.append(name)
        register.write(cluster_file)


def note_idle(cluster_file: Path) -> None:
    with contextlib.suppress(OSError):
        msgspec.structs.replace(Register.read(cluster_file), is_idle=True).write(cluster_file)


def _from_earlier(notes: dict[str, Any], cluster_file: Path) -> Register:
    shown = notes.get("shown", {})
    sites = [Site(x, x, mount, shown.get(x, "")) for x, mount in notes.get("mounts", {}).items()]
    state, mirror, *_ = *sites, None, None
    if mirror is not None:
        mirror.path = notes["mirrors"][0]
    for given, mount in notes.get("storage", {}).items() if cluster_file.exists() else ():
        root = root_of(Path(given), ClusterFile.read(cluster_file).seals)
        sites.append(Site(given, str(root), mount, notes.get("storage_shown", "")))
    for site in sites:
        site.given = os.path.abspath(site.given)
    return Register(state, mirror, sites=sites, is_idle=notes.get("is_idle", False))
