"""Decide what a worker's tasks are kept from. ``runtime.confinement`` is what keeps them."""

import contextlib
import logging
import os
import secrets
import site
import stat
import sys
import tempfile
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tidegraph.net.auth.clusterfile import aliases_list, issued_list, private_folder
from tidegraph.net.spawn import working_folder
from tidegraph.protocol.wire import Welcome
from tidegraph.runtime import confinement
from tidegraph.runtime.confinement import paths
from tidegraph.runtime.worker.config import WorkerConfig

logger = logging.getLogger(__name__)

# These would start a process for a task, unconfined, because it has the worker's user id.
_LOGIN_KEYS: Final = "~/.ssh"
_TMUX: Final = "/tmp/tmux-{user}"
_LAUNCHERS: Final = (
    "/run/user/{user}",
    "/run/munge",
    "/run/dbus",
    "/run/systemd/private",
    "/run/docker.sock",
    "/run/containerd",
    _TMUX,
)
_PYTHONS: Final = ".pyenv"  # which would take a folder named ``lib`` for one more version
_OWN_PROGRAMS: Final = "~/.local/bin"
_RUN_AT_LOGIN: Final = (
    *("~/.bashrc", "~/.bash_profile", "~/.bash_login", "~/.profile"),
    *("~/.zshenv", "~/.zprofile", "~/.zshrc"),
)
_LOOK_SECONDS: Final = 0.5
_NOTHING: Final = "/proc/kept-empty-by-tidegraph"  # which nobody can make
# Root can write here even with no capabilities, and what it writes is run or obeyed.
_SYSTEM: Final = (
    *("/etc", "/usr", "/boot", "/var/spool", "/run/systemd"),
    *("/sys", "/proc/sys", "/proc/sysrq-trigger"),
)


