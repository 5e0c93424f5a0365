"""Start confined executors while checkpoint storage hangs inside a folder that tasks may use.

To hide a folder one must look it up, which waits for its storage. So before each fork a helper
tries that first, and leaves a mount namespace in which the folder is hidden. While helpers get no
answer, executors start from the last such namespace, and never touch the storage.
Without mount namespaces, the helper leaves Landlock's rules, which are kept in the same way.

Storage that hangs and is not hidden so, former storage included, is never left open. Its mount is
put behind one of the ``gates``. Failing that, executors withhold the folder above it, which needs
no answer if that is a mount point. Otherwise they wait.
"""

import os
import select
import signal
import socket
import sys
from collections.abc import Callable
from functools import partial
from typing import Final

from msgspec.structs import replace

from tidegraph.kernel import call
from tidegraph.runtime.confinement import Policy, gates, mounts, sole_rules
from tidegraph.runtime.confinement.paths import is_real, outermost, seeming_names

FORMER_SECONDS: Final = 5.0

_ACTIVE_SECONDS: Final = 2.0
_SET_PARENT_DEATH_SIGNAL: Final = 1


class Shelter:
    """For a process with one thread, which need not wait for its children."""

    def __init__(self) -> None:
        self.is_hung = False
        self._is_sheltered = False  # the next executor starts from the kept namespace
        self._kept: tuple[set[str], list[int]] = set(), []  # storage, and a namespace to hide it
        self._rules: tuple[object, set[str], list[int]] = None, set(), []  # see ``_ask_for_rules``
        self._has_rules = False  # for the next executor
        self._waiting: dict[str, socket.socket] = {}  # by folder, for a helper's answer

    def prepare(self, policy: Policy, start: str = "/") -> Policy:
        """Gives what is left to apply after ``enter``, for an executor that starts there."""
        shown = set(filter(policy.may_show, policy.storage))
        former = shown - {policy.checkpoints}
        silent = {x for x in former if self._ask(x, _look, FORMER_SECONDS) is None}
        self.is_hung = self._is_sheltered = self._has_rules = False
        if policy.checkpoints in shown:
            ask = self._ask_for_namespace if policy.mounts else self._ask_for_rules
            ask(policy, shown - silent)
        if self.is_hung:
            silent.add(policy.checkpoints)
        self._has_rules &= shown <= self._rules[1]
        policy = replace(policy, storage=tuple(shown - silent))
        for folder in sorted(silent - self._kept[0] if self._is_sheltered else silent):
            policy = _do_without_answer(policy, folder, start)
        self.is_hung |= not silent.isdisjoint(policy.storage)
        return policy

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

    def _ask_for_namespace(self, policy: Policy, storage: set[str]) -> None:
        work = partial(_hide, policy, storage)
        if (namespace := self._ask(policy.checkpoints, work, _ACTIVE_SECONDS)) is None:
            self.is_hung = True
            self._is_sheltered = policy.checkpoints in self._kept[0] and bool(self._kept[1])
        else:
            _close(self._kept[1])
            self._kept = storage, namespace

    def _ask_for_rules(self, policy: Policy, storage: set[str]) -> None:
        """Old ones serve only for the same policy and names."""
        basis = policy, set(seeming_names([*policy.hidden, *policy.storage, *policy.read_only]))
        work = partial(_make_rules, policy.with_storage(storage))
        old_basis, _, old = self._rules
        if (rules := self._ask(policy.checkpoints, work, _ACTIVE_SECONDS)) is None:
            self.is_hung = True
            self._has_rules = bool(old) and old_basis == basis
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


def _do_without_answer(policy: Policy, folder: str, start: str) -> Policy:
    above = policy.around(folder)
    # Under another name it might hold a folder for data, and so be left open.
    may_withhold = above and not any(seeming_names([above]))
    places = gates.places_for(folder, [start, sys.prefix]) if policy.has_gates else set()
    is_forbidden = may_withhold and places == {above} == {policy.around(policy.checkpoints)}
    if places and not is_forbidden:
        places.update(policy.gates)
        return replace(policy, gates=tuple(outermost(places)), gated=(*policy.gated, folder))
    if may_withhold:
        return replace(policy, hidden=(*policy.hidden, above), withheld=(*policy.withheld, above))
    return replace(policy, storage=(*policy.storage, folder))


def _look(folder: str) -> list[int]:
    os.path.exists(os.path.realpath(folder))
    return []


def _hide(policy: Policy, storage: set[str], _: str) -> list[int]:
    os.chdir("/")
    mounts.enter(["/"], [], replace(policy, hidden=()).with_storage(storage).covers(), [])
    return mounts.view()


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
