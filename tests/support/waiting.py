"""Wait for something to come true, instead of guessing how long it takes."""

import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import psutil

if TYPE_CHECKING:  # tasks import this module, and a timeout counts their imports
    from tidegraph import Client


def eventually(condition: Callable[[], Any], seconds: float = 60) -> Any:
    deadline = time.monotonic() + seconds
    while not (outcome := condition()):
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.01)
    return outcome


def is_running(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def holds_nothing(client: "Client") -> bool:
    cluster = client.status().cluster
    return not (cluster.graphs or cluster.dormant_graphs)


def is_stopped(executor: psutil.Process) -> bool:
    """By SIGSTOP, and not at a call that its recorder holds, which has the same state."""
    fields = Path(f"/proc/{executor.pid}/stat").read_text().rpartition(") ")[2].split()
    return fields[0] == "T" or (fields[0] == "t" and int(fields[-1]) & 0xFF == signal.SIGSTOP)
