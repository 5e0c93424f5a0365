"""Tell a state that has been deleted from one whose disk is not mounted, or that was not named.

Starting afresh makes the real state an old copy, for good. So a file beside the cluster file says
where and on which mount the state was last seen, and its mirror. A container's volume is mounted
even if the storage behind it is not, but then shows another part of a file system.

A disk that turns read-only cannot even record that the mirror has stood in for it. So the opposite
is recorded: that a scheduler stopped cleanly, or that its mirror was failing.
"""

import asyncio
import contextlib
import os
import re
import socket
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.net.auth.clusterfile import private_folder, sync_folder, write_private
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.confinement.paths import identity, mount_table
from tidegraph.runtime.scheduler.state import recovery
from tidegraph.runtime.scheduler.state.files import ABOUT, About
from tidegraph.runtime.scheduler.state.folder import StateError, parts_of, sync_path

_MOST_FORMER: Final = 8
_LOOK_SECONDS: Final = 5.0  # it may be because the folder hangs that another has been given
_GLANCE_SECONDS: Final = 2.0  # likewise, where every start would wait
_DRAWN_NAME: Final = re.compile(r"[^/]*[0-9A-Z][^/]*")  # as of a volume that each run has anew
_FORMER: Final = "state-former.json"  # apart, since the other file is deleted to give jobs up


class _Home(msgspec.Struct):
    mounts: dict[str, str] = {}  # of the state and its mirror, by their paths as they were given
    mirrors: list[str] = []  # the latest that there have been, since they keep their files
    storage: dict[str, str] = {}  # the mount of the checkpoints, by their path as it was given
    shown: dict[str, str] = {}  # for each of ``mounts``, which part of its file system that was
    stamp: str = ""  # of the state's own folder, which keeps it as it is renamed
    storage_shown: str = ""
    is_idle: bool = False  # it stopped cleanly, with no detached job
    earlier: dict[str, tuple[str, str]] = {}  # ``mounts`` and ``shown`` of the starts before that
    host: str = ""
    mirror_number: int = 0  # its own folder's inode, which every machine sees and no copy shares
    earlier_storage: dict[str, tuple[str, str]] = {}

    def recalling(self, folder: Path, real: Path | None = None) -> "_Home":
        """With the notes of an earlier start, if the last one left that folder out."""
        note = self.earlier.get(name := str(folder)) or self.earlier.get(str(real))
        if note is None or name in self.mounts:
            return self
        return msgspec.structs.replace(self, mounts={name: note[0]}, shown={name: note[1]})

    def all_notes(self) -> dict[str, tuple[str, str]]:
        """The latest first. A mirror's is under its real path too."""
        notes = {x: (mount, self.shown.get(x, "")) for x, mount in self.mounts.items()}
        if len(notes) == 2 and self.mirrors:
            notes[self.mirrors[0]] = list(notes.values())[1]
        notes |= {x: note for x, note in self.earlier.items() if x not in notes}
        return dict(list(notes.items())[: 3 * _MOST_FORMER])

    def storage_notes(self) -> dict[str, tuple[str, str]]:
        """The latest first."""
        notes = {x: (mount, self.storage_shown) for x, mount in self.storage.items()}
        return notes | {x: note for x, note in self.earlier_storage.items() if x not in notes}

    def naming(self, folder: Path, mirror: Path | None) -> "_Home":
        """If that is the last start's mirror by another name, it takes over the notes."""
        is_same = len(self.mounts) == 2 and self.mirrors[:1] == [str(mirror)]
        if not is_same or (name := str(folder)) in self.mounts:
            return self
        last = list(self.mounts)[1]
        mounts, shown = {name: self.mounts[last]}, {name: self.shown.get(last, "")}
        return msgspec.structs.replace(self, mounts=mounts, shown=shown)

    def is_away(self, folder: Path | str, own_part: Path | None = None) -> bool:
        """If our part of it is there, this machine merely reaches it in another way."""
        mount, shown = self.mounts.get(str(folder)), self.shown.get(str(folder))
        is_other = bool(mount and shown and shown != _shown_at(mount))
        return _is_absent(mount) or (is_other and not (own_part and os.path.isdir(own_part)))


class _Former(msgspec.Struct):
    """The latest that there have been, which keep their files."""

    states: list[str] = []
    mirrors: list[str] = []


def _former(cluster_file: Path, state: Path | None, mirror: Path | None) -> _Former:
    home, kept = _read(cluster_file), _Former()
    with contextlib.suppress(OSError, ValueError):
        data = _path(cluster_file).with_name(_FORMER).read_bytes()
        kept = msgspec.json.decode(data, type=_Former)
    states = _latest(state, *list(home.mounts)[:1], *kept.states)
    return _Former(states, _latest(mirror, *home.mirrors, *kept.mirrors))


