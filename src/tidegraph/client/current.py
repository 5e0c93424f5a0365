"""The newest open client, for the libraries and scripts that do not name one."""

import contextlib
import os
import sys
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Final

from tidegraph import unsupported
from tidegraph.client import notices
from tidegraph.client.connection import Connection
from tidegraph.client.report import write_block
from tidegraph.errors import ClusterError, SchedulerUnavailable
from tidegraph.library_hooks import Hooks
from tidegraph.protocol.reports import JobReport

_open: Final[dict[object, weakref.ref[Any]]] = {}  # by claimant, oldest first


def get_client() -> Any:
    """The newest ``Client`` that is open in this process."""
    for reference in reversed(list(_open.values())):
        if (client := reference()) is not None:
            return client
    raise ValueError(
        "no Client is open in this process. A task cannot use its own cluster: "
        "have it return what is to be done next, and submit that as it completes"
    )


def enter(claimant: object, client: object) -> None:
    _open[claimant] = weakref.ref(client)
    _hooks.activate(True)


def leave(claimant: object) -> None:
    _open.pop(claimant, None)
    _hooks.activate(bool(_open))


@contextlib.contextmanager
def performance_report(filename: str | os.PathLike[str] = "dask-report.html") -> Iterator[None]:
    """Write one HTML file on all the jobs that the newest client submits during the block.

    It lists them, and has the page of ``Job.report`` for each. A block that raises gets one too.
    """
    connection: Connection = get_client()._connection
    jobs: list[str] = []
    token, began = object(), time.monotonic()
    with connection.numbering:
        connection.recordings[token] = jobs
    try:
        yield
    finally:
        with connection.numbering:
            del connection.recordings[token]
        seconds = time.monotonic() - began
        if jobs:
            write_block(_reports(connection, jobs), len(jobs), seconds, filename)
        else:
            notices.warn_ignored("performance_report wrote nothing: its block submitted no job")


def _reports(connection: Connection, jobs: list[str]) -> list[JobReport]:
    """Those that the scheduler has kept. Of a flood of quick jobs it keeps only a sample."""
    found = []
    for job in jobs:
        try:
            found.append(connection.report(job))
        except SchedulerUnavailable:
            raise
        except ClusterError:
            if connection.closed:
                raise
    return found


class WeakGet:
    """``client.get``, which does not keep the client open."""

    def __init__(self, client: object) -> None:
        self._client = weakref.ref(client)

    @property
    def __self__(self) -> Any:
        return self._client()

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self.__self__.get(*arguments, **keywords)


def _joblib_backend(client: Any = None, nesting_level: int | None = None, **_: Any) -> Any:
    """Dask's backend also takes ``scatter`` and the like, which are not needed."""
    from tidegraph.client.futures.joblib_backend import TidegraphBackend

    return TidegraphBackend(client or get_client(), nesting_level)


def _naming_backend(position: int) -> Callable[..., Any]:
    """A hook for a joblib function that takes ``backend``, which may be ours or Dask's."""

    def hook(original: Any, *arguments: Any, **keywords: Any) -> Any:
        by_place = len(arguments) > position
        name = arguments[position] if by_place else keywords.get("backend")
        if isinstance(name, str) and name in ("dask", "tidegraph"):
            sys.modules["joblib"].register_parallel_backend("tidegraph", _joblib_backend)
            if by_place:
                arguments = (*arguments[:position], "tidegraph", *arguments[position + 1 :])
            else:
                keywords["backend"] = "tidegraph"
        return original(*arguments, **keywords)

    return hook


def _refusing_to_train(original: Any, client: Any = None) -> Any:
    """A hook for the function by which XGBoost or LightGBM finds its client."""
    if client is None:
        with contextlib.suppress(ValueError):  # unless one of Dask distributed's is open too
            return original(client)
    elif not any(reference() is client for reference in list(_open.values())):
        return original(client)
    raise NotImplementedError(unsupported.TRAINING)


_hooks: Final = Hooks(
    {
        "xgboost.dask": {"_get_client": _refusing_to_train},
        "lightgbm.dask": {"_get_dask_client": _refusing_to_train},
        "joblib.parallel": {
            "parallel_config.__init__": _naming_backend(1),
            "Parallel.__init__": _naming_backend(2),
        },
    }
)
