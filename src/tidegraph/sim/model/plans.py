"""Modelled graphs, the values that their tasks make, and the record of one submission."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Final
from zlib import crc32

import numpy as np

from tidegraph.graph.edges import Edges
from tidegraph.graph.order import plan
from tidegraph.protocol.jobs import GraphFailed
from tidegraph.protocol.names import AT_MOST_ONCE, OUTPUT, SMALL_GRAPH, WRITES
from tidegraph.sim.model.timeline import NEVER


@dataclass(eq=False)
class Plan:
    """A graph, and how each of its tasks behaves. Tasks without readers become outputs."""

    name: str
    inputs: list[list[int]]
    seconds: list[float]  # infinite for a run that ends only when a script says so
    sizes: list[int]  # ``NONE_SIZE`` for a task that returns None
    groups: list[int]
    outputs: set[int] = field(default_factory=set)
    at_most_once: set[int] = field(default_factory=set)
    random: set[int] = field(default_factory=set)  # another value each time
    unstable: set[int] = field(default_factory=set)  # the same value, with another fingerprint
    writes: set[int] = field(default_factory=set)  # also writes its inputs to the outside world
    raises: dict[int, int] = field(default_factory=dict)  # this many times, and then succeeds
    crashes: dict[int, int] = field(default_factory=dict)  # likewise
    overruns: dict[int, int] = field(default_factory=dict)  # its timeout, likewise
    timeouts: dict[int, float] = field(default_factory=dict)
    appetite: dict[int, int] = field(default_factory=dict)  # bytes used while it runs
    acts: dict[int, float] = field(default_factory=dict)  # after what share of its time, if below 1
    leaks: dict[int, int] = field(default_factory=dict)  # bytes left behind in its executor
    imports: "dict[int, tuple[Plan, int]]" = field(default_factory=dict)
    publishes: "dict[Plan, list[int]]" = field(default_factory=dict)  # outputs, by source
    lender: "Plan | None" = None  # the dataset, of another user, that its imports are from
    exchanges: dict[int, dict[int, int]] = field(default_factory=dict)  # each merge's part
    skew: int = 1  # how many times larger than the others the pieces of every third part are
    retries: int = 0
    task_retries: dict[int, int] = field(default_factory=dict)
    priority: int = 0
    persist: bool = False
    keep_seconds: float = 0.0
    retry_seconds: float = 0.0
    keep_going: bool = False
    retry_pauses: tuple[float, ...] = ()  # its user retries each failure after the next of these
    speculate: bool = True
    harmless: bool = True  # no task has side effects, other than those listed above
    versions: dict[str, str] = field(default_factory=dict)  # its client's
    malformed: bool = False  # its client must be expelled
    trespassing: bool = False  # it imports from another user's graph, or one not persisted

    def __post_init__(self) -> None:
        read = {x for inputs in self.inputs for x in inputs}
        self.outputs |= set(range(len(self.inputs))) - read
        self.edges = sum(map(len, self.inputs))
        self.is_small = len(self.inputs) + self.edges <= SMALL_GRAPH
        self.salt = crc32(self.name.encode())

    def __repr__(self) -> str:
        return self.name

    def is_load(self, task: int) -> bool:
        """Whether it is known to do nothing but read a file."""
        has_effects = not self.harmless or task in self.writes or task in self.at_most_once
        return not (has_effects or self.inputs[task] or task in self.imports)

    def flags(self) -> bytes:
        return bytes(
            OUTPUT * (task in self.outputs)
            + AT_MOST_ONCE * (task in self.at_most_once)
            + WRITES * (task in self.writes)
            for task in range(len(self.inputs))
        )

    @cached_property
    def layout(self) -> plan.Plan:
        counts = np.array([0 if self.malformed else len(inputs) for inputs in self.inputs])
        inputs = [] if self.malformed else [x for inputs in self.inputs for x in inputs]
        return plan.make_plan(Edges.from_counts(counts, np.array(inputs, int)))

    def piece_size(self, barrier: int, split: int, part: int) -> int:
        """At least a byte, even of a split that is None."""
        weights = [1 if part % 3 else self.skew for part in self.exchanges[barrier].values()]
        return 1 + self.sizes[split] * (1 if part % 3 else self.skew) // sum(weights)

    def input_bytes(self, task: int) -> int:
        return sum(
            sum([self.piece_size(x, y, self.exchanges[x][task]) for y in self.inputs[x]])
            if x in self.exchanges
            else self.sizes[x]
            for x in self.inputs[task]
        )

    def sources(self) -> "list[Plan]":
        return list(dict.fromkeys([*(x for x, _ in self.imports.values()), *self.publishes]))

    def is_random(self) -> bool:
        return bool(self.random) or any(source.is_random() for source in self.sources())

    def content(self, task: int, choice: int, inputs: Iterable[int]) -> int:
        """What a task computes from its inputs that are not None. Integers hash alike anywhere."""
        return hash((self.salt, task, choice, *inputs))


READER: Final = "reader"
"""The user to whom every dataset is lent."""


class Datum:
    """The result of one run, with where it came from."""

    __slots__ = ("choice", "content", "inputs", "plan", "size", "task")

    def __init__(
        self, plan: Plan, task: int, choice: int, inputs: "list[Datum]", content: int, size: int
    ) -> None:
        self.plan = plan
        self.task = task
        self.choice = choice  # what a random task drew
        self.inputs = inputs  # those that are not None
        self.content = content
        self.size = size


class Bundle(Datum):
    """Some parts of the splits that are its ``inputs``."""

    __slots__ = ("parts", "places")
    parts: range
    places: list[int]


class Job:
    """What has become of one plan."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.graph = 0  # until it is submitted
        self.outcome = ""  # as its client sees it; empty while the client is waiting
        self.tentative = False  # the scheduler has yet to hear its ``Start``
        self.shelf: dict[int, Datum] = {}  # its results on disk, by assignment
        self.shelf_spoilt = False

        # At the scheduler.
        self.spooled = 0
        self.arrived_at = NEVER  # when its last recipe was spooled
        self.uploads: dict[int, Datum] = {}
        self.granted: set[int] = set()
        self.superseded: set[int] = set()  # runs taken from a silent worker, as the witness allowed
        self.passed_on: set[int] = set()  # values that were never stored
        self.lent: set[int] = set()  # values given to another graph's task, or kept once done
        self.failure: GraphFailed | None = None
        self.dropped: dict[int, GraphFailed] = {}  # persisted, and lost
        self.reinstated: set[int] = set()  # those that then turned up
        self.unseen_by_many: dict[int, bool] = {}  # as each task failed, before its graph did
        self.is_failing = False  # and is to be suspended once its runs have ended
        self.lacks_room = False  # the scheduler is suspending it for that
        self.suspensions: list[GraphFailed] = []
        self.is_suspended = False
        self.given_up: GraphFailed | None = None  # with which it was salvaged
        self.has_failed = False  # for good, though it may stay until its runs have finished
        self.justified: GraphFailed | None = None  # the failure that was found to have a cause
        self.leaving = False  # this step has removed it, which is judged after the step's orders
        self.removed = False
        self.removed_at = NEVER
        self.closed = False  # its client closed it, or left without it being detached
        self.retired = False  # its client will import no more from it
        self.orphan = False  # a graph that it imports had been closed before it arrived
        self.sought_early = False  # another client tried to attach before it had all arrived
        self.cancelled = self.forced = False
        self.spool_failed = False

        # In executors.
        self.starts = [0] * len(plan.inputs)
        self.raised: Counter[int] = Counter()
        self.unseen: Counter[int] = Counter()  # it raised for want of a mount
        self.crashed: Counter[int] = Counter()
        self.overran: Counter[int] = Counter()
        self.outgrew: Counter[int] = Counter()  # the largest worker that it rightly found too small
        self.interrupted: Counter[int] = Counter()  # its executor died, for whatever reason
        self.results: dict[int, Datum] = {}  # of outputs, by assignment
        self.fingerprints: dict[int, tuple[int, int]] = {}  # by assignment, each with its task
        self.written: dict[int, Datum] = {}  # the last write of each task

        self.answer: list[Datum | None] | None = None
