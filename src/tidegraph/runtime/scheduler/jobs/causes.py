"""Divide a job's time among causes, and say which one limited it.

While a graph runs, each slot of the cluster is at any moment doing one of a few things as far as
that graph is concerned. A cause's part of the job's time is its part of all that slot time. So
"transfer, 40%" means that the job would have been 40% shorter if inputs had arrived at once, and
nothing else had then held it up.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Final

from rich.filesize import decimal

from tidegraph.core.scheduler.views import GraphWatch
from tidegraph.protocol.views import GraphView
from tidegraph.runtime.scheduler.jobs.operations import Operation
from tidegraph.runtime.scheduler.jobs.survey import Survey

COMPUTE: Final = "compute"
TRANSFER: Final = "transfer"
SPILLING: Final = "spilling"
SHARE: Final = "its share"
PATH: Final = "the critical path"
RECOMPUTATION: Final = "recomputation"
OVERHEAD: Final = "overhead"
SUBMITTING: Final = "submitting"
COLLECTING: Final = "collecting"

_TELLING_SECONDS: Final = 1.0
_DECISIVE: Final = 1 / 3  # of the time: so much waste is named first, even if compute is more
_NOTABLE: Final = 0.15
_TINY_SECONDS: Final = 0.002


class Causes:
    def __init__(self, compile_seconds: float) -> None:
        self._whole = defaultdict(float, {SUBMITTING: compile_seconds})  # no task could run
        self._idle: defaultdict[str, float] = defaultdict(float)  # slot seconds, while it ran
        self._seconds = 0.0  # for which it ran
        self._capacity = 0.0  # the cluster's slot seconds in that time
        self._cap = 0
        self._contested = 0.0  # slot time that seemed its own, while other jobs had runs assigned
        self._unequipped = 0.0  # the part of ``SHARE`` that was for want of resources

    def observe(self, seconds: float, graph: GraphView, watch: GraphWatch, survey: Survey) -> float:
        """Account for this much time by how things are now. Gives the slot time of ``PATH``."""
        slots = survey.slots
        if graph.state == "queued" or not slots:
            self._whole[SHARE] += seconds
        elif graph.state == "arriving":
            self._whole[SUBMITTING] += seconds
        elif graph.announced:
            self._whole[COLLECTING] += seconds
        else:
            self._seconds += seconds
            self._capacity += seconds * slots
            if graph.state == "rolling back":
                self._idle[RECOMPUTATION] += seconds * slots
            elif graph.state == "running":
                return self._observe_slots(seconds, graph, watch, survey)
        return 0.0

    def _observe_slots(
        self, seconds: float, graph: GraphView, watch: GraphWatch, survey: Survey
    ) -> float:
        wanted = min(survey.slots, watch.runnable(graph.ready))
        own = len(survey.running.get(graph.graph, ()))
        unmet = max(0, wanted - own)
        if cap := watch.slot_cap():
            self._cap = cap
        denied = min(unmet, survey.busy - own + (max(0, survey.slots - cap) if cap else 0))
        paused = min(unmet - denied, survey.paused)
        if graph.busy_seconds >= 5 * _TINY_SECONDS * graph.done:
            # The last pongs may be older than the other jobs' runs, and show idle slots.
            others = max(0, survey.assigned - watch.runnable(0))
            self._contested += seconds * min(own + unmet - denied - paused, others)
        self._idle[SHARE] += seconds * denied
        self._idle[SPILLING] += seconds * paused
        rest = seconds * (unmet - denied - paused)
        if watch.is_uploading():
            self._idle[SUBMITTING] += rest
        elif watch.needs_resources():
            self._idle[SHARE] += rest
            self._unequipped += rest
        self._idle[PATH] += (narrow := seconds * (survey.slots - wanted))
        return narrow

    def divide(
        self, busy: float, recomputed: float, operations: list[Operation], scale: float
    ) -> dict[str, float]:
        """Seconds by cause, the largest first. ``busy`` and ``recomputed`` are slot time."""
        slots = self._idle.copy()
        slots[COMPUTE] += busy - recomputed
        slots[RECOMPUTATION] += recomputed
        slots[TRANSFER] += scale * sum([operation.fetch_waits for operation in operations])
        slots[SPILLING] += scale * sum([operation.disk_waits for operation in operations])
        # Pings are few, and may all have come in its turns. It had only as much as it used.
        unexplained = self._capacity - sum(slots.values())
        slots[SHARE] += max(0.0, min(unexplained, self._contested - busy))
        slots[OVERHEAD] = max(0.0, self._capacity - sum(slots.values()))
        causes, total = self._whole.copy(), sum(slots.values()) or 1.0
        for cause, amount in slots.items():
            causes[cause] += self._seconds * amount / total
        return {c: causes[c] for c in sorted(causes, key=lambda c: -causes[c]) if causes[c] > 0}

    def verdict(
        self, causes: dict[str, float], graph: GraphView, operations: list[Operation], losses: int
    ) -> tuple[str, str]:
        """The cause that limited the job, and a sentence on it and on any other large one."""
        if (total := sum(causes.values())) < _TELLING_SECONDS:
            return "", "It has had too little time for anything to limit it."
        ranked = [cause for cause, seconds in causes.items() if seconds >= _NOTABLE * total]
        if len(ranked) > 1 and ranked[0] == COMPUTE and causes[ranked[1]] >= _DECISIVE * total:
            ranked[:2] = ranked[1], COMPUTE
        ranked = ranked or list(causes)[:1]
        sentences = [
            f"{'Also' if n else 'Limited'} by {cause} ({causes[cause] / total:.0%} of its time): "
            f"{self._explain(cause, graph, operations, losses)}."
            for n, cause in enumerate(ranked)
        ]
        return ranked[0], " ".join(sentences)

    def _explain(
        self, cause: str, graph: GraphView, operations: list[Operation], losses: int
    ) -> str:
        def most(amount: Callable[[Operation], float]) -> tuple[Operation, float]:
            return max(operations, key=amount), sum(map(amount, operations))

        slots = round(self._capacity / self._seconds) if self._seconds else 0
        if cause == COMPUTE:
            top, total = most(lambda o: o.seconds + o.running_seconds)
            share = (top.seconds + top.running_seconds) / (total or 1.0)
            return f"{share:.0%} of that went to {_with_tasks(top)}"
        if cause == TRANSFER:
            top, moved = (
                most(lambda o: o.fetch_waits)[0],
                decimal(round(most(lambda o: o.moved)[1])),
            )
            return f"slots waited for {moved} from other workers, mostly for '{top.name}'"
        if cause == SPILLING:
            top, spilled = most(lambda o: o.spilled)
            if not spilled:
                return "workers were short of memory, though none of this job's data went to disk"
            written = f"{decimal(round(spilled))} went to disk, mostly results of '{top.name}'"
            reader, waited = most(lambda o: o.disk_waits)
            waiting = f"; '{reader.name}' waited longest for it" if waited else ""
            return f"workers ran short of memory, and {written}{waiting}"
        if cause == SHARE:
            if self._whole[SHARE] > self._idle[SHARE] / max(slots, 1):
                return "it waited for a worker to join, or for the cluster to have room for it"
            if 2 * self._unequipped > self._idle[SHARE]:
                return "its tasks asked for resources, and too few workers had them free"
            if self._cap:
                return f"its user may fill only {self._cap} of the cluster's {slots} slots"
            return "it had tasks ready, but other jobs had the slots"
        if cause == PATH:
            top, seen = most(lambda o: o.narrow)
            during = f", mostly during {_with_tasks(top)}" if seen else ""
            return f"too few tasks could run at once to fill {slots} slots{during}"
        if cause == RECOMPUTATION:
            why = f"{losses} of its workers went" if losses else "values were lost or changed"
            return f"{graph.recomputed:,} tasks were run again, because {why}"
        if cause == OVERHEAD:
            each = graph.busy_seconds / max(graph.done, 1)
            if each < _TINY_SECONDS:
                return f"its tasks average only {_duration(each)}, and handing out each takes time"
            return "slots were starting processes, handing over values, or waiting for orders"
        if cause == SUBMITTING:
            return f"the client was compiling and sending its {graph.tasks:,} tasks"
        return "the client was fetching the results"


def _with_tasks(operation: Operation) -> str:
    tasks = f"{operation.tasks:,} tasks" if operation.tasks > 1 else "1 task"
    each = _duration(operation.each) if operation.each else f"over {_duration(operation.age)}"
    return f"'{operation.name}' ({tasks} of {each})"


def _duration(seconds: float) -> str:
    if seconds >= 100:
        return f"{seconds:,.0f} s"
    return f"{seconds:.3g} s" if seconds >= 1 else f"{1000 * seconds:.3g} ms"
