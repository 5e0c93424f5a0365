"""Sample executors' stacks with py-spy, which reads their memory and does not pause them.

The worker runs it, through ``confinement.looking``, since an executor may look into no process.
An executor serves one client, so its stacks hold nobody else's code.
"""

import asyncio
import os
import shutil
import subprocess
import sys
import sysconfig
from collections import Counter
from functools import partial
from typing import Final

from tidegraph import kernel
from tidegraph.net.spawn import NOWHERE, python_command
from tidegraph.protocol.wire import Profiled
from tidegraph.runtime.confinement import Policy

_CONFINER: Final = "tidegraph.runtime.confinement.looking"
_SECONDS: Final = 5
_PATIENCE: Final = 20.0
_MOST_EXECUTORS: Final = 2
_MOST_BYTES: Final = 4 << 20
_MOST_STACKS: Final = 300
_MOST_CHARACTERS: Final = 8000  # of a stack
_BATCH_FRAME: Final = "_run (tidegraph/runtime/executor/runner.py"
_OWN_FILES: Final = " (tidegraph/"
_OWN_WORK: Final = "(Tidegraph reads inputs and stores results)"


async def profile(graph: int, pids: list[int], policy: Policy | None = None) -> Profiled:
    if policy and policy.protects_paths and not (policy.mounts and policy.filter_calls):
        return Profiled(
            graph, {}, "py-spy cannot be confined without a mount namespace and seccomp"
        )
    stacks: Counter[str] = Counter()
    error = ""
    recordings = [_record_same_process(pid, policy) for pid in pids[:_MOST_EXECUTORS]]
    for recording in await asyncio.gather(*recordings, return_exceptions=True):
        if isinstance(recording, BaseException):
            error = f"py-spy failed: {recording}"
            continue
        for line in recording.splitlines():
            stack, _, count = line.rpartition(" ")
            if count.isdecimal() and _BATCH_FRAME in stack:
                stacks[_of_task(stack)] += min(int(count[:9]), _MOST_BYTES)
    return Profiled(graph, dict(stacks.most_common(_MOST_STACKS)), error)


def _of_task(stack: str) -> str:
    frames = stack[stack.index(_BATCH_FRAME) :].split(";")
    return ";".join([f for f in frames if _OWN_FILES not in f])[:_MOST_CHARACTERS] or _OWN_WORK


async def _record_same_process(pid: int, policy: Policy | None) -> str:
    """Nothing if it ends meanwhile, since its id may then have gone to another's executor."""
    try:
        process = os.open(f"/proc/{pid}", os.O_RDONLY)  # which goes on meaning this one
        try:
            confined = policy and policy.protects_paths
            stacks = await asyncio.to_thread(
                partial(_record, policy=policy) if confined else _record, pid
            )
            os.stat("stat", dir_fd=process)
        finally:
            os.close(process)
    except (FileNotFoundError, ProcessLookupError):
        return ""
    return stacks


def _program() -> str:
    """Only from folders that tasks cannot write to, which is not true of all of ``PATH``."""
    folders = sysconfig.get_path("scripts"), f"{sys.base_prefix}/bin", "~/.local/bin"
    if found := shutil.which("py-spy", path=os.pathsep.join(map(os.path.expanduser, folders))):
        return found
    raise OSError(f"it is not installed in {' or '.join(folders)}")


def _record(pid: int, policy: Policy | None = None) -> str:
    """Collapsed stacks. They go to a file with no name, which no task can open."""
    program = _program()
    with open(kernel.memfd_create("stacks"), "rb") as output:
        command = [program, "record", "--nonblocking", "--idle", "--format=raw", f"--pid={pid}"]
        command += [f"--duration={_SECONDS}", f"--output=/proc/self/fd/{output.fileno()}"]
        if policy is not None:
            command = python_command(_CONFINER, pid, *command)
        ended = subprocess.run(
            command,
            capture_output=True,
            env=None if policy else {},
            cwd=NOWHERE,
            pass_fds=[output.fileno()],
            timeout=_PATIENCE,
        )
        # Its exit status may be lost, since the worker reaps any child that it does not know.
        if not (stacks := output.read(_MOST_BYTES)) and ended.stderr:
            raise OSError(ended.stderr.decode(errors="replace").strip().partition("\n")[0])
        return stacks.decode(errors="replace")
