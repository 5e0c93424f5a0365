"""One graph as the scheduler could know it, which the judges go by. ``witness`` keeps it."""

from collections import Counter

from tidegraph.protocol import control
from tidegraph.protocol.names import INLINE_BYTES, NONE_SIZE, client_of
from tidegraph.sim.model.plans import Job, Plan
from tidegraph.sim.model.timeline import NEVER


class History:
    """What the scheduler has said and heard about one graph's tasks."""

    def __init__(self, job: Job) -> None:
        plan = job.plan
        self.job = job
        self.times_full: Counter[int] = Counter()  # by worker, since this graph came
        self.assignments: dict[int, list[int]] = {}  # of each task, oldest first
        self.fingerprints: dict[int, int] = {}  # of the tasks that have ever finished
        self.unread = Counter(x for inputs in plan.inputs for x in inputs)  # by readers yet to end
        self.changed = False  # some value has come out differently, so anything may be undone
        self.granted: set[int] = set()
        self.raised: Counter[int] = Counter()
        self.crashed: Counter[int] = Counter()
        self.crowded: Counter[int] = Counter()
        self.outputs_left = len(plan.outputs)
        self.completed_at = NEVER  # when each output had been made at least once
        self.unreported: dict[int, int] = {}  # each kept output's latest value, until then
        self.admitted = False
        self.announced = False  # as persisted or detached, so its results are to be kept
        self.called_done = self.done_unheard = False  # the second, if it had no client to tell
        self.shelving = self.shelf = 0  # tickets: of the order that is unanswered, and of its shelf
        self.to_shelve: list[int] = []
        self.shelved: set[int] = set()
        self.unsaved = False  # no disk would take them, at the last try
        self.secure = False  # announced, with every result on disk
        self.directories: dict[tuple[int, int], control.Directory] = {}  # by worker and barrier
        self.importers: list[History] = []
        self.versions: tuple[tuple[str, str], ...] | None = None  # of the workers that it keeps to
        self.former: tuple[tuple[str, str], ...] | None = None  # those, once all have gone
        self.moved = 0  # the last assignment of all, when it went on with other libraries
        self.outdated: set[int] = set()  # values that were made with other libraries
        self.preempted: set[int] = set()
        self.lost_units = 0  # superseded after they had passed values on
        self._read = self.unread.copy()

    def needs_no_holder(self, task: int) -> bool:
        """Whether its result is None, or an output small enough for the scheduler to keep."""
        plan = self.job.plan
        size = plan.sizes[task]
        return size == NONE_SIZE or (
            size <= INLINE_BYTES and task not in self._read and not plan.persist
        )

    @property
    def needs_source(self) -> bool:
        return not (self.job.removed or self.job.leaving)

    def is_for_detached(self) -> bool:
        return bool(self.job.plan.keep_seconds) or any(x.is_for_detached() for x in self.importers)

    def is_for(self, client: int) -> bool:
        readers = (x for x in self.importers if not x.job.removed)
        return client_of(self.job.graph) == client or any(x.is_for(client) for x in readers)

    def is_shared(self, task: int) -> bool:
        return self._read[task] + (task in self.job.plan.outputs and not self.job.plan.persist) > 1

    def may_lose_values(self) -> bool:
        """Remaking one could not repeat a side effect, or change what another graph has read."""
        plan = self.job.plan
        written = plan.writes.intersection(self.fingerprints)
        fragile = plan.at_most_once or plan.persist or plan.imports or self.announced
        return not fragile and all(map(self.needs_no_holder, written))

    def may_begin_again(self) -> bool:
        """It has not been announced, and none of its finished tasks is there for its effects."""
        return not (self.announced or any(map(self.may_have_had_effect, self.fingerprints)))

    def may_have_had_effect(self, task: int) -> bool:
        plan = self.job.plan
        known = plan.sizes[task] == NONE_SIZE or task in plan.writes or task in plan.at_most_once
        return (
            task in self.fingerprints and task not in plan.imports and (known or not plan.harmless)
        )

    def is_needed(self, task: int) -> bool:
        job = self.job
        if job.closed and task not in self.wanted_once_closed(again=False):
            return False
        if self.unread[task] or task in job.plan.at_most_once:
            needed = True
        elif job.retired or job.closed:
            needed = any(other.awaits_import(job.plan, task) for other in self.importers)
        else:
            needed = task in job.plan.outputs
        return needed and not self.needs_no_holder(task)

    def wanted_once_closed(self, again: bool, known: dict[int, set[int]] | None = None) -> set[int]:
        """What its importers wait for, or with ``again`` all that they could ever come to need."""
        plan, known = self.job.plan, {} if known is None else known
        wanted: set[int] = set()
        for other in self.importers:
            wanted.update(other.keeps(plan))
            imports = other.job.plan.imports
            tasks = imports if again and not other.job.removed else other.awaited_imports(known)
            wanted.update(imports[task][1] for task in tasks if imports[task][0] is plan)
        if self.job.given_up:
            wanted.difference_update(self.job.dropped)
        for task in reversed(range(len(plan.inputs))):
            if task in wanted and (again or task not in self.fingerprints):
                wanted.update(plan.inputs[task])
        return wanted

    def has_work(self) -> bool:
        """Once it is closed, it makes only what its importers wait for."""
        if self.job.is_suspended:
            return False
        if self.outputs_left and self.job.closed:
            return not self.wanted_once_closed(again=False) <= self.fingerprints.keys()
        return bool(self.outputs_left)

    def has_yet_to_read(self, task: int) -> bool:
        """Of an import."""
        is_output = task in self.job.plan.outputs
        return task not in self.fingerprints if is_output else self.unread[task] > 0

    def keeps(self, source: Plan) -> list[int]:
        """As a dataset."""
        job = self.job
        return [] if job.removed or job.leaving else job.plan.publishes.get(source, [])

    def awaits_import(self, source: Plan, output: int) -> bool:
        imports = self.job.plan.imports
        return output in self.keeps(source) or any(
            imports[task] == (source, output) for task in self.awaited_imports({})
        )

    def awaited_imports(self, known: dict[int, set[int]]) -> set[int]:
        """``known`` has the answers so far, or a chain of closed graphs would take for ever."""
        if id(self) not in known:
            tasks = () if self.job.removed or self.job.leaving else self.job.plan.imports
            waiting = set(filter(self.has_yet_to_read, tasks))
            if waiting and self.job.closed:
                waiting &= self.wanted_once_closed(False, known)
            known[id(self)] = waiting
        return known[id(self)]