class Protection:
    """Make this before the worker has threads."""

    def __init__(self, config: WorkerConfig) -> None:
        self._config = config
        self._places: dict[str, set[str]] = {}  # the real paths that each name has had
        self._vacant: dict[str, str] = {}  # where a name first led, if there was nothing there
        self._taken: list[str] = []  # names that are occupied only so that tasks cannot have them
        self._storage: set[str] = set()  # every folder of checkpoints that there has been
        self._ours: set[str] = set()  # those of them that have been seen to be mere placeholders
        self.was_squatted = False  # the latest policy found something else in place of one
        self._looking: threading.Thread | None = None
        self._cluster_file = config.cluster_file.resolve()  # before a task can move a link
        self._available = confinement.Policy()
        self._needed = working_folder(), os.path.realpath(tempfile.gettempdir())
        self._gaps = ["do all that the worker can (confinement is off)"]
        self._seen: dict[str, paths.Identity] = {}  # as the latest policy was made
        self._mounted: tuple[paths.Mount, ...] = ()
        self._protected: list[str] = []
        self._others: set[str] = set()  # the names that other mounts give those
        self._listed: dict[str, int] = {}  # each list of issued files, and its length
        self._alias_lists: list[Path] = []
        if config.confine:
            self._available, self._gaps = confinement.probe()

    def policy(
        self, welcome: Welcome, log_folder: Path | None
    ) -> tuple[confinement.Policy, list[str]]:
        """For one incarnation's executors, and what their tasks can do all the same."""
        if not self._available.protects_paths:
            return self._available, self._gaps
        config = self._config
        for folder in filter(None, (log_folder, config.log.ship_to, config.spill_dir)):
            with contextlib.suppress(OSError):  # only what exists can be hidden
                folder.mkdir(parents=True, exist_ok=True)
        evicted = {name: _evict(name) for name in self._ours if _is_squatted(name)}
        self._ours -= {name for name in evicted if not evicted[name]}
        self.was_squatted = any(evicted.values())
        _make_missing_folders()
        placeholders = [*_landmarks(), *_python_settings()]
        self._taken = list(filter(os.path.lexists, placeholders))
        files = [config.cluster_file, self._cluster_file, Path(welcome.cluster_file)]
        private = [*files, *map(private_folder, files), config.spill_dir]
        logs = [log_folder, config.log.ship_to, welcome.log_dir, welcome.log_ship_dir]
        launchers = [path.format(user=os.geteuid()) for path in _LAUNCHERS]
        if os.path.islink(tmux := _TMUX.format(user=os.geteuid())):
            launchers.remove(tmux)  # which does not follow it, and a task may have made it
        ways_out = [os.path.expanduser(_LOGIN_KEYS), *launchers, *_disks()]
        to_hide = _named([*private, welcome.state_dir, *logs, *ways_out, *config.hide])
        to_freeze = _named([*_code(), config.settings_file])
        self._real([*to_hide, *to_freeze])
        diverted = {
            verb: list(filter(self._is_diverted, names))
            for verb, names in (("reach", to_hide), ("alter", to_freeze))
        }
        to_hide = [name for name in to_hide if name not in diverted["reach"]]
        to_freeze = [name for name in to_freeze if name not in diverted["alter"]]
        lists = sorted(self._real(_named(map(issued_list, files))))
        vacant = tuple(sorted(set(self._vacant.values())))
        policy = replace(self._available, needed=self._needed, lists=tuple(lists), vacant=vacant)
        self._listed = {file: _length(file) for file in lists}
        issued = policy.listed()
        watched = {*to_hide, *to_freeze, *self._real(to_hide), *issued}
        self._seen = {path: paths.identity(path) for path in watched if path[:6] != "/proc/"}

        hidden, exposed = _divide(policy, self._real(to_hide))
        exposed += _divide(policy, issued)[1]  # each executor reads the lists for itself
        self._mounted, unseen = paths.mount_table(), [*hidden, *filter(policy.can_protect, issued)]
        exposed += _divide(policy, paths.other_names(unseen))[1]
        packs = welcome.checkpoint_dir
        self._storage.update(
            filter(None, [packs or welcome.storage_setting, *welcome.former_storage])
        )
        # These may hang, so they are not looked at here.
        storage = {path for path in self._storage if policy.can_protect_real(Path(path))}
        hidden += tuple(sorted(storage))
        exposed += sorted(self._storage - storage)
        former = tuple(sorted(storage - {packs}))
        policy = replace(policy, storage=packs if packs in storage else "", former_storage=former)
        # Where tasks can take them anyway, that is a gap, and no reason to end any.
        self._ours |= {name for name in self._taken if policy.mounts and not _is_squatted(name)}
        policy = replace(policy, placeholders=tuple(sorted(self._ours)))
        read_only, writable = _divide(policy, self._real(to_freeze))
        writable += _divide(policy, paths.other_names(read_only))[1]
        self._protected = [*unseen, *read_only]
        self._others = paths.other_names(self._protected)
        self._alias_lists = list(map(aliases_list, files))
        links = sorted(self._links_to_issued().union(*map(paths.links_in, [*to_hide, *to_freeze])))
        pinned = tuple(
            link for link in links if policy.mounts or policy.can_protect_real(Path(link))
        )
        writable += [link for link in links if link not in pinned]
        why = "it holds" if policy.mounts else "no mount namespace, and it holds or is in"
        gaps = [
            f"{verb} {', '.join(dict.fromkeys(names))} ({why} their working or temporary folder)"
            for verb, names in (("reach", exposed), ("alter", writable))
            if names
        ]
        gaps += [
            f"{verb} {', '.join(dict.fromkeys(names))} (a new link, which a task may have made)"
            for verb, names in diverted.items()
            if names
        ]
        if free := sorted(set(filter(_could_be_made, placeholders))):
            gaps.append(f"make {', '.join(free)} (after a chmod), which Python would then read")
        if not policy.mounts and (sockets := list(filter(os.path.exists, launchers))):
            gaps.append(f"connect to sockets in {', '.join(sockets)} (no mount namespace)")
        return replace(policy, hidden=hidden, read_only=read_only, links=pinned), self._gaps + gaps

    def _links_to_issued(self) -> set[str]:
        aliases = [name for file in self._alias_lists for name in _lines(file)]
        return set().union(*map(paths.links_in, aliases))

    def _real(self, names: Iterable[str]) -> set[str]:
        """What a name has once led to stays protected, whoever moves a link."""
        real: set[str] = set()
        for name in names:
            now = os.path.realpath(name)
            if name not in self._places and not os.path.exists(now):
                self._vacant[name] = now
            if not self._is_diverted(name):
                self._places.setdefault(name, set()).add(now)
            real |= self._places.setdefault(name, set())
        return real

    def _is_diverted(self, name: str) -> bool:
        """Whether a link has been put where there was nothing. It could lead to what tasks need."""
        place = self._vacant.get(name)
        return place is not None and os.path.realpath(name) == os.path.realpath(place) != place

    def is_outdated(self) -> bool:
        """Whether a file has been issued since the latest policy, or a path has something new.

        A mount lasts only as long as what it is on, and there is none on what is not there.
        """
        seen, changed = self._seen, not all(map(os.path.lexists, self._taken))
        changed |= any(map(_is_squatted, self._ours))
        for path, before in seen.items():
            if (now := paths.identity(path)) in (before, None):
                seen[path] = now
            else:
                changed = True
        if (mounted := paths.mount_table()) != self._mounted:
            if paths.other_names(self._protected) - self._others:
                changed = True
            else:
                self._mounted = mounted
        changed |= any(_length(file) != length for file, length in self._listed.items())
        return changed and self.answers()

    def answers(self) -> bool:
        """True, but only once every path has been tried, so that a new policy will not hang."""
        for path in self._seen:
            paths.identity(path)
        with contextlib.suppress(OSError):
            confinement.Policy(lists=tuple(self._listed)).listed()
        self._links_to_issued()
        return True

    def is_known_outdated(self) -> bool:
        """For the event loop, which must keep the lease even if an analyst's home folder hangs."""
        if self._looking is not None and self._looking.is_alive():
            return False
        answer: list[bool] = []
        self._looking = threading.Thread(target=lambda: answer.append(self.is_outdated()))
        self._looking.daemon = True
        with contextlib.suppress(RuntimeError):  # there is no thread to be had just now
            self._looking.start()
            self._looking.join(_LOOK_SECONDS)
        return any(answer)


