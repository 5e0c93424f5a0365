"""Hold the calls that ``system_calls`` stops, by ``ptrace``, until they are let go. Linux 4.8."""

import contextlib
import ctypes
import errno
import os
import signal
import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from tidegraph import kernel
from tidegraph.runtime.confinement import privileges
from tidegraph.runtime.executor import system_calls

SET_TRACER: Final = 0x59616D61  # of ``prctl``, where Yama is on

_CONTINUE, _DETACH, _TO_NEXT_CALL = 7, 17, 24
_GET_REGISTERS, _SET_REGISTERS = 0x4204, 0x4205
_EVENT_MESSAGE, _SEIZE, _LISTEN = 0x4201, 0x4206, 0x4208
_OPTIONS: Final = 0x10009F  # tell calls from signals, follow all descendants, which end with us
_FORK, _VFORK, _EXEC, _SECCOMP, _GROUP_STOP = 1, 2, 4, 7, 128  # events
_AT_A_CALL: Final = signal.SIGTRAP | 0x80
_GENERAL, _ARM_CALL = 1, 0x404  # sets of registers
_ALL_CHILDREN: Final = 0x40000000
_OWN_FOLDER: Final = -100  # AT_FDCWD
_PAGE: Final = 4096
_OWN_NAMES: Final = {
    b"/proc/self": b"",
    b"/proc/thread-self": b"",
    b"/dev/fd": b"/fd",
    **{b"/dev/std" + x: b"/fd/%d" % n for n, x in enumerate((b"in", b"out", b"err"))},
}

_libc: Final = ctypes.CDLL(None, use_errno=True)
_ptrace: Final = _libc.ptrace
_ptrace.argtypes = ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p


@dataclass(slots=True)
class Stop:
    """A thread that is about to make a call, or has just made it and has a ``result``."""

    thread: int
    number: int  # -1 if the call is by another machine's convention
    arguments: list[int]
    result: int | None = None


