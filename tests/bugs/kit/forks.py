"""Start a scheduler or a worker by forking a parent that has its imports.

Importing is nearly all that a start costs. A fork runs the same entry point, with the caller's
arguments, folder, files and network. Whatever else a process inherits must be as the parent has it,
and is in the name of the parent's socket. So a caller that differs finds none, and starts a Python.

Each command has its own parent, which has imported only what that command would.
``NO_FORKS=1`` starts every process anew. This file is also the parents' program.
"""

import atexit
import contextlib
import ctypes
import functools
import hashlib
import importlib
import json
import os
import resource
import runpy
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

IMPORTS = {
    "scheduler": "tidegraph.runtime.scheduler.process",
    "worker": "tidegraph.runtime.worker.launcher",
    "up": "tidegraph.cli.local_workers",  # it forks its workers before it imports the scheduler
}
CONSOLE_SCRIPT = str(Path(sys.executable).with_name("tidegraph"))
_READ_LATER = "TIDEGRAPH_", "TMPDIR", "BUG_", "PYTEST_CURRENT_TEST", "PWD", "OLDPWD", "SHLVL", "_"
_INHERITED = (
    "Umask",
    "Uid",
    "Gid",
    "Groups",
    "SigBlk",
    "SigIgn",
    "Cap",
    "NoNew",
    "Seccomp",
    "Cpus",
    "Tracer",
)
_OPTIONS = {"cwd", "env", "stdin", "stdout", "stderr", "start_new_session", "process_group"}
_TEMPORARY = os.environ.get("TMPDIR")  # before any test has changed it
_parents = []


def prepare(env, flags=((), ("-P",))):
    """Gives the folder to pass to ``popen``. A parent imports only once it is first asked."""
    for role in () if os.environ.get("NO_FORKS") else IMPORTS:
        for flag in flags:
            if not os.path.exists(address := _address(_folder(), role, flag, env)):
                with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
                    listener.bind(address)
                    listener.listen(256)
                    parent = subprocess.Popen(
                        [sys.executable, *flag, __file__, role, str(listener.fileno())],
                        env=env,
                        cwd=_folder(),
                        pass_fds=[listener.fileno()],
                        stdin=subprocess.PIPE,  # which closes when this process ends
                        stdout=subprocess.DEVNULL,
                        stderr=subprocess.DEVNULL,
                    )
                _parents.append(parent)
    return _folder()


def _folder():
    return os.fsdecode(_folder_as_bytes())


@functools.cache
def _folder_as_bytes():
    """As text it would pass for a scratch name, for which untraced workers refuse the tests."""
    folder = tempfile.mkdtemp(prefix="forks-", dir=_TEMPORARY or "/tmp")
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    return os.fsencode(folder)


def _address(folder, role, flag, env):
    own = Path("/proc/thread-self")
    inherited = [
        [role, flag, os.getpriority(os.PRIO_PROCESS, 0)],
        sorted(pair for pair in env.items() if not pair[0].startswith(_READ_LATER)),
        [x for x in (own / "status").read_text().splitlines() if x.startswith(_INHERITED)],
        [x for x in (own / "limits").read_text().splitlines() if "open files" not in x],
        [(own / name).read_text() for name in ("cgroup", "oom_score_adj")],
        [os.readlink(x) for x in sorted(own.glob("ns/*")) if x.name != "net"],
    ]
    return os.path.join(folder, hashlib.sha256(repr(inherited).encode()).hexdigest()[:16])


def popen(folder, command, **how):
    """As ``subprocess.Popen``, which it is unless a parent in ``folder`` can do the same."""
    how = {name: value for name, value in how.items() if value not in (None, ())}
    if folder and how.keys() <= _OPTIONS and subprocess.PIPE not in how.values():
        with contextlib.suppress(OSError):
            if forked := _fork(folder, command, **how):
                return forked
    return subprocess.Popen(command, **how)


