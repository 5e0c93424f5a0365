"""Run ``tidegraph`` and scripts as a user would: as processes, in a folder of their own."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import textwrap
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tests.support.waiting import eventually

_COMMAND = [sys.executable, "-P", "-m", "tidegraph"]  # like the command, imports nothing from "."


class Shell:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.cluster_file = folder / "cluster.json"
        self.log_dir = folder / "cluster-logs"
        self._started: list[subprocess.Popen[bytes]] = []

    def _options(self, variables: dict[str, str]) -> dict[str, Any]:
        inherited = {k: v for k, v in os.environ.items() if not k.startswith("TIDEGRAPH_")}
        inherited["TIDEGRAPH_READ_ONLY"] = str(Path(__file__).parents[2])  # tasks import the tests
        return {"cwd": self.folder, "env": inherited | variables}

    def run(self, *arguments: object, **variables: str) -> subprocess.CompletedProcess[str]:
        command = [*_COMMAND, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, **self._options(variables))

    def succeed(self, *arguments: object, **variables: str) -> str:
        done = self.run(*arguments, **variables)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def fail(self, *arguments: object, **variables: str) -> str:
        """The error, which must be one line."""
        done = self.run(*arguments, **variables)
        assert done.returncode != 0, done.stdout
        assert len(done.stderr.splitlines()) == 1, done.stderr
        return done.stderr

    def start(self, *arguments: object, within=(), **variables: str) -> "subprocess.Popen[bytes]":
        if arguments[0] == "worker":  # or its shape would depend on the machine
            variables.setdefault("TIDEGRAPH_SLOTS", "1")
        with (self.folder / "messages").open("ab") as messages:
            process = subprocess.Popen(
                [*within, *_COMMAND, *map(str, arguments)],
                stderr=messages,
                start_new_session=True,
                **self._options(variables),
            )
        self._started.append(process)
        return process

    def messages(self) -> str:
        """What the started processes have written to standard error."""
        return (self.folder / "messages").read_text()

    def status(self) -> dict[str, Any]:
        eventually(self.cluster_file.exists)
        return json.loads(self.succeed("status", "--json"))

    def await_workers(self, count: int) -> dict[str, Any]:
        return eventually(lambda: len((status := self.status())["workers"]) == count and status)

    def close(self) -> None:
        for process in self._started:
            if process.poll() is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()


def start_script(folder: Path, source: str, *arguments: object, **options: Any) -> subprocess.Popen:
    """Run a script that has no ``__main__`` guard, in a process group of its own."""
    script = folder / "script.py"
    script.write_text(textwrap.dedent(source))
    options = {"stdout": subprocess.PIPE, "text": True, "start_new_session": True} | options
    return subprocess.Popen([sys.executable, "-u", script, *map(str, arguments)], **options)


@contextlib.contextmanager
def reserved_address() -> Iterator[str]:
    """A server that asks for this address gets it, and one that asks for any port does not."""
    with socket.socket() as sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{sock.getsockname()[1]}"
