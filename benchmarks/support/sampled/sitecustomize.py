"""With this folder on a worker's PYTHONPATH, its executors say where their processor time goes.

A timer interrupts each of them after every 20 ms of it. The time since the last sample is put down
to the stack that is running, and sent to the port in BENCHMARK_STACKS, where ``gauges`` listens.
"""

import contextlib
import json
import os
import signal
import socket
import sys
from types import FrameType

_PERIOD = 0.02
# The first of these that is anywhere in a stack names its activity.
_ACTIVITIES = {
    "importlib._bootstrap": "importing",
    "numba/core/": "compiling",
    "workloads/fields.py": "making data",
    "zarr/": "Zarr",
}
_CALL_TASKS = ("tidegraph/graph/recipes/", "in_executor/tiles/")
_PORT = int(os.environ["BENCHMARK_STACKS"])  # read now, since a task has its script's variables
_used = [0.0, 0.0]


def _describe(frame: FrameType | None) -> tuple[str, str]:
    """The activity, and the innermost function that is not NumPy's or Python's own."""
    stack = []
    while frame:
        stack.append((frame.f_code.co_filename, frame.f_code.co_name))
        frame = frame.f_back
    python = os.path.dirname(os.__file__)
    inner = (
        (file, name)
        for file, name in stack
        if "/numpy/" not in file and "/numba/" not in file and not file.startswith((python, "<"))
    )
    file, name = next(inner, stack[0])
    files = " ".join(file for file, _ in stack)
    is_ours = "/tidegraph/" in file and not any(place in file for place in _CALL_TASKS)
    usual = "executor" if is_ours else "arithmetic"
    activity = next((found for sign, found in _ACTIVITIES.items() if sign in files), usual)
    return activity, f"{'/'.join(file.removesuffix('.py').split('/')[-2:])}:{name}"


def _sample(_: int, frame: FrameType | None) -> None:
    user, kernel = os.times()[:2]
    seconds = [user - _used[0], kernel - _used[1]]
    _used[:] = user, kernel
    settings = getattr(sys.modules.get("dask.config"), "config", {})
    job = settings.get("benchmark", {}).get("job", "")
    report = json.dumps([os.getpid(), job, *_describe(frame), *seconds]).encode()
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as outlet:
        outlet.sendto(report, ("127.0.0.1", _PORT))


def _begin() -> None:
    if sys._getframe(1).f_code.co_filename.endswith("executor/fork_server.py"):
        _used[:] = 0, 0
        signal.signal(signal.SIGPROF, _sample)
        signal.siginterrupt(signal.SIGPROF, False)
        signal.setitimer(signal.ITIMER_PROF, _PERIOD, _PERIOD)


os.register_at_fork(after_in_child=_begin)