class Tracer:
    def __init__(
        self,
        process: int,
        started: Callable[[], None],
        ended: Callable[[int, bool], None],
        entering: Callable[[Stop], None],
    ) -> None:
        """Those are called as a process starts, a thread ends, and a followed one makes a call."""
        self._entering = entering
        self.processes = {process}
        self._process, self._started, self._on_end = process, started, ended
        self._machine = machine = system_calls.machine()
        self._registers = (ctypes.c_long * machine.registers)()
        self._span = _span_of(self._registers)
        self._text = ctypes.create_string_buffer(_PAGE + 1)
        self._text_span = _span_of(self._text)
        self.last_text = b""  # that ``path`` has read
        self._followed: dict[int, Stop | None] = {}  # with the call that each is in
        self._message = ctypes.c_ulong()
        self.secret = b""  # which the first process gets when it next draws as many random bytes
        self._secret_at = 0  # once it is in that call
        self._unfollowed = _CONTINUE
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        kernel.call("ptrace", _SEIZE, process, 0, _OPTIONS)

    def wait(self, seconds: float | None) -> list[Stop]:
        """For some threads to stop. Raises ``EOFError`` once the first process has ended."""
        stops: list[Stop] = []
        while True:
            is_patient = seconds is None and not stops
            thread, status = os.waitpid(-1, _ALL_CHILDREN | os.WNOHANG * (not is_patient))
            if not thread:
                if stops or not signal.sigtimedwait([signal.SIGCHLD], seconds or 0):
                    return stops
            elif not os.WIFSTOPPED(status):
                self._ended(thread, status)
            elif stop := self._stopped(thread, status >> 16, os.WSTOPSIG(status)):
                stops.append(stop)

    def give_and_leave(self, secret: bytes) -> None:
        """For a process that has no filter and one thread, and is about to become a new Python."""
        self.secret, self._unfollowed = secret, _DETACH
        while self.secret and os.WIFSTOPPED(status := os.waitpid(self._process, _ALL_CHILDREN)[1]):
            self._stopped(self._process, status >> 16, os.WSTOPSIG(status))

    def release(self, stop: Stop, *, follow: bool = False) -> None:
        """If it is followed, it stops next as that call returns, or else as the next one does."""
        if follow:
            self._followed[stop.thread] = stop if stop.result is None else None
        else:
            self._followed.pop(stop.thread, None)
        self._resume(stop.thread)

    def answer(self, stop: Stop, result: int) -> None:
        """Have the call give this, unmade. An error is its number's negative."""
        machine, registers = self._machine, self._registers
        _ptrace(_GET_REGISTERS, stop.thread, _GENERAL, self._span)
        registers[machine.result] = result
        if machine is system_calls.MACHINES["aarch64"]:
            none = ctypes.c_int(-1)
            _ptrace(_SET_REGISTERS, stop.thread, _ARM_CALL, _span_of(none))
        else:
            registers[machine.number] = -1
        _ptrace(_SET_REGISTERS, stop.thread, _GENERAL, self._span)

    def read(self, thread: int, address: int, size: int) -> bytes:
        room = ctypes.create_string_buffer(size)
        theirs = struct.pack("PN", address, size)
        kernel.call("process_vm_readv", thread, bytes(_span_of(room)), 1, theirs, 1, 0)
        return room.raw

    def write(self, thread: int, address: int, data: bytes) -> None:
        room = ctypes.create_string_buffer(data, len(data))
        theirs = struct.pack("PN", address, len(data))
        kernel.call("process_vm_writev", thread, bytes(_span_of(room)), 1, theirs, 1, 0)

    def path(self, stop: Stop, folder: int, name: int, but: tuple[bytes, ...] = ()) -> bytes | None:
        """By those arguments, with no link in its folder. None if the call is sure to fail.

        One that begins like any of ``but`` is not looked up, and gives None too.
        Raises ``PermissionError`` if that process lets nobody read its memory.
        """
        thread, address = stop.thread, stop.arguments[name] % (1 << 64)
        self.last_text = b""
        first = _PAGE - address % _PAGE  # the next page may not be there
        theirs = struct.pack("4Q", address, first, (address + first) % (1 << 64), _PAGE - first)
        if _libc.process_vm_readv(thread, self._text_span, 1, theirs, 2, 0) < 0:
            if ctypes.get_errno() == errno.EPERM:
                raise PermissionError
            return None
        path = self.last_text = self._text.value
        if path.startswith(but):
            return None
        if not path.startswith(b"/"):
            start = _OWN_FOLDER if folder < 0 else ctypes.c_int(stop.arguments[folder]).value
            within = b"cwd" if start == _OWN_FOLDER else b"fd/%d" % start
            path = b"/proc/%d/%s/%s" % (thread, within, path)
        elif path.startswith((b"/proc/", b"/dev/")):
            path = _as_seen_by(thread, path)
        return _real(path)

    def _stopped(self, thread: int, event: int, number: int) -> Stop | None:
        if event == _SECCOMP:
            return self._entered(thread)
        if number == _AT_A_CALL and self.secret and thread == self._process:
            with contextlib.suppress(OSError):  # it has been killed, or will see that it lacks it
                self._give_secret(self._call_of(thread))
        elif number == _AT_A_CALL:
            if (stop := self._followed.get(thread)) is not None:
                _ptrace(_GET_REGISTERS, thread, _GENERAL, self._span)
                stop.result = self._registers[self._machine.result]
                return stop
            self._followed[thread] = stop = self._call_of(thread)
            self._entering(stop)
        elif event == _GROUP_STOP and number != signal.SIGTRAP:
            _ptrace(_LISTEN, thread, 0, 0)  # it stays stopped, as if it were not traced
            return None
        elif event in (_FORK, _VFORK):
            self.processes.add(self._said_of(thread))
            self._started()
        elif event == _EXEC:
            self._followed.pop(thread, None)
        self._resume(thread, 0 if event or number == _AT_A_CALL else number)
        return None

    def _give_secret(self, stop: Stop) -> None:
        """A Python that was built for old systems, as conda's is, reads the device instead."""
        if address := self._secret_at:
            self._secret_at = 0
            if self._registers[self._machine.result] == len(self.secret):
                secret, self.secret = self.secret, b""
                self.write(stop.thread, address, secret)
        elif stop.number == self._machine.calls["getrandom"]:
            address, size = stop.arguments[:2]
            self._secret_at = address if size == len(self.secret) else 0
        elif stop.number == self._machine.calls["read"] and stop.arguments[2] == len(self.secret):
            descriptor, address = stop.arguments[:2]
            if os.readlink(f"/proc/{stop.thread}/fd/{descriptor}") == "/dev/urandom":
                self._secret_at = address

    def _entered(self, thread: int) -> Stop:
        if self._said_of(thread) == system_calls.OTHER_MACHINE:
            return Stop(thread, -1, [])
        return self._call_of(thread)

    def _call_of(self, thread: int) -> Stop:
        machine, registers = self._machine, self._registers
        self._span[1] = ctypes.sizeof(registers)  # which another convention's set has shortened
        if _ptrace(_GET_REGISTERS, thread, _GENERAL, self._span):  # it has been killed
            return Stop(thread, machine.calls["close"], [-1])
        return Stop(thread, registers[machine.number], [registers[x] for x in machine.arguments])

    def _said_of(self, thread: int) -> int:
        self._message.value = 0
        _ptrace(_EVENT_MESSAGE, thread, 0, ctypes.byref(self._message))
        return self._message.value

    def _resume(self, thread: int, number: int = 0) -> None:
        is_followed = thread in self._followed or (self.secret and thread == self._process)
        _ptrace(_TO_NEXT_CALL if is_followed else self._unfollowed, thread, 0, number)

    def _ended(self, thread: int, status: int) -> None:
        if thread == self._process:
            raise EOFError
        self._followed.pop(thread, None)
        self._on_end(thread, os.WIFSIGNALED(status))
        self.processes.discard(thread)


def try_tracing() -> None:
    """Raises ``OSError`` if a confined executor could not be traced. Call it in a fork."""
    system_calls.machine()
    privileges.drop()
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        os.close(writer)
        os._exit(len(os.read(reader, 1)))
    try:
        kernel.call("ptrace", _SEIZE, child, 0, _OPTIONS)
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def _span_of(memory: ctypes.Array | ctypes.c_int) -> ctypes.Array[ctypes.c_size_t]:  # type: ignore[type-arg]
    return (ctypes.c_size_t * 2)(ctypes.addressof(memory), ctypes.sizeof(memory))


def _as_seen_by(thread: int, path: bytes) -> bytes:
    for name, meaning in _OWN_NAMES.items():
        if (path + b"/").startswith(name + b"/"):
            return b"/proc/%d%s%s" % (thread, meaning, path[len(name) :])
    return path


def _real(path: bytes) -> bytes | None:
    above, _, name = path.rstrip(b"/").rpartition(b"/")
    if name in (b".", b".."):
        above, name = path, b""
    try:
        folder = os.open(above or b"/", os.O_PATH)
    except FileNotFoundError:  # which undoing another run may have taken away
        with contextlib.suppress(OSError):
            return os.path.realpath(path)
        return None
    except (OSError, ValueError):
        return None
    try:
        real = os.readlink(b"/proc/self/fd/%d" % folder)
    except OSError:  # it is too long
        return None
    finally:
        os.close(folder)
    return real.rstrip(b"/") + b"/" + name if name else real
