"""Let an executor's tasks use software and the folders for data, and no other file or process.

A new executor calls :func:`confine` once, before it has threads or user code. It cannot be
undone, and subprocesses inherit it. It needs no privileges, and has three parts:

* ``landlock`` refuses to open or list what is not allowed, and cuts the executor off from other
  processes' memory, descriptors and signals.
* ``mounts`` makes all but the data read-only, and hides the secrets that lie in allowed folders.
* ``privileges`` takes away the means of getting round those two.

Machines differ in which they allow, so a worker finds out with :func:`probe`. Its executors must
then manage all that it found, or they do not start.
"""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterable
from typing import Final

import msgspec
from msgspec.structs import replace

from tidegraph.filesystem.mounts import Mount, mount_table
from tidegraph.runtime.confinement import gates, landlock, mounts, privileges
from tidegraph.runtime.confinement.paths import (
    is_real,
    is_within,
    other_names,
    outermost,
    real_path,
    seeming_names,
)

NOWHERE: Final = "/proc/self/ns"
"""A working folder with no data, in which nobody can make a file."""

SHARED_MEMORY: Final = "/dev/shm"
TEMPORARY: Final = "/tmp", "/var/tmp", SHARED_MEMORY

_KERNELS: Final = "/dev", "/proc"


class Policy(msgspec.Struct, frozen=True):
    """What to apply. The default applies nothing."""

    mounts: bool = False
    landlock: int = 0  # the version of its interface
    filter_calls: bool = False
    data: tuple[str, ...] = ()  # this and the rest are paths with no links in them
    read_only: tuple[str, ...] = ()
    hidden: tuple[str, ...] = ()  # even where they lie in those
    withheld: tuple[str, ...] = ()  # those of the hidden that may have somebody's data
    sockets: tuple[str, ...] = ()  # hidden wherever they lie
    storage: tuple[str, ...] = ()  # hidden folders that may hang
    checkpoints: str = ""  # the one of those that workers write to
    links: tuple[str, ...] = ()  # symbolic links on the way to these, which must stay as they are
    cache: str = ""  # for libraries, in place of ``~/.cache``
    has_gates: bool = False  # the machine allows them
    gates: tuple[str, ...] = ()  # mounts that hang
    gated: tuple[str, ...] = ()  # the storage in those

    @property
    def protects_paths(self) -> bool:
        return self.mounts or self.landlock >= landlock.PATHS_FROM

    @property
    def private(self) -> str:
        """Where each mount namespace has a folder of its own, in memory."""
        return self.cache and f"{self.cache}/private"

    @property
    def can_work_apart(self) -> bool:
        return self.landlock >= landlock.PATHS_FROM or not self.mounts

    @property
    def readable(self) -> tuple[str, ...]:
        return (*self.data, *self.read_only, *_KERNELS) if self.landlock else ("/",)

    def shows(self, path: str) -> bool:
        return is_within(path, self.readable)

    def can_write(self, path: str) -> bool:
        around = [x for x in (*self.data, *self.read_only) if is_within(path, [x])]
        return max(around, key=len, default="") in self.data

    def may_show(self, path: str, table: tuple[Mount, ...] = ()) -> bool:
        """By any name. It is not touched."""
        return self.shows(path) or any(self.shows(x) for _, x, _ in seeming_names([path], table))

    def in_sight(self, secrets: Iterable[str]) -> list[str]:
        """Every name of those that have one in an allowed folder. No other path is touched."""
        table = mount_table()
        names = {path for path in secrets if self.may_show(path, table)}
        names |= other_names(names)
        harmless = (name for name in names if not any(is_within(x, [name]) for x in self.data))
        return outermost(filter(is_real, harmless))

    def around(self, storage: str) -> str:
        """The folder above, if that can be hidden in its place. It is not touched."""
        above = os.path.dirname(storage)
        is_needed = any(is_within(x, [above]) for x in (*self.data, *self.read_only))
        return above if self.may_show(above) and not is_needed else ""

    def with_storage(self, folders: Iterable[str]) -> "Policy":
        """Makes them hidden like the rest, which may hang.

        A mount goes when its folder is removed, so checkpoints are hidden by the folder above.
        """
        hidden, withheld = [*self.hidden, *folders], self.withheld
        if self.mounts and self.checkpoints in hidden and (above := self.around(self.checkpoints)):
            hidden.append(above)
            with contextlib.suppress(OSError):
                if not all(x.startswith(("tidegraph-", "lost+found")) for x in os.listdir(above)):
                    withheld += (above,)
        return replace(self, hidden=tuple(hidden), withheld=withheld, storage=())

    def covers(self) -> dict[str, bool]:
        """The paths to mount something over, and whether each is withheld."""
        paths = outermost([*self.in_sight(self.hidden), *filter(is_real, self.sockets)])
        return {path: path in self.withheld for path in paths}


