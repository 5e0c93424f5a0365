"""A record, arranged for asking what was wrong with which machine, and when."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

ENDINGS = "kill", "interrupt", "drain", "stop"
SILENCES = "pause", "cut", "orphan"
_STEP = 0.05


@dataclass
class Fault:
    verb: str
    machine: str
    life: int
    start: float
    over: float = math.inf
    down: float | None = None  # when a scheduler's process had ended
    listening: float | None = None  # when its successor was ready

    def touches(self, start: float, end: float) -> bool:
        return self.start <= end and (self.listening or self.over) >= start


@dataclass
class Operation:
    name: str
    kind: str
    process: str
    start: float
    events: dict[str, list[dict]] = field(default_factory=lambda: defaultdict(list))

    def __getitem__(self, event: str) -> list[dict]:
        return self.events[event]

    def when(self, event: str) -> float:
        """The first time that it happened, or infinity."""
        return self[event][0]["t"] if self[event] else math.inf

    @property
    def machine(self) -> str:
        return self.process.split(".")[0]

    def has_tasks(self, kind: str) -> bool:
        return any(kind in graph["kinds"] for graph in self["graph"])

    def unfinished_runs(self, kind: str, by: float) -> list[dict]:
        finished = {x["token"] for x in self["finish"] if x["t"] <= by}
        begun = [x for x in self["start"] if x["kind"] == kind and x["t"] <= by]
        return [x for x in begun if x["token"] not in finished]


class Timeline:
    def __init__(self, record: list[dict]):
        self.events: dict[str, list[dict]] = defaultdict(list)
        self.ops: dict[str, Operation] = {}
        faults: dict[int, Fault] = {}
        for x in sorted(record, key=lambda x: x["t"]):
            self.events[event := x["event"]].append(x)
            if event == "invoke":
                self.ops[x["op"]] = Operation(x["op"], x["kind"], x["process"], x["t"])
            elif event == "fault":
                faults[x["fault"]] = Fault(x["verb"], x["machine"], x["life"], x["t"])
            elif "fault" in x:
                setattr(faults[x["fault"]], event, x["t"])
            elif "op" in x:
                self.ops[x["op"]][event].append(x)
        (begin,), (end,) = self.events["begin"], self.events["end"]
        self.start, self.end, self.lease = begin["t"], end["t"], begin["lease"]
        self.faults = list(faults.values())
        self.joined = {x["worker"]: x for x in self.events["joined"]}
        self.workers = sorted({x["machine"] for x in self.joined.values()})
        self.gone = {x["worker"]: x["t"] for x in self.events["gone"]}

    def source(self, op: Operation) -> Operation:
        """The one that made the job or dataset that it reads, or else itself."""
        return self.ops[op["reads"][0]["of"]] if op["reads"] else op

    def on(self, machines, start: float, end: float, verbs=None) -> list[Fault]:
        found = [x for x in self.faults if x.machine in machines and x.touches(start, end)]
        return [x for x in found if verbs is None or x.verb in verbs]

    def tell(self, *faults: Fault) -> str:
        return ", ".join(f"{x.verb} {x.machine} at {x.start - self.start:.1f} s" for x in faults)

    def longest_calm(self, start: float, end: float) -> float:
        """Within this time, the longest stretch in which no fault was acting."""
        longest = 0.0
        for fault in [x for x in self.faults if x.start < end]:
            longest, start = max(longest, fault.start - start), max(start, fault.over)
        return max(longest, end - start)

    def cause_of_death(self, worker: int) -> Fault | None:
        """What ended its process, or else began about a lease of silence."""
        machine, gone = self.joined[worker]["machine"], self.gone.get(worker, self.end)
        if ended := self.on([machine], self.joined[worker]["t"], gone + 1, ENDINGS):
            return self._silence_before(ended[0])
        moments = _moments(gone - 1.2 * self.lease, gone)
        silent = [
            self.on([machine], t, t, SILENCES) + self.on(["s"], t, t, ["cut"]) for t in moments
        ]
        # Its last word may have come a ping before the fault, and its next a ping after it.
        if len(silent := list(filter(None, silent))) * _STEP >= self.lease * 13 / 15:
            return silent[0][0]
        # One that lived only while the scheduler could not be asked is first seen after its end.
        seen = self.joined[worker]["t"]
        blind = min((x.start for x in self.on(["s"], seen - 5, seen)), default=seen) - 1
        return next(iter(self.on([machine], blind, seen, ENDINGS)), None)

    def _silence_before(self, fault: Fault) -> Fault:
        earlier = self.on([fault.machine], fault.start - 1, fault.start, SILENCES)
        return earlier[0] if earlier else fault

    def can_copy(self, machine: str, t: float) -> bool:
        """Whether the scheduler, this machine and some other worker could all hear each other."""
        if any(x.verb != "drain" for x in self.on(["s", machine], t, t)):
            return False
        return any(
            x["machine"] != machine
            and x["t"] <= t < self.gone.get(worker, math.inf)
            and not self.on([x["machine"]], t, t)
            and not self.on([x["machine"]], x["t"], t, ENDINGS)
            for worker, x in self.joined.items()
        )

    def chance_to_copy(self, machine: str, start: float, end: float) -> float:
        """The longest stretch for which that was so."""
        longest = current = 0.0
        for t in _moments(start, end):
            current = current + _STEP if self.can_copy(machine, t) else 0.0
            longest = max(longest, current)
        return longest


def _moments(start: float, end: float) -> list[float]:
    return [start + _STEP * i for i in range(math.ceil((end - start) / _STEP))]
