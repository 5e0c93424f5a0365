"""Decide what a worker's tasks are kept from. ``runtime.confinement`` is what keeps them."""

import contextlib
import os
import site
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tidegraph.net.auth.clusterfile import issued_list, private_folder
from tidegraph.net.spawn import working_folder
from tidegraph.protocol.wire import Welcome
from tidegraph.runtime import confinement
from tidegraph.runtime.worker.config import WorkerConfig

# These would start a process for a task, unconfined, because it has the worker's user id.
_LOGIN_KEYS: Final = "~/.ssh"
_LAUNCHERS: Final = (
    "/run/user/{user}",
    "/run/munge",
    "/run/dbus",
    "/run/systemd/private",
    "/run/docker.sock",
    "/run/containerd",
    "/tmp/tmux-{user}",
)
_OWN_PROGRAMS: Final = "~/.local/bin"
_RUN_AT_LOGIN: Final = (
    *("~/.bashrc", "~/.bash_profile", "~/.bash_login", "~/.profile"),
    *("~/.zshenv", "~/.zprofile", "~/.zshrc", _OWN_PROGRAMS),
)
# Root can write here even with no capabilities, and what it writes is run or obeyed.
_SYSTEM: Final = (
    *("/etc", "/usr", "/boot", "/var/spool", "/run/systemd"),
    *("/sys", "/proc/sys", "/proc/sysrq-trigger"),
)


class Protection:
    """Make this before the worker has threads."""

    def __init__(self, config: WorkerConfig) -> None:
        self._config = config
        self._cluster_file = config.cluster_file.resolve()  # before a task can move a link
        self._available = confinement.Policy()
        self._gaps = ["do all that the worker can (confinement is off)"]
        self._listed: dict[str, int] = {}  # each list of issued files, and its length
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
        _make_missing_folders()
        files = [config.cluster_file, self._cluster_file, Path(welcome.cluster_file)]
        secrets = [*files, *map(private_folder, files), config.spill_dir, welcome.state_dir]
        logs = [log_folder, config.log.ship_to, welcome.log_dir, welcome.log_ship_dir]
        launchers = [path.format(user=os.geteuid()) for path in _LAUNCHERS]
        ways_out = [os.path.expanduser(_LOGIN_KEYS), *launchers, *_disks()]
        needed = working_folder(), os.path.realpath(tempfile.gettempdir())
        policy = replace(self._available, needed=needed)
        hidden, exposed = _divide(policy, [*secrets, *logs, *ways_out, *config.hide])
        if packs := welcome.checkpoint_dir:  # which may hang, so only executors look at it
            if policy.can_protect_real(Path(packs)):
                hidden += (packs,)
            else:
                exposed.append(packs)
        read_only, writable = _divide(policy, [*_code(), config.settings_file])
        why = "it holds" if policy.mounts else "no mount namespace, and it holds or is in"
        gaps = [
            f"{verb} {', '.join(paths)} ({why} their working or temporary folder)"
            for verb, paths in (("reach", exposed), ("alter", writable))
            if paths
        ]
        if not policy.mounts and (sockets := list(filter(os.path.exists, launchers))):
            gaps.append(f"connect to sockets in {', '.join(sockets)} (no mount namespace)")
        lists = tuple({str(issued_list(file).absolute()) for file in files})
        self._listed = {file: _length(file) for file in lists}
        return replace(policy, hidden=hidden, read_only=read_only, lists=lists), self._gaps + gaps

    def has_more_to_hide(self) -> bool:
        """Whether a cluster file has been issued since this was last asked."""
        before, self._listed = self._listed, {file: _length(file) for file in self._listed}
        return before != self._listed


def _length(file: str) -> int:
    try:
        return os.stat(file).st_size
    except OSError:
        return 0


def _disks() -> list[str]:
    disks = [f"/dev/{disk.name}" for disk in Path("/sys/class/block").glob("*")]
    return [disk for disk in disks if os.access(disk, os.R_OK)]


def _user_site() -> list[str]:
    return [site.getusersitepackages()] if site.ENABLE_USER_SITE else []


def _make_missing_folders() -> None:
    """Otherwise a task could make one of these, and what it put there would be run or obeyed."""
    imported_from = [p for p in sys.path if os.path.isabs(p) and not p.endswith(".zip")]
    for path in (*imported_from, *_user_site(), _OWN_PROGRAMS, _LOGIN_KEYS):
        with contextlib.suppress(OSError):
            os.makedirs(os.path.expanduser(path), 0o700 if path == _LOGIN_KEYS else 0o755)


def _code() -> list[str]:
    """What other clients' executors, the worker or the machine itself will run."""
    python = [sys.prefix, sys.base_prefix, *sys.path, str(Path(__file__).parents[2])]
    python += _user_site()
    system = _SYSTEM if os.geteuid() == 0 else ()
    return [*python, *map(os.path.expanduser, _RUN_AT_LOGIN), *system, "/sys/fs/cgroup"]


def _divide(
    policy: confinement.Policy, paths: Iterable[Path | str | None]
) -> tuple[tuple[str, ...], list[str]]:
    """The paths that can be protected, and those that exist and cannot."""
    named = sorted({os.path.abspath(path) for path in paths if path})
    protected = tuple(filter(policy.can_protect, named))
    return protected, [path for path in named if path not in protected and os.path.exists(path)]
