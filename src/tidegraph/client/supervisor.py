"""The process that forks a cluster object's own, and cleans up; see ``runtime.supervisor``."""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
from collections.abc import Callable
from multiprocessing.connection import Pipe
from pathlib import Path
from typing import Any

from tidegraph.client import finishing
from tidegraph.errors import ClusterError
from tidegraph.net.sockets import join_address
from tidegraph.net.spawn import python_command


class Supervisor:
    """All that closing a cluster object ends. It holds no reference to that object."""

    def __init__(self) -> None:
        self.cluster_file: Path | None = None  # if the scheduler is ours
        self.end_workers: Callable[[], None] = lambda: None  # whatever would add more, and jobs
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._asked = 0
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, parent: Path | None = None) -> None:
        """Its folder is made in ``parent``, or else in the temporary one."""
        if parent is not None:
            parent.mkdir(parents=True, exist_ok=True)
            if not os.access(parent, os.W_OK):
                raise ClusterError(f"cannot write in {parent}: give a shared_temp_directory")
        self._pipe, theirs = Pipe()
        with theirs:
            arguments = theirs.fileno(), self._pid, str(parent or "")
            self._process = subprocess.Popen(
                python_command("tidegraph.local_program", *arguments),
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                start_new_session=True,  # out of reach of the terminal's Ctrl-C
            )

    def start_scheduler(self, dashboard_address: str | int | None) -> int:
        pid: int = self.ask("start_scheduler", _free_address(dashboard_address))
        return pid

    def ask(self, method: str, *arguments: Any) -> Any:
        with self._lock:
            self._asked += 1
            try:
                self._pipe.send((self._asked, method, arguments))
                number = 0
                while number != self._asked:  # Ctrl-C may have left an earlier reply unread
                    number, result = self._pipe.recv()
            except (EOFError, OSError):
                raise ClusterError("the local cluster is not running") from None
        if isinstance(result, Exception):
            raise ClusterError(f"the local cluster failed: {result}")
        return result

    def close(self, force: bool, timeout: float) -> None:
        with contextlib.ExitStack() as afterwards:
            afterwards.callback(self._stop)
            afterwards.callback(self.end_workers)
            if self.cluster_file is not None:
                finishing.before_closing_cluster(self.cluster_file, force=force, timeout=timeout)

    def _stop(self) -> None:
        if self._process is None or os.getpid() != self._pid:  # a forked child's exit is not ours
            return
        self._process.terminate()
        self._process.wait()
        self._pipe.close()
        if self.cluster_file is not None:  # in case the supervisor was killed
            shutil.rmtree(self.cluster_file.parent, ignore_errors=True)


def close_unasked(supervisor: Supervisor) -> None:
    with finishing.unasked() as timeout:
        supervisor.close(False, timeout)


def _free_address(wanted: str | int | None) -> str | None:
    if wanted is None:
        return None
    host, _, port = str(wanted).rpartition(":")
    host = host.strip("[]") or "127.0.0.1"
    try:
        socket.create_server((host, int(port))).close()
    except OSError:
        port = "0"
    return join_address(host, int(port))
