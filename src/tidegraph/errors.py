"""The errors that Tidegraph raises, by whose fault they are.

``TaskError`` is a user's task, ``GraphError`` a user's submission and ``ClusterError`` the system.
"""

import contextlib
import functools
import types
from collections.abc import Hashable, Sequence
from concurrent.futures import CancelledError
from typing import Any


class TidegraphError(Exception):
    """Base of every error below."""


class GraphError(TidegraphError):
    """The submission cannot be run, or cannot be run correctly on a cluster."""

    def __init__(self, message: str, key: Hashable = None) -> None:
        super().__init__(message)
        self.key = key


class UnusableEnvironment(GraphError):
    """The ``environment`` of a client is missing on a worker, is incompatible, or has changed."""


class ClusterError(TidegraphError):
    """The system failed. The same graph may succeed if it is submitted again."""


class SchedulerUnavailable(ClusterError):
    """No scheduler answered, so nothing was submitted."""


class GraphLost(ClusterError):
    """The scheduler that was running the graph has gone, or no longer knows it."""


class StillRunning(ClusterError):
    """A cancelled task may still be writing: it cannot be heard, or the wait has run out."""


class TargetInDoubt(ClusterError):
    """An earlier writer of the target is silent, and nothing could stop it if it woke."""


class PythonMismatch(ClusterError):
    """Code that one version of Python made would have had to run on another."""


class CannotRetry(TidegraphError):
    """What failed is no longer kept, or could not go on safely. Nothing was changed.

    It cannot go on if:

    - an ``at_most_once`` task had begun and not finished;
    - the target has been written since. In a bucket or database, only this cluster's writes are
      seen;
    - the failure undid the writes, as for a netCDF file;
    - a future came from ``compute(wait=False)``, or its arguments had to make room;
    - the graph was not all sent;
    - the error is from only one step of a call, such as finding divisions before ``to_parquet``.
      Only Dask's and xarray's own loads and writers can be resumed, and functions that end with
      one. ``to_icechunk`` and ``np.asarray`` cannot.
    """


class JobCancelled(TidegraphError):
    """The graph was cancelled before it finished."""


class FutureCancelled(JobCancelled, CancelledError):
    """A future, or one that it was waiting for, was cancelled."""


class TaskError(TidegraphError):
    """A task failed. ``reason`` completes the sentence "task KEY ...".

    Build one with :func:`task_error` to make it an instance of its cause's type as well.
    """

    # Defaults on the class hide any read-only properties of the same names in a cause's type.
    key: Hashable = None
    reason: str = ""
    cause: BaseException | None = None
    remote_traceback: str = ""
    failures: Sequence[Exception] = ()  # of a job with ``keep_going``: every task's, with its own

    def __init__(
        self,
        key: Hashable,
        reason: str,
        cause: BaseException | None = None,
        remote_traceback: str = "",
    ) -> None:
        self.args = (key, reason) if cause is None else cause.args
        self.key = key
        self.reason = reason
        self.cause = self.__cause__ = cause
        self.remote_traceback = remote_traceback

    def __str__(self) -> str:
        return f"task {self.key!r} {self.reason}"

    def __repr__(self) -> str:
        return f"TaskError({self.key!r}, {self.reason!r})"

    def __reduce__(self) -> tuple[Any, ...]:
        # Calling a cause's type with its ``args`` often fails, so it is rebuilt from its parts.
        cause = self.cause
        parts = None if cause is None else (type(cause), cause.args, _attributes(cause))
        return _restore, (self.key, self.reason, parts, self.remote_traceback)


def task_error(
    key: Hashable, reason: str, cause: BaseException | None = None, remote_traceback: str = ""
) -> TaskError:
    """A ``TaskError`` that ``except type(cause)`` also catches, where that type allows it."""
    # A task's SystemExit must not end the client, nor its StopIteration end a caller's loop.
    if isinstance(cause, Exception) and not isinstance(cause, StopIteration | TaskError):
        with contextlib.suppress(Exception):  # final classes, clashing layouts, odd constructors
            kind: type = type(cause)
            error = _blank(_also_a_task_error(kind), cause.args, _attributes(cause))
            TaskError.__init__(error, key, reason, cause, remote_traceback)
            assert isinstance(error, TaskError)
            return error
    return TaskError(key, reason, cause, remote_traceback)


@functools.lru_cache(maxsize=256)
def _also_a_task_error(kind: type[Exception]) -> type[TaskError]:
    return type("TaskError", (TaskError, kind), {"__module__": __name__})


def _attributes(error: BaseException) -> dict[str, Any]:
    """What an exception holds besides ``args``, including built-in fields such as ``errno``."""
    found = dict(vars(error))
    for kind in type(error).__mro__[:-2]:
        for name, member in vars(kind).items():
            if isinstance(member, types.MemberDescriptorType) and name != "obj":
                value = getattr(error, name, None)
                if value is not None:
                    found[name] = value
    return found


def _blank(kind: Any, args: tuple[Any, ...], attributes: dict[str, Any]) -> Any:
    """Make an exception without running its ``__init__``."""
    for base in kind.__mro__:  # Python accepts only the allocator that fits the type's layout
        with contextlib.suppress(TypeError):
            error = base.__new__(kind, *args)
            break
    error.args = args
    for name, value in attributes.items():
        with contextlib.suppress(AttributeError):
            setattr(error, name, value)
    return error


def _restore(key: Hashable, reason: str, parts: Any, remote_traceback: str) -> TaskError:
    return task_error(key, reason, None if parts is None else _blank(*parts), remote_traceback)
