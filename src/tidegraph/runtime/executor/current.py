"""What a running task can learn about itself."""

from collections.abc import Callable, Hashable
from typing import NamedTuple


class CurrentTask(NamedTuple):
    key: Hashable
    fencing_token: int
    """Larger for every later run of any task, across scheduler restarts too."""


describe: Callable[[], CurrentTask] | None = None  # set by an executor


def current_task() -> CurrentTask | None:
    """The task that this process is running, or None if it is not one of a cluster's executors.

    A store that remembers the largest fencing token it has seen for a key, and refuses writes
    with smaller ones, cannot be overwritten by a run that has been superseded.
    """
    return describe() if describe else None
