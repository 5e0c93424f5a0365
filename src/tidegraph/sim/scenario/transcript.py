"""What a scenario's reader is shown.

``x#2`` is the second assignment of task x, and the value that it makes. Heartbeats, timers and
routine releases are left out, so that a transcript changes only when its race is decided otherwise.
"""

from collections import Counter
from collections.abc import Iterable
from typing import Any, Final

from tidegraph.protocol import control, jobs, worker_io
from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.cluster.scheduler import Scheduler
from tidegraph.sim.cluster.worker import Worker
from tidegraph.sim.model.driver import Driver
from tidegraph.sim.model.nodes import SchedulerNode
from tidegraph.sim.model.timeline import NEVER, Stream
from tidegraph.sim.scenario.graphs import Sketch

_ROUTINE: Final = (
    "Ping Pong TryLink Peers Admitted Release DropGraph Retract Retracted Spill Load Failing Behind"
)
_LONGEST_LIST: Final = 6


class Transcript:
    """An observer of the world."""

    def __init__(self, sketches: dict[str, Sketch]) -> None:
        self.lines: list[str] = []
        self.hidden = set(_ROUTINE.split())
        self.muted = False
        self.sent: Counter[str] = Counter()  # messages and instructions, by type
        self.since = 0.0  # lines are marked with the whole seconds that have passed since this
        self._sketches = sketches
        self._labels: dict[tuple[SchedulerNode, int], str] = {}
        self._attempts: Counter[str] = Counter()
        self._stale: Counter[str] = Counter()
        self._marked = 0

    def begin(self, now: float) -> None:
        self.since, self._marked = now, 0

    def happened(self, event: str) -> None:
        self.lines.append(event)

    def heard(self, driver: Driver, stimuli: list[Any]) -> None:
        for stimulus in stimuli:
            if isinstance(stimulus, worker_io.FetchFailed) and not driver.is_stale(stimulus):
                how = "timed out" if stimulus.timed_out else "failed"
                self._add(driver, "FetchFailed", f"{driver.name}: the fetch {how}")
            elif isinstance(stimulus, io.WorkerJoined) and driver.timeline.now > 0.001:
                self._add(driver, "WorkerJoined", f"scheduler: {stimulus.peer.address} joins")

    def decided(self, driver: Driver, instructions: list[Any]) -> None:
        # The driver counts a stale message only once it has compared the state before and after.
        for key, count in (driver.world.natural - self._stale).items():
            kind, times = key.split()[-1], f" (x{count})" * (count > 1)
            self._add(driver, kind, f"{driver.name}: unchanged by a stale {kind}{times}")
        self._stale = driver.world.natural.copy()
        for instruction in sorted(instructions, key=_recipient):
            if isinstance(driver, Scheduler):
                self._scheduler_did(driver, instruction)
            elif isinstance(driver, Worker):
                self._worker_did(driver, instruction)

    def _scheduler_did(self, s: SchedulerNode, instruction: io.SchedulerInstruction) -> None:
        match instruction:
            case io.ToWorker(worker, messages):
                self._sends(s, s, s.workers[worker].name, s.workers[worker].down, messages)
            case io.ToClient(client, messages):
                self._sends(s, s, "client", s.clients[client].down, messages)
            case io.Dismiss(worker, reason):
                self._add(s, "Dismiss", f"scheduler: {s.workers[worker].name} is gone: {reason}")

    def _worker_did(self, w: Worker, instruction: worker_io.WorkerInstruction) -> None:
        s = w.scheduler
        match instruction:
            case worker_io.Report(messages):
                self._sends(s, w, "scheduler", w.up, messages)
                return
            case worker_io.Execute(graph=graph, tasks=tasks, assignments=names):
                # A batch gets no further than its first task that waits for the script.
                scripted = [s.jobs[graph].plan.seconds[task] == NEVER for task in tasks]
                deed = f"starts {self._names(s, names[: [*scripted, True].index(True) + 1])}"
            case worker_io.Fetch(_, peer, _, relay, slice=control.Slice(splits, _, first, stop)):
                parts = f"part {first}" if stop == first + 1 else f"parts {first}-{stop - 1}"
                deed = f"fetches {parts} of {self._names(s, memoryview(splits).cast('q'))}"
                deed += f" from {peer.address or 'itself'}" + " through the relay" * relay
            case worker_io.Fetch(_, peer, names, relay):
                deed = f"fetches {self._names(s, names)} from {_workers(s, [peer.worker])}"
                deed += " through the relay" * relay
            case worker_io.Spill(_, names):
                deed = f"spills {self._names(s, names)}"
            case worker_io.Load(_, names):
                deed = f"loads {self._names(s, names)}"
            case worker_io.AddSlot():
                deed = "opens an extra slot"
            case worker_io.KillExecutor():
                deed = "kills its executor"
            case _:
                return
        kind = type(instruction).__name__
        self.sent[kind] += 1
        self._add(w, kind, f"{w.name}: {deed}")

    def _sends(
        self,
        s: SchedulerNode,
        sender: Driver,
        receiver: str,
        stream: Stream,
        messages: Iterable[Any],
    ) -> None:
        held = "held " * bool(stream.holds)
        for message in messages:
            kind = type(message).__name__
            self.sent[kind] += 1
            line = f"{held}{sender.name} -> {receiver}: {kind} {self._details(s, message)}"
            self._add(sender, kind, line.rstrip())

    def _details(self, s: SchedulerNode, message: object) -> str:
        match message:
            case control.Assign(graph, first, tasks):
                for name, task in enumerate(tasks, first):
                    key = self._key(s, graph, task)
                    self._attempts[key] += 1
                    self._labels[s, name] = f"{key}#{self._attempts[key]}"
                return self._names(s, range(first, first + len(tasks)))
            case control.Failed(assignments=names, failure=failure):
                return f"{self._names(s, names)} ({failure.name.lower()})"
            case control.Replicate(assignments=names, holders=holders):
                return f"{self._names(s, names)} held by {_workers(s, holders)}"
            case control.Cancel(assignments=names, manner=manner) if manner:
                return f"{self._names(s, names)} (to {manner.name.lower()})".lstrip()
            case control.TaskReport() | control.Release() | control.Cancel() | control.Save():
                return self._names(s, message.assignments)
            case control.Grant(name) | control.Preempt(name):
                return self._names(s, [name])
            case control.PeersGone(workers):
                return _workers(s, workers)
            case control.Unreachable(peers, returned):
                names = [name for report in returned for name in report.assignments]
                return f"{_workers(s, peers)}, returning {self._names(s, names)}"
            case control.StatusChanged(status):
                return status.name.lower()
            case jobs.Outputs(assignments=column):
                return self._names(s, memoryview(column).cast("q"))
            case jobs.GraphFailed(graph, ending, task):
                return ending.name.lower() + (f" {self._key(s, graph, task)}" if task >= 0 else "")
        return ""

    def _key(self, s: SchedulerNode, graph: int, task: int) -> str:
        return self._sketches[s.jobs[graph].plan.name].keys[task]

    def _names(self, s: SchedulerNode, assignments: Iterable[int]) -> str:
        labels = [self._labels.get((s, name), "a bundle") for name in sorted(assignments)]
        if len(labels) > _LONGEST_LIST:
            return f"{labels[0]} and {len(labels) - 1} more"
        return " ".join(labels)

    def _add(self, driver: Driver, kind: str, line: str) -> None:
        if self.muted or kind in self.hidden:
            return
        seconds = int(driver.timeline.now - self.since)
        if seconds > self._marked:
            self._marked = seconds
            self.lines.append(f"(after {seconds} s)")
        self.lines.append(line)


def _workers(s: SchedulerNode, workers: list[int]) -> str:
    return " ".join(dict.fromkeys(s.workers[x].name if x > 0 else "storage" for x in workers))


def _recipient(instruction: object) -> float:
    """The order in which one step writes to different streams means nothing."""
    if isinstance(instruction, io.ToClient):
        return NEVER
    return instruction.worker if isinstance(instruction, io.ToWorker) else 0
