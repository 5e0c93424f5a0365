"""Keep an executor's tasks away from the cluster's secrets, and from every other process.

A new executor calls :func:`confine` once, before it has threads or user code. It cannot be
undone, and subprocesses inherit it. It needs no privileges, and has three parts:

* ``mounts`` hides some paths and makes others read-only. All other files are as they were.
* ``landlock`` cuts the executor off from other processes' memory, descriptors and signals.
  Where there can be no mounts, it protects the paths too.
* ``privileges`` takes away the means of getting round those two.

Machines differ in which they allow, so a worker finds out with :func:`probe`. Its executors must
then manage all that it found, or they do not start.
"""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.runtime.confinement import landlock, mounts, privileges
from tidegraph.runtime.confinement.paths import other_names

NOWHERE: Final = "/proc/self/ns"
"""A working folder with no data, in which nobody can make a file."""


class Policy(msgspec.Struct, frozen=True):
    """What to apply. The default applies nothing."""

    mounts: bool = False
    landlock: int = 0  # the version of its interface
    filter_calls: bool = False
    hidden: tuple[str, ...] = ()
    read_only: tuple[str, ...] = ()
    links: tuple[str, ...] = ()  # symbolic links on the way to those, which must stay as they are
    vacant: tuple[
        str, ...
    ] = ()  # those that were missing, so that a task may have put a link there
    lists: tuple[str, ...] = ()  # files that name more files to hide, one a line
    placeholders: tuple[str, ...] = ()  # names that are occupied so that tasks cannot have them
    needed: tuple[str, ...] = ()  # folders that tasks must be able to work in
    storage: str = ""  # the hidden folder of checkpoints, which may hang: see ``shelter``
    former_storage: tuple[str, ...] = ()  # others that may hang, but that no worker writes to

    @property
    def protects_paths(self) -> bool:
        return self.mounts or self.landlock >= landlock.PATHS_FROM

    @property
    def can_work_apart(self) -> bool:
        return self.landlock >= landlock.PATHS_FROM or not self.mounts

    def listed(self) -> list[str]:
        return [path for file in self.lists for path in _files_named_in(file)]

    def to_hide(self) -> list[Path]:
        hidden = filter(self._leads_safely, self.hidden)
        return self._by_every_name([*hidden, *filter(self.can_protect, self.listed())])

    def to_freeze(self) -> list[Path]:
        return self._by_every_name(filter(self._leads_safely, self.read_only))

    def _by_every_name(self, paths: Iterable[str]) -> list[Path]:
        # Not only the outermost, since one that is inside another may be a mount of its own.
        named = {os.path.realpath(path) for path in paths if os.path.exists(path)}
        others = (name for name in other_names(named) if self.can_protect_real(Path(name)))
        return _outermost([*named, *others])

    def _leads_safely(self, path: str) -> bool:
        real = os.path.realpath(path)
        return real == path or (path not in self.vacant and self.can_protect_real(Path(real)))

    def can_protect(self, path: str) -> bool:
        """Whether the needed folders would still be of use."""
        return self.can_protect_real(Path(os.path.realpath(path)))

    def can_protect_real(self, real: Path) -> bool:
        """The same for a path with no links in it, which is not touched."""
        return not any(
            Path(need).is_relative_to(real)
            or (not self.mounts and real.is_relative_to(need) and os.access(need, os.W_OK))
            for need in self.needed
        )


def confine(policy: Policy) -> None:
    """Apply the policy to this process, or raise ``OSError``."""
    if not (policy.mounts or policy.landlock or policy.filter_calls):
        return
    if len(os.listdir("/proc/self/task")) > 1:
        raise OSError("a process that already has threads cannot be confined")
    hidden, read_only = policy.to_hide(), policy.to_freeze()
    if Path("/") in hidden + read_only:  # a link was made just now, and this would uncover the rest
        raise OSError("a protected path leads to /")
    links = list(map(Path, policy.links))
    if policy.mounts:
        mounts.enter(hidden, read_only, links)
        hidden = read_only = links = []
    else:
        privileges.brand()  # with no namespace to tell whose a process is
    privileges.drop()
    if policy.landlock:
        free = [link for link in links if not any(map(link.is_relative_to, hidden + read_only))]
        landlock.enter(policy.landlock, hidden, read_only + free)
    if policy.filter_calls:
        privileges.filter_calls()


def apart(policy: Policy, work: Callable[[], None]) -> None:
    """Do something in a thread that is kept from the policy's paths, though its process is not.

    That guards against what a task has left in files, such as a link in place of some settings.
    It needs ``policy.can_work_apart``, and raises ``OSError`` if the thread cannot be confined.
    """
    if not policy.protects_paths:
        work()
        return
    done = threading.Event()

    def confined() -> None:
        privileges.drop()
        # What it maps keeps the rules alive for as long as the process.
        landlock.enter(policy.landlock, policy.to_hide(), policy.to_freeze(), largest=4 << 20)
        work()
        done.set()

    with contextlib.chdir(NOWHERE):
        (thread := threading.Thread(target=confined)).start()
        thread.join()
    while os.path.exists(f"/proc/self/task/{thread.native_id}"):
        time.sleep(0.001)
    if not done.is_set():
        raise OSError("a thread could not be confined")


def probe() -> tuple[Policy, list[str]]:
    """The most that this machine allows, with no paths yet, and what that leaves tasks able to do.

    This forks, so call it before there are threads.
    """
    version = landlock.version()
    sample = Policy(mounts=True, hidden=("/dev/zero",), read_only=("/etc",))
    no_mounts = _failure_of(lambda: confine(sample))
    no_filter = _failure_of(lambda: confine(Policy(filter_calls=True)))
    gaps = []
    if no_mounts and version < landlock.PATHS_FROM:
        gaps.append(f"reach the credentials and logs (no mount namespace: {no_mounts})")
    if not version:
        gaps.append("reach other processes (no Landlock, or Linux is older than 5.19)")
    elif version < landlock.SCOPES_FROM:
        gaps.append("signal other processes (Linux is older than 6.12)")
    if no_filter:
        gaps.append(f"lower other processes' limits (no seccomp: {no_filter})")
    return Policy(not no_mounts, version, not no_filter), gaps


def _outermost(paths: Iterable[str]) -> list[Path]:
    """Those that do not exist, or are already out of our reach, are passed over."""
    kept: list[Path] = []
    for path in sorted({Path(os.path.realpath(path)) for path in paths if os.path.exists(path)}):
        if not kept or not path.is_relative_to(kept[-1]):
            kept.append(path)
    return kept


def _files_named_in(file: str) -> list[str]:
    try:
        lines = Path(file).read_bytes().splitlines()
    except (FileNotFoundError, PermissionError):  # then what it names is out of reach too
        return []
    return [os.fsdecode(line) for line in lines if os.path.isfile(line)]


def _failure_of(attempt: Callable[[], None]) -> str:
    """Why it fails in a child process, or nothing if it works."""
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        try:
            attempt()
            os._exit(0)
        except OSError as error:
            os.write(writer, str(error).encode())
        finally:
            os._exit(1)
    os.close(writer)
    with open(reader) as pipe:
        reason = pipe.read()
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return reason or (f"trying it ended with status {status}" if status else "")
