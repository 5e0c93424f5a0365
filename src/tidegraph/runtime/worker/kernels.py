"""The compiled kernels that a worker gives its executors. See ``runtime.executor.kernels``."""

import asyncio
import contextlib
import os
import stat
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from tidegraph.net.spawn import folder_to_start_in, python_command
from tidegraph.runtime.confinement import SHARED_MEMORY, Policy
from tidegraph.runtime.executor.kernels import AHEAD
from tidegraph.runtime.worker.forking import executor_environment

_PROGRAM: Final = "tidegraph.runtime.executor.kernels"
_MOST_KEPT: Final = 64  # of about 100 kB each
_LONGEST_DESCRIPTION: Final = 1 << 16


class Kernels:
    def __init__(self, spill_dir: Path | None, policy: Callable[[], Policy]) -> None:
        """Workers share kernels through their spill folder, unless a confined task can reach it."""
        spill_dir = spill_dir and spill_dir.resolve()
        is_safe = policy() == Policy() or str(spill_dir) in policy().hidden
        self._policy = policy
        self.pids: set[int] = set()  # of the compilers that are running
        self._folder = spill_dir / "tidegraph-kernels" if spill_dir and is_safe else None
        self._known: dict[bytes, asyncio.Task[bytes]] = {}
        self._is_ahead = False

    def compile_ahead(self) -> None:
        """Only with a folder, so that a machine does it once."""
        if self._folder and not self._is_ahead:
            self._is_ahead = True
            self.get(AHEAD, lambda _: None)

    def get(self, description: bytes, give: Callable[[bytes | str], None]) -> None:
        """Calls back with the code, or with why there is none."""
        if len(description) > _LONGEST_DESCRIPTION:
            give("that is no kernel")
            return
        if (code := self._known.pop(description, None)) is None:
            code = asyncio.create_task(self._compile(description))
        self._known[description] = code
        if len(self._known) > _MOST_KEPT:
            self._known.pop(next(iter(self._known))).cancel()
        code.add_done_callback(lambda _: give((not code.cancelled() and code.result()) or "failed"))

    def close(self) -> None:
        for code in self._known.values():
            code.cancel()

    async def _compile(self, description: bytes) -> bytes:
        """The compiler is confined as a task is, but its only data is the folder of kernels."""
        policy, folder = self._policy(), self._private_folder()
        if policy.protects_paths:
            data = (SHARED_MEMORY, str(folder)) if folder else (SHARED_MEMORY,)
            hidden = set(policy.hidden) - {folder and str(folder.parent)}
            policy = replace(policy, data=data, hidden=tuple(hidden))
        try:
            process = subprocess.Popen(
                python_command(_PROGRAM, folder or ""),
                cwd=folder_to_start_in(),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                env=executor_environment(),
                process_group=0,
            )
        except OSError:
            return b""
        self.pids.add(process.pid)
        try:
            request = msgspec.msgpack.encode((policy, description))
            return (await asyncio.to_thread(process.communicate, request))[0]
        finally:
            self.pids.discard(process.pid)
            process.kill()

    def _private_folder(self) -> Path | None:
        if self._folder is not None:
            with contextlib.suppress(OSError):
                self._folder.mkdir(stat.S_IRWXU, exist_ok=True)
                status = self._folder.lstat()
                if status.st_uid == os.geteuid() and not status.st_mode & 0o077:
                    return self._folder
        return None
