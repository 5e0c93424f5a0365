"""A status report in Prometheus's format.

Nothing is labelled by worker or by graph: preemptible workers come and go all night, and each
would leave its own series behind.
"""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Final

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from tidegraph.protocol.demand import Wanted
from tidegraph.protocol.resources import SLOTS, cores_in, fit_to_show, format_resources
from tidegraph.protocol.wire import StatusReport

CONTENT_TYPE: Final = "text/plain; version=0.0.4; charset=utf-8"

_WORKER_STATES: Final = (
    "active",
    "late",
    "isolated",
    "slow",
    "unsteady",
    "blind",
    "paused",
    "full",
    "draining",
    "silent",
)
_GRAPH_STATES: Final = (
    "queued",
    "arriving",
    "running",
    "rolling back",
    "failing",
    "stopping",
    "done",
)


def render(report: StatusReport, wanted: Wanted, dashboard_seconds: float) -> bytes:
    return generate_latest(_Collector(report, wanted, dashboard_seconds))


@dataclass
class _Collector:
    report: StatusReport
    wanted: Wanted
    dashboard_seconds: float

    def collect(self) -> Iterator[Metric]:
        yield from self._workers()
        yield from self._work()
        yield from self._demand()
        yield from self._scheduler()

    def _workers(self) -> Iterator[Metric]:
        workers = self.report.cluster.workers
        states = dict.fromkeys(_WORKER_STATES, 0) | Counter(w.state for w in workers)
        yield _gauge("workers", "Workers that have joined and not gone.", states, "state")
        yield _gauge("slots", "Tasks that can run at once.", sum(w.slots for w in workers))
        yield _gauge("worker_memory_bytes", "Used by all workers.", sum(w.memory for w in workers))
        limit = sum(w.memory_limit for w in workers)
        yield _gauge("worker_memory_limit_bytes", "Allowed to all workers.", limit)
        yield _gauge("spilled_bytes", "Values on workers' disks.", sum(w.spilled for w in workers))

    def _work(self) -> Iterator[Metric]:
        cluster = self.report.cluster
        graphs, events = cluster.graphs, dict(cluster.counters)
        states = dict.fromkeys(_GRAPH_STATES, 0) | Counter(g.state for g in graphs)
        yield _gauge("graphs", "Graphs that the scheduler holds.", states, "state")
        tasks = {
            "unfinished": sum(g.tasks - g.done for g in graphs if g.state != "done"),
            "ready": sum(g.ready for g in graphs),
            "assigned": sum(g.assigned for g in graphs),
        }
        for state, count in tasks.items():
            yield _gauge(f"tasks_{state}", f"Tasks that are {state}.", count)
        yield _gauge("held_bytes", "Values that graphs hold.", sum(g.held_bytes for g in graphs))
        for event in ("tasks finished", "tasks recomputed", "workers joined", "workers gone"):
            yield _counter(event.replace(" ", "_"), f"{event.capitalize()}.", events.pop(event, 0))
        yield _counter("events", "Other events that the scheduler's core counts.", events, "event")
        users = cluster.users
        yield _gauge(
            "user_graphs", "Each user's graphs.", {u.user: u.graphs for u in users}, "user"
        )
        used = {user.user: user.busy_seconds for user in users}
        yield _counter("user_slot_seconds", "Time that each user's tasks have run.", used, "user")

    def _demand(self) -> Iterator[Metric]:
        tasks, memory, machines = self.wanted
        slots = {"none": 0.0}
        for need, count in tasks.items():
            (shown,) = fit_to_show([{name: amount for name, amount in need if name != SLOTS}])
            label = format_resources(shown) or "none"
            slots[label] = slots.get(label, 0.0) + count * cores_in(dict(need))
        text = "That would finish the known work in a minute, within users' caps."
        yield _gauge("wanted_slots", text, slots, "resources")
        yield _gauge("wanted_memory_bytes", "Workers' memory to hold the stored values.", memory)
        yield _gauge("wanted_machines", "2 while workers hold what cannot be remade.", machines)

    def _scheduler(self) -> Iterator[Metric]:
        driver = self.report.driver
        yield _gauge("scheduler_uptime_seconds", "Since the scheduler started.", driver.uptime)
        yield _gauge("scheduler_memory_bytes", "The scheduler's resident memory.", driver.memory)
        yield _gauge("scheduler_spooled_bytes", "Recipes, blobs and uploads.", driver.spooled)
        stranded = driver.stranded
        yield _gauge("scheduler_stranded_bytes", "In memory for want of spool disk.", stranded)
        stall = driver.recent_stall
        yield _gauge("scheduler_stall_seconds", "The longest in the last ten seconds.", stall)
        failing = int(bool(driver.log_error))
        yield _gauge("event_log_failing", "1 while the scheduler cannot write its log.", failing)
        yield _counter("messages_received", "By the scheduler.", driver.received, "type")
        yield _counter("messages_sent", "By the scheduler.", driver.sent, "type")
        spent = self.dashboard_seconds
        yield _counter("dashboard_cpu_seconds", "The scheduler's time spent on HTTP.", spent)


_Values = float | Mapping[str, float]


def _gauge(name: str, text: str, values: _Values, label: str = "") -> Metric:
    return _family(GaugeMetricFamily, name, text, values, label)


def _counter(name: str, text: str, values: _Values, label: str = "") -> Metric:
    return _family(CounterMetricFamily, name, text, values, label)


def _family(
    kind: type[GaugeMetricFamily | CounterMetricFamily],
    name: str,
    text: str,
    values: _Values,
    label: str,
) -> Metric:
    if not isinstance(values, Mapping):
        return kind(f"tidegraph_{name}", text, values)
    family = kind(f"tidegraph_{name}", text, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
