"""The document that the page polls for.

It is made at most once a second, however many ask. The part that everyone may see is encoded
then, and only the graphs and datasets are chosen for each viewer.
"""

import math
import time
from collections import Counter
from typing import Any, Final

import msgspec

from tidegraph.dashboard.history import CHART_SECONDS, RATE_SECONDS, History
from tidegraph.net.auth.credentials import Principal
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.views import ClusterView, DatasetView, WorkerView
from tidegraph.runtime.scheduler.driver import Driver

_FRESH_SECONDS: Final = 1.0

_encode: Final = msgspec.json.Encoder().encode


class Overview:
    def __init__(self, driver: Driver, history: History) -> None:
        self._driver = driver
        self._history = history
        self._made_at = -math.inf
        self._cluster = msgspec.Raw()
        self._graphs: list[dict[str, Any]] = []
        self._datasets: list[DatasetView] = []

    def seen_by(self, principal: Principal) -> bytes:
        if time.monotonic() - self._made_at >= _FRESH_SECONDS:
            self._refresh()
        graphs = [graph for graph in self._graphs if principal.may_watch(graph["user"])]
        datasets = [x for x in self._datasets if any(map(principal.may_watch, x.users))]
        own = {"viewer": principal.name, "graphs": graphs, "datasets": datasets}
        return _encode(own | {"cluster": self._cluster})

    def _refresh(self) -> None:
        report = self._driver.status()
        cluster, process = report.cluster, report.driver
        self._datasets = cluster.datasets
        self._graphs = [
            msgspec.structs.asdict(graph) | {"job": format_job_id(process.origin, graph.graph)}
            for graph in cluster.graphs + cluster.failed
        ]
        shared = {
            "now": cluster.now,
            "address": process.address,
            "uptime": process.uptime,
            "memory": process.memory,
            "log_error": process.log_error,
            "stranded": process.stranded,
            "graphs": Counter(graph.state for graph in cluster.graphs),
            "finished": cluster.counters["tasks finished"],
            "recomputed": cluster.counters.get("tasks recomputed", 0),
            "gone": cluster.counters.get("workers gone", 0),
            "busy_seconds": sum(graph.busy_seconds for graph in cluster.graphs),
            "recomputed_seconds": sum(graph.recomputed_seconds for graph in cluster.graphs),
            "users": self._users(cluster),
            "rate_seconds": RATE_SECONDS,
            "chart": self._history.chart(),
            "chart_seconds": CHART_SECONDS,
            # As rows, since the names of the fields would be half of the document.
            "worker_fields": WorkerView.__struct_fields__,
            "workers": [msgspec.structs.astuple(worker) for worker in cluster.workers],
            "deaths": cluster.deaths,
        }
        self._cluster, self._made_at = msgspec.Raw(_encode(shared)), time.monotonic()

    def _users(self, cluster: ClusterView) -> list[dict[str, Any]]:
        return [
            msgspec.structs.asdict(user)
            | {"recent_seconds": self._history.recent_seconds(user.user)}
            for user in cluster.users
            if user.graphs or user.busy_seconds
        ]
