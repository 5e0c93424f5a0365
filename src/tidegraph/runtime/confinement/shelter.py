"""Start confined executors while checkpoint storage hangs inside a folder that tasks may use.

To hide a folder one must look it up, which waits for its storage. So before each fork a helper
tries that first, and leaves a mount namespace in which the folder is hidden. While helpers get no
answer, executors start from the last such namespace, and never touch the storage. If there is
none, they withhold all of ``--checkpoint-dir``, which needs no answer if it is a mount point.
Without mount namespaces, the helper leaves Landlock's rules, which are kept in the same way.

Former storage, and the state's mirror, are not waited for at all. One that does not answer is left
out, and the worker hides it once it does.
"""

import os
import select
import signal
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tidegraph.runtime.confinement import Policy, mounts, sole_rules
from tidegraph.runtime.confinement.kernel import call
from tidegraph.runtime.confinement.paths import is_real, seeming_names

FORMER_SECONDS: Final = 5.0

_ACTIVE_SECONDS: Final = 2.0
_SET_PARENT_DEATH_SIGNAL: Final = 1


class Shelter:
    """For a process with one thread, which need not wait for its children."""

    def __init__(self) -> None:
        self.is_hung = False
        self._is_sheltered = False  # the next executor starts from the kept namespace
        self._kept: tuple[str, list[int]] = "", []  # a folder, and a namespace that hides it
        self._rules: tuple[object, set[str], list[int]] = None, set(), []  # see ``_ask_for_rules``
        self._has_rules = False  # for the next executor
        self._waiting: dict[str, socket.socket] = {}  # by folder, for a helper's answer

    def prepare(self, policy: Policy) -> Policy:
        """Gives what is left to apply, after ``enter``."""
        shown = set(filter(policy.may_show, policy.storage))
        former = shown - {policy.checkpoints}
        silent = {x for x in former if self._ask(x, _look, FORMER_SECONDS) is None}
        self.is_hung = self._is_sheltered = self._has_rules = False
        if (folder := policy.checkpoints) in shown:
            if policy.mounts:
                self._ask_for_namespace(policy)
            else:
                self._ask_for_rules(policy, shown - silent)
            if self._is_sheltered:
                silent.add(folder)
            elif self.is_hung and not self._has_rules:
                above = policy.around_checkpoints()
                # Under another name it might hold a folder for data, and so be left open.
                if above and not any(seeming_names([above])):
                    hidden, withheld = (*policy.hidden, above), (*policy.withheld, above)
                    policy = replace(policy, hidden=hidden, withheld=withheld)
                    silent.add(folder)
        return replace(policy, storage=tuple(shown - silent))

    def enter(self) -> int | None:
        """In a new executor, which must keep none of these descriptors. Gives its rules, if any."""
        if self._is_sheltered:
            mounts.join(*self._kept[1])
        ruleset = self._rules[2].pop() if self._has_rules else None
        _close(self._kept[1])
        _close(self._rules[2])
        for answer in self._waiting.values():
            answer.close()
        return ruleset

    def _ask_for_namespace(self, policy: Policy) -> None:
        folder = policy.checkpoints
        if (namespace := self._ask(folder, partial(_hide, policy), _ACTIVE_SECONDS)) is None:
            self.is_hung = True
            self._is_sheltered = self._kept[0] == folder and bool(self._kept[1])
        else:
            _close(self._kept[1])
            self._kept = folder, namespace

    def _ask_for_rules(self, policy: Policy, storage: set[str]) -> None:
        """Old ones serve only for the same policy and names, and if they left out this storage."""
        basis = policy, set(seeming_names([*policy.hidden, *policy.storage, *policy.read_only]))
        work = partial(_make_rules, policy.with_storage(storage))
        old_basis, left_out, old = self._rules
        if (rules := self._ask(policy.checkpoints, work, _ACTIVE_SECONDS)) is None:
            self.is_hung = True
            self._has_rules = bool(old) and old_basis == basis and storage <= left_out
        else:
            _close(old)
            self._rules = basis, storage, rules

    def _ask(
        self, folder: str, work: Callable[[str], list[int]], seconds: float
    ) -> list[int] | None:
        """``None`` if the storage does not answer. No helper is sent after one that hangs."""
        if (late := self._waiting.get(folder)) is not None:
            if (stale := _receive(late, 0)) is None:
                return None
            _close(stale)
        self._waiting[folder] = _start(partial(work, folder))
        if (answer := _receive(self._waiting[folder], seconds)) is not None:
            del self._waiting[folder]
        return answer


def _look(folder: str) -> list[int]:
    os.path.exists(os.path.realpath(folder))
    return []


def _hide(policy: Policy, folder: str) -> list[int]:
    os.chdir("/")
    mounts.enter(["/"], [], replace(policy, hidden=()).with_storage([folder]).covers(), [])
    return [os.open(Path("/proc/self", name), os.O_RDONLY) for name in mounts.PARTS]


def _make_rules(policy: Policy, folder: str) -> list[int]:
    """None while a secret is yet to be made, since they would not hide it."""
    _look(folder)
    return [sole_rules(policy)] if all(map(is_real, filter(policy.may_show, policy.hidden))) else []


def _start(work: Callable[[], list[int]]) -> socket.socket:
    ours, theirs = socket.socketpair()
    if not os.fork():
        try:
            call("prctl", _SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
            os.closerange(0, theirs.fileno())  # it may never end
            os.closerange(theirs.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
            socket.send_fds(theirs, [b"!"], work())
        finally:
            os._exit(0)
    theirs.close()
    return ours


def _receive(answer: socket.socket, seconds: float) -> list[int] | None:
    """Closes the socket, unless it gives ``None``. A helper that fails sends no descriptors."""
    (waiting := select.poll()).register(answer, select.POLLIN)
    if not waiting.poll(1000 * seconds):
        return None
    with answer:
        descriptors = socket.recv_fds(answer, 1, len(mounts.PARTS))[1]
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    return descriptors


def _close(descriptors: list[int]) -> None:
    while descriptors:
        os.close(descriptors.pop())