def _latest(*folders: Path | str | None) -> list[str]:
    return [*dict.fromkeys(str(x) for x in folders if x)][:_MOST_FORMER]


def remember(cluster_file: Path, folders: list[Path], mirror: Path | None, state: Path) -> None:
    """Any mirror's folder is the last."""
    home, former = _read(cluster_file), _former(cluster_file, folders[0], mirror)
    with contextlib.suppress(OSError, ValueError):
        write_private(_path(cluster_file).with_name(_FORMER), former)
    mirrors = _latest(mirror, *home.mirrors)
    with contextlib.suppress(OSError, ValueError):
        mounts = {str(x): _mount_of(x) for x in folders}
        shown = {x: _shown_at(mount) for x, mount in mounts.items()}
        noted = home.naming(folders[-1], mirror).recalling(folders[-1], mirror)
        if mirror and noted.is_away(folders[-1], mirror):
            last = str(folders[-1])
            mounts[last], shown[last] = noted.mounts[last], noted.shown.get(last, "")
            number = home.mirror_number
        else:
            number = _number_of(mirror)
        now = _Home(mounts, mirrors, home.storage, shown, _stamp(state), home.storage_shown)
        now.earlier = {x: note for x, note in home.all_notes().items() if x not in mounts}
        now.host, now.mirror_number = socket.gethostname(), number
        now.earlier_storage = home.earlier_storage
        if now != home:
            write_private(_path(cluster_file), now)


def note_idle(cluster_file: Path) -> None:
    with contextlib.suppress(OSError, ValueError):
        if (home := _read(cluster_file)).mounts:
            write_private(_path(cluster_file), msgspec.structs.replace(home, is_idle=True))


async def other_copies(cluster_file: Path, state: Path | None, mirror: Path | None) -> list[str]:
    """Those that tasks must be kept from. A former state's folder may be put to other uses."""

    def parts(folder: Path) -> list[str]:
        with contextlib.suppress(OSError):
            real = Path(os.path.realpath(folder))
            if not any(real.is_relative_to(os.path.realpath(x)) for x in hidden):
                return [str(x) for x in parts_of(real)]
        return []

    known = _former(cluster_file, None, mirror)
    hidden = [x.absolute() for x in (private_folder(cluster_file), state) if x]
    former = [x for x in map(Path, known.states) if x not in hidden]
    looks = [DaemonPool(1, "state-home").run(partial(parts, x)) for x in former]
    if looks:
        await asyncio.wait(looks, timeout=_GLANCE_SECONDS)
    found = [part for look in looks if look.done() for part in look.result()]
    return [*known.mirrors, *found]


def is_copy(cluster_file: Path, state: Path) -> bool:
    return _read(cluster_file).stamp not in ("", _stamp(state))


def require_mounted(cluster_file: Path, folders: list[Path], mirror: Path | None) -> None:
    """Before starting afresh."""
    known = _read(cluster_file)
    for folder, own_part in zip(folders, (None, mirror), strict=False):
        home = known if own_part else known.recalling(folder)
        if home.is_away(folder, own_part):
            mount = home.mounts[str(folder)]
            raise StateError(
                f"cannot resume the state in {folder}: it was on {mount}, which is not mounted. "
                f"Mount that and start again, or delete {_path(cluster_file)} to give its graphs up"
            )


def require_own_disk(
    cluster_file: Path, state: Path, is_old: bool, is_standby: bool, has_mirror: Callable[[], bool]
) -> None:
    """Before catching up from a mirror. A state on a bare mount point would be covered later.

    The notes also tell whether the mirror is mounted, so deleting them is a way out only if it is.
    """
    home = _read(cluster_file)
    if is_standby and home.host != socket.gethostname():  # which may have other mounts
        return
    last = next(iter(home.mounts.values()), "/")
    if (noted := home.recalling(state)).is_away(state):
        mount = noted.mounts[str(state)]
    elif _is_absent(last) and _is_on_bare(state, last):  # by another name
        mount = last
    else:
        return
    if is_old or not any(state.glob(f"epoch-*/{ABOUT}")):
        other = f". If that disk has been replaced, delete {_path(cluster_file)}"
        raise StateError(
            f"cannot resume the state in {state}: it was on {mount}, which is not mounted. "
            "Mount that and start again, or give a --state-dir on another disk to catch up from "
            f"the mirror{other if has_mirror() else ''}"
        )


def is_mirror_there(check: Callable[[], None], root: Path | None) -> bool:
    with contextlib.suppress(OSError):
        check()
        return bool(root and any(root.glob(f"epoch-*/{ABOUT}")))
    return False


