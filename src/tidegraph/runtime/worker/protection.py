"""Decide what is hidden inside the ``allowance``. ``runtime.confinement`` holds tasks to both."""

import contextlib
import dataclasses
import functools
import logging
import os
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tidegraph.net.auth import issuing
from tidegraph.net.auth.clusterfile import aliases_list, foreign_list, issued_list, private_folder
from tidegraph.protocol.wire import NOT_CONFINED, Welcome
from tidegraph.runtime.confinement import Policy, failure_of, probe
from tidegraph.runtime.confinement.paths import is_within, outermost, real_path
from tidegraph.runtime.executor.recorder.tracing import try_tracing
from tidegraph.runtime.worker.allowance import allow, busiest, links_among, named
from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.library_cache import LibraryCache

logger = logging.getLogger(__name__)

# Landlock does not govern sockets, and these would start a process for a task, unconfined.
_LAUNCHERS: Final = (
    *("/run/user/{user}", "/run/munge", "/run/dbus", "/run/systemd/private"),
    *("/run/docker.sock", "/run/containerd", "/tmp/tmux-{user}"),
)


class Protection:
    """Make this before the worker has threads."""

    def __init__(self, config: WorkerConfig) -> None:
        self.has_analysts = False  # until then, every task is an administrator's
        self._config = config
        self._real = functools.cache(real_path)  # once, before a task can move a link
        self._storage: set[str] = set()  # every folder of checkpoints that there has been
        self._allowed, self._gaps = Policy(), [NOT_CONFINED]
        self._lists: list[Path] = []  # of issued files
        self._needed: set[str] = set()
        self._sealing: set[str] = set()  # credentials that have been warned of
        self._cache: LibraryCache | None = None
        if config.confine:
            self._allowed, self._gaps = probe()
        # An unseen refusal might pass for a missing file, and an administrator may read all.
        self.is_untraced = self._allowed.protects_paths and bool(failure_of(try_tracing))
        self._unrefusing = self._allowed

    def policy(self, welcome: Welcome, log_folder: Path | None) -> tuple[Policy, list[str]]:
        """For executors from now on, and what their tasks can do all the same."""
        if not self._allowed.protects_paths:
            self._require_hidden(self._allowed)
            return self._allowed, self._gaps
        if not self._allowed.data:
            allowed, self._needed, alterable = allow(self._allowed, self._config)
            self._require_hidden(allowed)
            everything = dataclasses.replace(
                self._config, read_only=(*self._config.read_only, Path("/"))
            )
            wider = allow(self._allowed, everything).policy if self.is_untraced else allowed
            self._cache = LibraryCache()
            self._allowed = replace(allowed, cache=self._cache.path)
            self._unrefusing = replace(wider, cache=self._cache.path)
            self._gaps += self._gap("alter", alterable)
        config, policy, gaps = self._config, self._allowed, list(self._gaps)
        if self.is_untraced and not self.has_analysts and not policy.shows("/"):
            policy = self._unrefusing
            gaps.append("read undeclared folders (tracing is refused, and there are no analysts)")
        for folder in filter(None, own := (log_folder, config.log.ship_to, config.spill_dir)):
            with contextlib.suppress(OSError):  # only what exists can be hidden
                folder.mkdir(parents=True, exist_ok=True)
        files = config.cluster_file, Path(welcome.cluster_file)
        withheld = {*policy.withheld, *map(self._real, named(config.hide))}
        policy = replace(policy, withheld=tuple(filter(self._can_hide, sorted(withheld))))
        try:
            issuing.note_shown(files[1], policy.readable, policy.withheld)
        except OSError as error:
            gaps.append(f"read files that are issued while they run ({error.strerror})")
        lists = *map(issued_list, files), *map(foreign_list, files)
        self._lists = [*lists, *map(aliases_list, files)]
        schedulers = welcome.state_dir, welcome.log_dir, welcome.log_ship_dir
        secrets = named([*files, *map(private_folder, files), *own, *schedulers, *config.hide])
        issued = issuing.named_in(*lists)
        hidden = {*map(self._real, secrets), *issued, *withheld, *_disks()}
        # These may hang, so they are not looked at here.
        packs = welcome.checkpoint_dir
        self._storage |= {packs or welcome.storage_setting, *welcome.former_storage} - {""}
        exposed = {path for path in hidden | self._storage if not self._can_hide(path)}
        if self.has_analysts:  # so credentials are hidden, though their folders then take no file
            credentials = {*map(self._real, named([*files, *map(private_folder, files)])), *issued}
            credentials = {path for path in credentials if not self._is_needed(path)}
            if sealing := exposed & credentials - self._sealing:
                self._sealing |= sealing
                folders = ", ".join(sorted(set(map(os.path.dirname, outermost(sealing)))))
                logger.warning("Tasks cannot add files to %s, which has credentials", folders)
            exposed = {path for path in exposed if not is_within(path, credentials)}
        gaps += self._gap("reach", (x for x in exposed if x in self._storage or os.path.exists(x)))
        sockets = [path.format(user=os.geteuid()) for path in _LAUNCHERS]
        if not policy.mounts and (found := list(filter(os.path.exists, sockets))):
            gaps.append(f"connect to sockets in {', '.join(found)} (no mount namespace)")
        aliases = filter(policy.shows, issuing.named_in(*map(aliases_list, files)))
        unseen = (hidden | self._storage) - exposed
        if packs in unseen and self._can_hide(above := os.path.dirname(packs)):
            unseen.add(above)
        elif packs in unseen and policy.mounts and policy.can_write(above):
            gaps.append(
                f"take {packs} if it is removed (give --checkpoint-dir a folder of its own)"
            )
        return replace(
            policy,
            data=tuple(folder for folder in policy.data if not is_within(folder, unseen)),
            hidden=tuple(sorted(hidden - exposed)),
            sockets=tuple(filter(self._can_hide, sockets)),
            storage=tuple(sorted(self._storage - exposed)),
            checkpoints="" if packs in exposed else packs,
            links=(*policy.links, *links_among([*secrets, *aliases], policy.data)),
        ), gaps

    def issued_in_sight(self) -> list[str]:
        return list(filter(self._unrefusing.shows, issuing.named_in(*self._lists)))

    def close(self) -> None:
        if self._cache is not None:
            self._cache.close()
            self._cache = None

    def _require_hidden(self, policy: Policy) -> None:
        """No task may run if what the operator has named would be open to it."""
        for path in map(self._real, named(self._config.hide if self._config.confine else ())):
            if not policy.protects_paths or (policy.shows(path) and not self._can_hide(path)):
                raise OSError(
                    f"--hide cannot keep tasks from {path}. It must hold no folder for data, nor "
                    "Python. Without user namespaces it needs Linux 6.2, and must be outside the "
                    "working and temporary folders"
                )

    def _can_hide(self, path: str) -> bool:
        if not self._allowed.mounts and is_within(path, self._needed.intersection(busiest())):
            return False
        return not self._is_needed(path)

    def _is_needed(self, path: str) -> bool:
        return any(is_within(x, [path]) for x in (*self._needed, sys.prefix))

    def _gap(self, verb: str, paths: Iterable[str]) -> list[str]:
        why = "it holds" if self._allowed.mounts else "no mount namespace, and it holds or is in"
        names = ", ".join(sorted(paths))
        return [f"{verb} {names} ({why} a folder for their data)"] if names else []


def _disks() -> list[str]:
    disks = [f"/dev/{disk.name}" for disk in Path("/sys/class/block").glob("*")]
    return [disk for disk in disks if os.access(disk, os.R_OK)]