def _fork(folder, command, cwd=".", env=os.environ, stdin=0, stdout=1, stderr=2, **grouping):
    match command:
        case [sys.executable, "-P", "-m", "tidegraph", *words]:
            flag, first, script = ("-P",), [], None
        case [sys.executable, "-m", "tidegraph", *words]:
            flag, first, script = (), [os.path.realpath(cwd)], None
            if any(Path(cwd).glob("*.py")) or any(Path(cwd).glob("*/__init__.py")):
                return None  # it might be imported in place of what the parent has
        case [script, *words] if script == CONSOLE_SCRIPT:
            flag, first = (), [os.path.dirname(script)]
        case _:
            return None
    files = resource.getrlimit(resource.RLIMIT_NOFILE)
    request = [script, words, first, {k: os.fspath(v) for k, v in env.items()}, files, grouping]
    with contextlib.ExitStack() as opened:
        link = opened.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
        link.connect(_address(folder, words[0], flag, env))

        def descriptor(path, flags):
            opened.callback(os.close, fd := os.open(path, flags))
            return fd

        fds = [
            descriptor(os.devnull, os.O_RDWR) if x == subprocess.DEVNULL else x
            for x in (stdin, stdout, stderr)
        ]
        fds = [x if isinstance(x, int) else x.fileno() for x in fds]
        fds += [descriptor(cwd, os.O_PATH), descriptor("/proc/thread-self/ns/net", os.O_RDONLY)]
        socket.send_fds(link, [json.dumps(request).encode()], fds)
        pid = link.recv(16)
        return pid and Forked(command, int(pid), link.dup())


class Forked(subprocess.Popen):
    """It is no child of ours. Its parent sends its status."""

    stdin = stdout = stderr = returncode = None

    def __init__(self, args, pid, link):
        self.args, self.pid, self._link = args, pid, link

    def __del__(self):
        self._link.close()

    def poll(self):
        return self._status_within(0)

    def wait(self, timeout=None):
        if self._status_within(timeout) is None:
            raise subprocess.TimeoutExpired(self.args, timeout)
        return self.returncode

    def _status_within(self, seconds):
        (ready := select.poll()).register(self._link, select.POLLIN)
        if ready.poll(seconds and max(seconds, 0) * 1000):
            self.returncode = int(self._link.recv(16, socket.MSG_PEEK))  # for every thread to see
        return self.returncode


def serve():
    role, listener = sys.argv[1], socket.socket(fileno=int(sys.argv[2]))
    if not sys.flags.safe_path:
        del sys.path[0]  # this file's folder
    while 0 not in select.select([0, listener], [], [])[0]:
        importlib.import_module("tidegraph.cli")
        importlib.import_module(IMPORTS[role])
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        link = listener.accept()[0]
        if not os.fork():
            listener.close()
            return _run(*_become(link))
        link.close()


def _become(link):
    """Returns in a child that has taken on the request. This process stays to tell how it ends."""
    request, fds, _, _ = socket.recv_fds(link, 1 << 20, 5)
    script, words, first, env, files, grouping = json.loads(request)
    *streams, folder, network = fds
    if os.fstat(network).st_ino != os.stat("/proc/self/ns/net").st_ino:
        assert not ctypes.CDLL(None).setns(network, 0)
    os.fchdir(folder)
    resource.setrlimit(resource.RLIMIT_NOFILE, files)
    if pid := os.fork():
        try:
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            for fd in fds:
                os.close(fd)
            link.send(b"%d" % os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
        finally:
            os._exit(0)
    if grouping.get("start_new_session"):
        os.setsid()
    if "process_group" in grouping:
        os.setpgid(0, grouping["process_group"])
    for number, fd in enumerate(streams):
        os.dup2(fd, number)
    for fd in fds:
        os.close(fd)
    os.environ.clear()
    os.environ.update(env)
    tempfile.tempdir = None
    sys.path[:0] = first
    with link:
        link.send(b"%d" % os.getpid())
    return script, words


def _run(script, words):
    sys.argv[1:] = words
    if script:
        runpy.run_path(script, run_name="__main__")
    else:
        runpy.run_module("tidegraph", run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    serve()