def confine(policy: Policy, ruleset: int | None = None) -> Policy:
    """Apply the policy to this process, or raise ``OSError``. A ruleset is from ``sole_rules``."""
    if not (policy.mounts or policy.landlock or policy.filter_calls):
        return policy
    if len(os.listdir("/proc/self/task")) > 1:
        raise OSError("a process that already has threads cannot be confined")
    policy = policy.with_storage(policy.storage)
    if policy.mounts:
        mounts.enter([*policy.data, "/proc"], _frozen(policy), policy.covers(), policy.links)
        with contextlib.suppress(OSError):  # whoever wants it looks whether it is there
            mounts.make_private(policy.private)
        if policy.landlock:  # before any gate, or a rule might be for that
            ruleset = landlock.rules(policy.landlock, [*policy.data, *_KERNELS], policy.read_only)
        if policy.gates:
            rest = replace(policy, hidden=(), sockets=())
            gates.close(rest.gates, rest.gated, lambda: rest.with_storage(rest.gated).covers())
    else:
        privileges.brand()  # with no namespace to tell whose a process is
        if ruleset is None and policy.protects_paths:
            ruleset = sole_rules(policy)
        temporary = real_path(os.getenv("TMPDIR") or "/tmp")
        if policy.cache and any(is_within(path, [temporary]) for path in policy.hidden):
            os.environ["TMPDIR"] = policy.cache  # since that one now takes no files
    privileges.drop()
    if ruleset is not None:
        landlock.enter(ruleset)
    elif policy.landlock:
        landlock.enter(landlock.rules(policy.landlock, ["/"]))
    if policy.filter_calls:
        privileges.filter_calls()
    _name_cache(policy)
    return policy


def sole_rules(policy: Policy) -> int:
    """Landlock's, where there is no mount namespace. This process drops its privileges for them."""
    left_out = policy.in_sight(policy.hidden), _frozen(policy)
    privileges.drop()
    return landlock.rules(policy.landlock, [*policy.data, *_KERNELS], policy.read_only, *left_out)


def _frozen(policy: Policy) -> list[str]:
    named = set(policy.read_only) - {"/"}  # of which any data is a part
    aliases = other_names(named, lambda name: is_within(name, policy.data))
    return [*policy.read_only, *aliases]


def _name_cache(policy: Policy) -> None:
    if policy.cache and not policy.can_write(os.getenv("XDG_CACHE_HOME", "")):
        os.environ["XDG_CACHE_HOME"] = policy.cache


def apart(policy: Policy, work: Callable[[], None]) -> None:
    """Do something in a thread that can only read software, though its process is not confined.

    That guards against what a task has left in files, such as a link in place of some settings.
    It needs ``policy.can_work_apart``, and raises ``OSError`` if the thread cannot be confined.
    """
    if not policy.protects_paths:
        work()
        return
    _name_cache(policy)  # which a library may note for later
    done = threading.Event()

    def confined() -> None:
        privileges.drop()
        software = replace(policy, data=())
        hidden = [*software.in_sight(policy.hidden), *policy.storage]
        landlock.enter(landlock.rules(policy.landlock, _KERNELS, policy.read_only, hidden))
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
    sample = Policy(mounts=True, hidden=("/dev/zero",))
    no_mounts = failure_of(lambda: confine(sample))
    no_filter = failure_of(lambda: confine(Policy(filter_calls=True)))
    gaps = []
    if no_mounts and version < landlock.PATHS_FROM:
        gaps.append(f"reach all files, credentials too (no mount namespace: {no_mounts})")
    if not version:
        why = "no Landlock, or Linux is older than 5.19"
        gaps.append(f"reach other processes, and read undeclared folders ({why})")
    elif version < landlock.SCOPES_FROM:
        gaps.append("signal other processes (Linux is older than 6.12)")
    if no_filter:
        gaps.append(f"lower other processes' limits (no seccomp: {no_filter})")
    no_gates = no_mounts or failure_of(gates.try_one)
    return Policy(not no_mounts, version, not no_filter, has_gates=not no_gates), gaps


def failure_of(attempt: Callable[[], object]) -> str:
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