def _length(file: str) -> int:
    try:
        return os.stat(file).st_size
    except OSError:
        return 0


def _lines(file: Path) -> list[str]:
    try:
        return list(map(os.fsdecode, file.read_bytes().splitlines()))
    except OSError:
        return []


def _disks() -> list[str]:
    disks = [f"/dev/{disk.name}" for disk in Path("/sys/class/block").glob("*")]
    return [disk for disk in disks if os.access(disk, os.R_OK)]


def _user_site() -> list[str]:
    return [site.getusersitepackages()] if site.ENABLE_USER_SITE else []


def _above_python() -> set[Path]:
    programs = sys.executable, getattr(sys, "_base_executable", sys.executable)
    places = [*programs, *map(os.path.realpath, programs)]
    return {folder for place in places for folder in Path(place).parents[:-1]}


def _landmarks() -> list[str]:
    """A starting Python takes its library from the first of these that is a file.

    Those that tasks could make are taken by read-only folders.
    """
    name = "python{}{}.zip".format(*sys.version_info)
    frozen = _frozen()
    return [
        str(folder / sys.platlibdir / name)
        for folder in _above_python()
        if _PYTHONS not in folder.parts and not any(map(folder.resolve().is_relative_to, frozen))
    ]


def _python_settings() -> list[str]:
    """Python reads these beside the name that it is started by, which may be a link to it.

    Those that tasks could make are taken by links to nothing, since a folder would count as one.
    """
    program = Path(sys.executable)
    names = [Path(f"{program}._pth"), *(folder / "pyvenv.cfg" for folder in program.parents[:2])]
    frozen = [*_frozen(), os.path.realpath(os.path.expanduser(_OWN_PROGRAMS))]
    return [str(n) for n in names if not any(map(n.parent.resolve().is_relative_to, frozen))]


def _frozen() -> list[str]:
    return [os.path.realpath(path) for path in (sys.prefix, sys.base_prefix, *_SYSTEM)]


def _is_squatted(name: str) -> bool:
    """With one look, since another worker may be putting a placeholder back just now."""
    try:
        mode = os.lstat(name).st_mode
        if stat.S_ISLNK(mode):
            return os.readlink(name) != _NOTHING
    except OSError:
        return False
    return not (name.endswith(".zip") and stat.S_ISDIR(mode))


def _evict(name: str) -> bool:
    """A placeholder was tidied away, and a task that was running took its name."""
    try:
        os.rename(name, aside := f"{name}.{secrets.token_hex(4)}.set-aside")
    except OSError as error:
        logger.warning("A task may have made %s, and it cannot be moved: %s", name, error)
        return isinstance(error, FileNotFoundError)
    logger.warning("A task may have made %s, so it is now %s", name, aside)
    return True


def _could_be_made(path: str) -> bool:
    """By the owner of a folder that is not writable as it stands."""
    if os.path.lexists(path):
        return False
    folder = next(folder for folder in Path(path).parents if os.path.exists(folder))
    return folder.stat().st_uid == os.geteuid() and not os.statvfs(folder).f_flag & os.ST_RDONLY


def _make_missing_folders() -> None:
    """Otherwise a task could make one of these, and what it put there would be run or obeyed."""
    imported_from = [p for p in sys.path if os.path.isabs(p) and not p.endswith(".zip")]
    for path in (*imported_from, *_user_site(), *_landmarks(), _OWN_PROGRAMS, _LOGIN_KEYS):
        with contextlib.suppress(OSError):
            os.makedirs(os.path.expanduser(path), 0o700 if path == _LOGIN_KEYS else 0o755)
    for path in _python_settings():
        with contextlib.suppress(OSError):
            os.symlink(_NOTHING, path)


def _code() -> list[str]:
    """What other clients' executors, the worker or the machine itself will run."""
    python = [sys.prefix, sys.base_prefix, *sys.path, str(Path(__file__).parents[2])]
    python += [sys.executable, *_user_site(), *_landmarks(), *_python_settings()]
    python += [str(folder) for folder in _above_python() if folder.name == _PYTHONS]
    system = _SYSTEM if os.geteuid() == 0 else ()
    # No shell runs a folder, and a task may have left a link to one for the next worker.
    login = [path for path in map(os.path.expanduser, _RUN_AT_LOGIN) if not os.path.isdir(path)]
    return [*python, *login, os.path.expanduser(_OWN_PROGRAMS), *system, "/sys/fs/cgroup"]


def _named(names: Iterable[Path | str | None]) -> list[str]:
    return [str(Path(name).absolute()) for name in names if name]


def _divide(policy: confinement.Policy, real: Iterable[str]) -> tuple[tuple[str, ...], list[str]]:
    """The paths that can be protected, and those that exist and cannot."""
    named = sorted(set(real))
    protected = tuple(path for path in named if policy.can_protect_real(Path(path)))
    return protected, [path for path in named if path not in protected and os.path.exists(path)]