def _is_on_bare(folder: Path, mount: str) -> bool:
    real = Path(os.path.realpath(folder))
    return real.is_relative_to(mount) and not Path(_mount_of_real(real)).is_relative_to(mount)


def note_mirror(cluster_file: Path, epoch: int, may_stand_in: bool) -> None:
    """Raises ``OSError`` if an earlier note to the contrary cannot be taken back."""
    path = _current_path(cluster_file)
    if not may_stand_in:
        drop_note(cluster_file)
        with contextlib.suppress(OSError):
            path.touch(0o600)
            path.write_text(f"{epoch} {_stamp(path)}")
            sync_path(path)
            sync_folder(path.parent)
    elif path.exists():
        path.unlink()
        sync_folder(path.parent)


def drop_note(cluster_file: Path) -> None:
    """Once it has been used. A backup's could otherwise be copied back into the very same file."""
    with contextlib.suppress(OSError):
        note_mirror(cluster_file, 0, may_stand_in=True)


async def require_mirror(
    cluster_file: Path,
    folders: list[Path],
    mirror: Path | None,
    look: Callable[[], None],
    ours: About,
    last_epoch: int,
    jobs: Collection[int],
) -> None:
    """Before resuming a copy, or a state with no detached job, which may be left for its mirror.

    ``look`` raises ``OSError`` if the mirror cannot be read.
    """
    with contextlib.suppress(OSError, ValueError):
        epoch, stamp = (path := _current_path(cluster_file)).read_text().split()
        if int(epoch) >= last_epoch and stamp == _stamp(path):
            return
    try:
        if str(folders[-1]) in _read(cluster_file).naming(folders[-1], mirror).mounts:
            look()
    except OSError as error:
        raise StateError(
            f"the state is a copy, or did not stop cleanly. Its mirror in {folders[-1]} may have "
            f"jobs that the state lacks, but cannot be read: {error}. Mend that, or start without "
            "--state-mirror to give up any such jobs"
        ) from None
    await require_named(cluster_file, folders, ours, only_mirrors=True, jobs=jobs)


async def require_results(
    cluster_file: Path, folders: list[Path], mirror: Path | None, lacking: list[str]
) -> None:
    """Before resuming without the last mirror, which alone may have the results that are named."""

    def missing_from(root: Path | None) -> set[str]:
        names = set(lacking)
        with contextlib.suppress(FileNotFoundError):
            for copy in (x for x in root.iterdir() if x.match("epoch-*")) if root else ():
                names.difference_update(os.listdir(copy))
        return names

    home, needed = _read(cluster_file), set(lacking)
    last = next(map(Path, home.mirrors), None)
    if not lacking or last is None or last == mirror:
        return
    with contextlib.suppress(OSError):
        needed = missing_from(mirror)
    if not needed:
        return
    looking = DaemonPool(1, "state-home").run(lambda: needed - missing_from(last))
    await asyncio.wait([looking], timeout=_LOOK_SECONDS)
    has_answered = looking.done() and not looking.exception()
    # One that an earlier start has left out had none then, and has been given none since.
    left_out = [x for x in list(home.mounts)[1:] if Path(x) not in folders[1:]]
    if has_answered and looking.result():
        why = f"only the mirror in {last.parent} has some jobs' results"
    elif left_out and (not has_answered or home.is_away(left_out[0])):
        why = f"only the mirror in {last.parent}, which is away, may have some jobs' results"
    else:
        return
    raise StateError(
        f"{why}. Give it as --state-mirror until status no longer counts them, "
        f"or delete {_path(cluster_file)} to give them up"
    )


def mount_check(
    cluster_file: Path, folder: Path, ours: About, last_epoch: int | None
) -> Callable[[], None]:
    """For a mirror, which on a bare mount point may be on the state's own disk."""
    own_part = (folder := folder.absolute()) / f"state-{ours.cluster}"
    real = Path(os.path.realpath(own_part))
    home = _read(cluster_file).naming(folder, real).recalling(folder, real)
    is_noted = last_epoch is not None and home.mirror_number
    if is_noted and home.is_away(folder, own_part) and _number_of(own_part) == home.mirror_number:
        with contextlib.suppress(OSError):
            # The last scheduler's own copy shows that this machine merely has other mounts.
            if any(x.split("-")[:2] == ["epoch", str(last_epoch)] for x in os.listdir(own_part)):
                home = _Home()
    mount = home.mounts.get(str(folder)) or _mount_of(folder)

    def check() -> None:
        if _is_absent(mount) or home.is_away(folder, own_part):
            raise OSError(_not_mounted(cluster_file, mount))

    return check


