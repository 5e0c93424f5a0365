"""Tidegraph runs large Dask and xarray graphs on machines that may vanish at any time.

::

    from tidegraph import Client, LocalCluster

    with LocalCluster(workers=4) as cluster, Client(cluster):
        anomaly.compute()

The names below load on first use, because every worker and executor imports this package.
"""

import importlib
from typing import TYPE_CHECKING, Any

from tidegraph.version import VERSION as __version__

if TYPE_CHECKING:
    from tidegraph.client.client import Client
    from tidegraph.client.job import Job
    from tidegraph.client.local import LocalCluster
    from tidegraph.client.notices import VersionMismatchWarning
    from tidegraph.client.progress import Progress
    from tidegraph.errors import (
        ClusterError,
        GraphError,
        GraphLost,
        JobCancelled,
        SchedulerUnavailable,
        TaskError,
        TidegraphError,
    )
    from tidegraph.graph.once import at_most_once
    from tidegraph.runtime.executor.current import current_task

__all__ = [
    "Client",
    "ClusterError",
    "GraphError",
    "GraphLost",
    "Job",
    "JobCancelled",
    "LocalCluster",
    "Progress",
    "SchedulerUnavailable",
    "TaskError",
    "TidegraphError",
    "VersionMismatchWarning",
    "__version__",
    "at_most_once",
    "current_task",
]

_HOMES = {
    "Client": "client.client",
    "Job": "client.job",
    "LocalCluster": "client.local",
    "Progress": "client.progress",
    "VersionMismatchWarning": "client.notices",
    "at_most_once": "graph.once",
    "current_task": "runtime.executor.current",
}

if not TYPE_CHECKING:  # or a type checker would accept any misspelt name

    def __getattr__(name: str) -> Any:
        if name not in __all__:
            raise AttributeError(f"module 'tidegraph' has no attribute {name!r}")
        home = importlib.import_module(f"tidegraph.{_HOMES.get(name, 'errors')}")
        value = globals()[name] = getattr(home, name)
        return value


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})
