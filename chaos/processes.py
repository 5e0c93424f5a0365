"""Start, watch and signal the run's own processes."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil

import tidegraph

_ROOTS = [str(Path(tidegraph.__file__).parents[1]), str(Path(__file__).parents[1])]


class Process:
    """A Python module, run in the folder, with its messages in a file there."""

    def __init__(self, folder: Path, name: str, module: str, *arguments: object) -> None:
        self.name = name
        self.doomed = False  # its end would be no surprise
        roots = _ROOTS if module.startswith("chaos") else _ROOTS[:1]
        environment = os.environ | {
            "PYTHONPATH": os.pathsep.join([*roots, *_libraries()]),
            "TIDEGRAPH_SHARE_MEMORY": "0",
            "TMPDIR": str(folder / "tmp"),
            "OPENBLAS_NUM_THREADS": "1",
        }
        self._messages = folder / "messages" / f"{name}.txt"
        with self._messages.open("ab") as messages:
            self.popen = subprocess.Popen(
                [sys.executable, "-P", "-m", module, *map(str, arguments)],
                cwd=folder,
                env=environment,
                stdin=subprocess.PIPE,
                stdout=messages,
                stderr=messages,
            )
        self.pid = self.popen.pid

    @property
    def alive(self) -> bool:
        return self.popen.poll() is None

    def has_said(self, words: str) -> bool:
        return words in self._messages.read_text(errors="replace")

    def children(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.Error):
            return psutil.Process(self.pid).children(recursive=True) if self.alive else []
        return []

    def signal(self, number: signal.Signals, children: list[psutil.Process] | None = None) -> None:
        self.popen.send_signal(number)
        send(number, children or [])

    def hang_up(self) -> None:
        assert self.popen.stdin is not None
        self.popen.stdin.close()

    def destroy(self) -> None:
        self.doomed = True
        self.signal(signal.SIGKILL, self.children())
        self.popen.wait()
        self.hang_up()


def send(number: signal.Signals, processes: list[psutil.Process]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def is_running(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def _libraries() -> list[str]:
    """Where our own environment finds its dependencies, if they are not installed."""
    paths = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    return [path for path in paths if path and os.path.realpath(path) not in _ROOTS]