async def require_storage(cluster_file: Path, folder: Path, own_part: Path) -> None:
    """Results that were saved on a bare mount point would be covered by the mount."""

    def is_other() -> bool:
        return bool(mount) and shown not in ("", _shown_at(mount))

    mount, shown = _read(cluster_file).storage_notes().get(str(folder.absolute()), ("", ""))
    if _is_absent(mount) or is_other():
        # An automounter waits for this.
        looking = DaemonPool(1, "state-home").run(partial(os.path.isdir, own_part))
        await asyncio.wait([looking], timeout=_LOOK_SECONDS)
        if _is_absent(mount) or (is_other() and not (looking.done() and looking.result())):
            raise OSError(_not_mounted(cluster_file, mount))


def remember_storage(cluster_file: Path, folder: Path, real: Path) -> None:
    with contextlib.suppress(OSError):
        home, storage = _read(cluster_file), {str(folder.absolute()): (on := _mount_of_real(real))}
        now = msgspec.structs.replace(home, storage=storage, storage_shown=_shown_at(on))
        others = [(x, note) for x, note in home.storage_notes().items() if x not in storage]
        now.earlier_storage = dict(others[:_MOST_FORMER])
        if now != home:
            write_private(_path(cluster_file), now)


def _not_mounted(cluster_file: Path, mount: str | None) -> str:
    return (
        f"it was on {mount}, which is not mounted. "
        f"If it has moved, delete {_path(cluster_file)} and start again"
    )


def _is_absent(mount: str | None) -> bool:
    return bool(mount) and mount not in _mount_points()


def _shown_at(mount: str) -> str:
    roots = {each.point: each.root for each in mount_table() if each.point != "/"}
    return _DRAWN_NAME.sub("*", roots.get(mount, ""))


async def require_named(
    cluster_file: Path,
    folders: list[Path],
    ours: About,
    only_mirrors: bool = False,
    jobs: Collection[int] = (),
) -> None:
    """Before starting afresh. ``folders`` are the state's and its mirror's, as they are given."""

    def within(folder: Path) -> list[Path]:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            return [folder / x for x in os.listdir(folder) if x.startswith("epoch-")]
        return []

    def states(folder: Path) -> list[Path]:
        found: list[Path] = []
        is_given = [os.path.realpath(folder) == os.path.realpath(x) for x in folders]
        if not (only_mirrors or any(is_given[:1])):
            found += within(folder)
        if not any(is_given[1:]):
            found += within(folder / f"state-{ours.cluster}")
        return found

    for folder in map(Path, (home := _read(cluster_file)).mounts):
        looking = DaemonPool(1, "state-home").run(partial(states, folder))
        await asyncio.wait([looking], timeout=_LOOK_SECONDS)
        has_answered = looking.done() and not looking.exception()
        may_have_jobs = not (only_mirrors or home.is_idle or folder in folders)
        found = looking.result() if has_answered else []
        if any(recovery.holds_jobs(x, ours, jobs, in_doubt=may_have_jobs) for x in found):
            raise StateError(
                f"the state was last in {folder}, and starting without it would lose its detached "
                "jobs. Give --state-dir and --state-mirror as before, or delete "
                f"{_path(cluster_file)} to give them up"
            )
        if may_have_jobs and home.is_away(folder):
            raise StateError(
                f"the state was last in {folder}, on {home.mounts[str(folder)]}, which is not "
                f"mounted. Mount that and start again, or delete {_path(cluster_file)} to give "
                "its graphs up"
            )
        if may_have_jobs and not has_answered:
            raise StateError(
                f"the state was last in {folder}, which cannot be read, and may have detached "
                f"jobs. Mend that and start again, or delete {_path(cluster_file)} to give them up"
            )


def _mount_of(folder: Path) -> str:
    return _mount_of_real(Path(os.path.realpath(folder)))


def _mount_of_real(folder: Path) -> str:
    return max(filter(folder.is_relative_to, _mount_points()), key=len)


def _path(cluster_file: Path) -> Path:
    return private_folder(cluster_file) / "state-home.json"


def _current_path(cluster_file: Path) -> Path:
    return private_folder(cluster_file) / "state-current"


def _stamp(path: Path) -> str:
    """Which a copy from a backup does not share."""
    _, number, birth = identity(str(path)) or (0, 0, b"")
    return f"{number}-{birth.hex()}"


def _number_of(folder: Path | None) -> int:
    with contextlib.suppress(OSError):
        return folder.stat().st_ino if folder else 0
    return 0


def _read(cluster_file: Path) -> _Home:
    try:
        return msgspec.json.decode(_path(cluster_file).read_bytes(), type=_Home)
    except (FileNotFoundError, ValueError):
        return _Home()


def _mount_points() -> set[str]:
    return {"/", *(mount.point for mount in mount_table())}
