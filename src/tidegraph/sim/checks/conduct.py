"""Judges each of a worker's instructions by its store, its executors and the orders it has had.

This is the worker's side of ``witness``: what it tells the scheduler must be true, and must stay
true until it takes it back. Nothing here reads the core's state.
"""

from collections import Counter
from collections.abc import Callable
from itertools import islice
from typing import Final

from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import ALONE, AT_MOST_ONCE, SENIOR, SIDE_EFFECTS
from tidegraph.sim.model.nodes import WorkerNode
from tidegraph.sim.model.timeline import NEVER, Violation, check

Executor = tuple[int, int]  # a slot and a generation

_SIDE_SLOTS: Final = 2


class Conduct:
    def __init__(self, worker: WorkerNode) -> None:
        self.inputs: dict[int, list[int]] = {}  # of each run
        self.exit_at = NEVER  # the end of a drain's grace, by the worker's clock
        self.spills: set[int] = set()  # under way
        self.last_spill = 0
        self._worker = worker
        self._lease = -NEVER
        self._cancelled: dict[int, list[int]] = {}  # runs, by ticket
        self.finishing: dict[int, int] = {}  # cancelled runs that are left to finish, with graphs
        self._stopping: set[int] = set()  # and those that are, only if they have had leave
        self._forced: set[int] = set()  # runs that are to be killed in any case
        self._refused: set[int] = set()  # slots whose stopped run has asked for leave
        self._has_leave: set[int] = set()  # slots, for their latest batches
        self._graphs: dict[int, int] = {}  # by run, and by ticket's negation
        self._tasks: dict[int, int] = {}  # by run
        self._draining = False  # and it has said so
        self._fetches: dict[int, io.Fetch] = {}
        self._failed_peers: set[int] = set()
        self._silent_peers: set[int] = set()  # as the scheduler has said
        self._batches: dict[int, list[int]] = {}  # the latest of each slot
        self._skipped: dict[int, set[int]] = {}  # of those, what its executor will not start
        self._swollen: set[int] = set()  # slots whose executor has been seen to use memory
        self._overran: set[int] = set()  # runs
        self._preempted: set[int] = set()
        self._fragile: set[int] = set()  # runs with side effects
        self._users: dict[int, str] = {}  # by run
        self._asking: set[int] = set()  # runs that hold a slot while they wait for a grant
        self._allotted: dict[str, int] = {}  # slots, by user
        self._extra: dict[int, int] = {}  # slots, by graph
        self._prompt: set[int] = set()  # graphs whose latest assignment was
        self._side: dict[int, io.Execute] = {}  # by slot: the latest batch that it was not lent for
        self._longest_hold = 0.0
        self.report_by = NEVER  # for the reports that are being held back, by the worker's clock
        self._killed: list[int] = []  # slots, in this step
        self._stopped: set[Executor] = set()  # all that it has ever asked to have killed
        self._measured: set[Executor] = set()  # all that have been seen to use memory
        self._sizes: dict[Executor, int] = {}  # as last sampled
        self._crowded: set[Executor] = set()  # stopped when another's memory made the difference
        self._seniors: set[int] = set()  # runs for which others make way
        self._made_way: set[Executor] = set()  # stopped while one of those ran beside it
        self._once: set[int] = set()  # runs that cannot be repeated
        self._spared: set[Executor] = set()  # stopped with none of those beside it
        self._executed: set[int] = set()  # runs
        self._raised: set[int] = set()  # runs
        self._interrupted: dict[int, io.ExecutorDied] = {}  # by run
        self._solitary: set[int] = set()  # runs that need a batch of their own
        self._ungranted: set[int] = set()
        self._spare: set[int] = set()  # copies that it may drop for want of memory
        self._promised: set[int] = set()  # values that it has confirmed, and not taken back
        self._confirming: set[int] = set()  # likewise, in this step
        self._damaged: set[int] = set()  # spill files that it knows are useless
        self._suspect: set[int] = set()  # likewise, from this step
        self._upgraded: set[int] = set()  # spare until some time in this step

    def note_order(self, order: control.SchedulerMessage) -> None:
        if type(order) is control.Cancel:
            self._note_cancellation(order)
        elif type(order) is control.DropGraph:
            self._force(order.graph, lambda _: True)
        if type(order) is control.Assign:
            inputs = iter(order.inputs)
            self._longest_hold = max(self._longest_hold, order.hold)
            self._allotted[order.user] = order.slots
            self._extra[order.graph] = order.extra
            (self._prompt.add if order.prompt else self._prompt.discard)(order.graph)
            for name, flags in enumerate(order.flags, order.first):
                self._users[name], self._graphs[name] = order.user, order.graph
                self._tasks[name] = order.tasks[name - order.first]
                self.inputs[name] = list(islice(inputs, order.input_counts[name - order.first]))
                if flags & (ALONE | AT_MOST_ONCE):
                    self._solitary.add(name)
                if flags & (SENIOR | AT_MOST_ONCE):
                    self._seniors.add(name)
                if flags & SIDE_EFFECTS:
                    self._fragile.add(name)
                if flags & AT_MOST_ONCE:
                    self._ungranted.add(name)
                    self._once.add(name)
        elif type(order) is control.Ping:
            self._lease = max(self._lease, order.heard + self._worker.lease)
        elif type(order) is control.PeersSilent:
            self._silent_peers.update(order.workers)
        elif type(order) is control.Drain:
            self._note_drain(order.grace)
        elif type(order) is control.Preempt:
            self._preempted.add(order.assignment)
        elif type(order) is control.Grant:
            self._ungranted.discard(order.assignment)
        elif type(order) is control.Release or type(order) is control.Cancel:
            self._promised.difference_update(order.assignments)
        elif type(order) is control.Replicate:
            if order.surplus:
                self._spare.update(order.assignments)
            else:
                self._upgraded.update(self._spare.intersection(order.assignments))
                self._spare.difference_update(order.assignments)

    def _note_cancellation(self, order: control.Cancel) -> None:
        self._cancelled[order.ticket], self._graphs[-order.ticket] = order.assignments, order.graph
        known = self._worker.ledger.runs.keys() & order.assignments
        if order.manner == control.Manner.FINISH:
            self.finishing |= dict.fromkeys(known, order.graph)
        elif order.manner == control.Manner.KILL:
            self._forced |= known
        else:
            self._stopping |= known | {x for x, g in self.finishing.items() if g == order.graph}
            self.finishing = {x: g for x, g in self.finishing.items() if g != order.graph}
            if forced := set(order.forced):
                self._force(order.graph, lambda task: bool(forced & {task, control.EVERY_TASK}))

    def _force(self, graph: int, is_chosen: Callable[[int], bool]) -> None:
        batches = (name for batch in self._batches.values() for name in batch)
        own = {x for x in batches if self._graphs[x] == graph and is_chosen(self._tasks[x])}
        self._forced |= own
        self.finishing = {x: g for x, g in self.finishing.items() if x not in own}

    def _note_wish(self, wish: io.WantsLeave) -> None:
        """One that comes before any order to stop must be granted."""
        name = wish.assignment
        is_stopped = name in self._stopping or name in self._forced
        if is_stopped and wish.slot not in self._has_leave:
            self._refused.add(wish.slot)

    def spared(self) -> set[int]:
        """The cancelled runs that may go on."""
        acting = {name for slot in self._has_leave for name in self._batches[slot]}
        return self.finishing.keys() | (acting & self._stopping) - self._forced

    def _running(self) -> dict[int, int]:
        """By slot."""
        batches = ((x.slot, x.batch) for x in self._worker.executors)
        return {slot: x.order.assignments[x.next] for slot, x in batches if x and x.running}

    def tasks_finishing(self, graph: int) -> list[int]:
        """Those in a batch with one of its cancelled runs, which has been left to finish."""
        slots = [n for n, run in self._running().items() if run in self.spared()]
        slots = [n for n in slots if self._graphs[self._running()[n]] == graph]
        batches = (self._worker.executors[slot].batch for slot in slots)
        return [task for batch in batches if batch for task in batch.order.tasks]

    def awaits_a_run(self, ticket: int) -> bool:
        """Whether its graph has one that is left to finish."""
        spared = self.spared().intersection(self._running().values())
        return any(self._graphs[x] == self._graphs.get(-ticket) for x in spared)

    def _judge_stopping(self, order: io.KillExecutor) -> None:
        worker, run = self._worker, self._running().get(order.slot, 0)
        is_forced = order.slot in self._swollen or self._may_make_way(order.slot)
        is_forced |= worker.clock() >= self.exit_at
        batch = self._batches.get(order.slot, ())
        is_forced |= not (self._overran.isdisjoint(batch) and self._preempted.isdisjoint(batch))
        check(is_forced or run not in self.finishing, "a run was not left to finish:", run)
        if order.slot in self._has_leave and not is_forced:
            check(not self._forced.isdisjoint(batch), "a run is killed after it has acted:", run)

    def _judge_leave(self, leave: io.GiveLeave) -> None:
        is_doomed = (leave.slot, leave.generation) in self._stopped
        check(not is_doomed, "a run may act as it is killed:", leave)
        check(leave.slot not in self._refused, "a stopped run is given leave to act:", leave)
        self._has_leave.add(leave.slot)

    def note_event(self, event: io.WorkerStimulus) -> None:
        if type(event) is io.Fetched or type(event) is io.FetchFailed:
            fetch = self._fetches[event.fetch]
            if type(event) is not io.Fetched or (
                len(event.values) < len(fetch.values) and not event.size
            ):
                self._failed_peers.add(fetch.peer.worker)
        elif type(event) is io.Spilled:
            self.spills.discard(event.spill)
        elif type(event) is io.SpillDamaged:
            self._suspect.update(event.values)
        elif type(event) is io.MemorySampled:
            self._swollen.update(slot for slot, size in enumerate(event.executors) if size)
            sampled = dict(zip(enumerate(event.generations), event.executors, strict=True))
            self._measured.update(executor for executor, size in sampled.items() if size)
            self._sizes.update(sampled)
        elif type(event) is io.Executed:
            self._executed.update([*event.assignments, event.raised])
            self._skipped.get(event.slot, set()).update(event.skipped)
            if event.raised:
                self._raised.add(event.raised)
        elif type(event) is io.WantsLeave:
            self._note_wish(event)
        elif type(event) is io.Overran:
            self._overran.add(event.assignment)
        elif type(event) is io.ExecutorDied:
            self._swollen.discard(event.slot)
            self._interrupted[event.culprit] = event
            if not event.culprit and (event.slot, event.generation) in self._stopped:
                self._interrupted.update(dict.fromkeys(self._unfinished(event.slot)[:1], event))
        elif type(event) is io.DrainRequested:
            self._note_drain(event.grace)

    def has_overrun(self, run: int) -> bool:
        return run in self._overran

    def _note_drain(self, grace: float) -> None:
        self.exit_at = min(self.exit_at, self._worker.clock() + grace)

    def judge(self, instruction: io.WorkerInstruction) -> None:
        if type(instruction) is io.Report:
            for report in instruction.messages:
                self._judge_report(report)
            self._judge_holding(instruction)
        elif type(instruction) is io.Execute:
            names = instruction.assignments
            alone = len(names) == 1 or self._solitary.isdisjoint(names)
            check(alone, "a run that needs a batch of its own has company:", instruction)
            check(self._ungranted.isdisjoint(names), "a run without its grant:", instruction)
            check(not self._draining, "a draining worker starts more:", instruction)
            self._batches[instruction.slot], self._skipped[instruction.slot] = names, set()
            self._has_leave.discard(instruction.slot)
            self._refused.discard(instruction.slot)
            if names[0] not in self._once:
                self._judge_allotment(names[0], instruction.slot)
                self._judge_extra_slot(instruction)
        elif type(instruction) is io.Fetch:
            peer = instruction.peer.worker
            needless = instruction.relay and peer not in self._failed_peers
            check(not needless, "the relay is used before the direct path fails:", instruction)
            check(peer not in self._worker.peers_gone, "a fetch from the dead:", instruction)
            self._fetches[instruction.fetch] = instruction
        elif type(instruction) is io.ExtendLease:
            check(instruction.until <= self._lease, "a lease that was not given:", instruction)
        elif type(instruction) is io.GiveLeave:
            self._judge_leave(instruction)
        elif type(instruction) is io.KillExecutor:
            self._judge_stopping(instruction)
            self._killed.append(instruction.slot)
            self._stopped.add(executor := (instruction.slot, instruction.generation))
            if self._is_crowded(executor):
                self._crowded.add(executor)
            if self._may_make_way(instruction.slot):
                self._made_way.add(executor)
            if self._once.isdisjoint(self._beside(instruction.slot)):
                self._spared.add(executor)
        elif type(instruction) is io.Exit:
            ledger = self._worker.ledger
            holding = ledger.runs or self._promised & ledger.values.keys()
            early = holding and self._worker.clock() < self.exit_at
            check(not early, "a worker exits within its grace, and loses", holding)
        elif type(instruction) is io.Delete:
            for name in self._promised.intersection(instruction.assignments):
                check(name not in self._worker.ledger.values, "deleted without a word:", name)
        elif type(instruction) is io.Spill:
            self._damaged.difference_update(instruction.values)
            self._suspect.difference_update(instruction.values)  # it is written again at once
            self.spills.add(instruction.spill)
            self.last_spill = instruction.spill
        elif type(instruction) is io.Evict:
            spoilt = self._damaged.intersection(instruction.values)
            check(not spoilt, "evicted, though its file is known to be damaged:", spoilt)

    def _judge_allotment(self, run: int, slot: int = -1) -> None:
        """A run takes a slot as it starts, or as it asks whether it may.

        Those that are left to finish count against the whole cap, which the witness judges.
        """
        if slots := self._allotted[user := self._users[run]]:
            self._asking &= self._ungranted & self._worker.ledger.runs.keys()
            others = [x.batch for x in self._worker.executors if x.slot != slot]
            batches, spared = (x.order.assignments for x in others if x), self.spared()
            runs = [*self._asking, *(x[0] for x in batches if spared.isdisjoint(x))]
            theirs = [name for name in runs if self._users[name] == user]
            check(len(theirs) < slots, "more slots than the cap allows are filled for", user)

    def _judge_extra_slot(self, order: io.Execute) -> None:
        own, user = self._worker.machine.slots, self._users[order.assignments[0]]
        if order.slot >= own:
            batches = [x.batch for x in self._worker.executors[own:] if x.batch]
            theirs = [x for x in batches if self._users[x.order.assignments[0]] == user]
            if len(theirs) >= self._extra[order.graph]:
                check(order.graph in self._prompt, "a slot that was not lent:", order)
                side = [x for x in batches if x.order is self._side.get(x.order.slot)]
                is_first = not any(x in theirs for x in side)
                check(is_first and len(side) < _SIDE_SLOTS, "too many side slots:", order)
                self._side[order.slot] = order

    def _unfinished(self, slot: int) -> list[int]:
        return [name for name in self._batches.get(slot, ()) if name not in self._executed]

    def _beside(self, slot: int) -> set[int]:
        beside = {x for other in self._batches if other != slot for x in self._unfinished(other)}
        return beside - self._interrupted.keys()

    def _may_make_way(self, slot: int) -> bool:
        favoured = self._seniors & self._beside(slot)
        if slot >= self._worker.machine.slots:
            favoured = self._beside(slot)
        return bool(favoured) and self._once.isdisjoint(self._unfinished(slot))

    def _is_crowded(self, executor: Executor) -> bool:
        """Whether it would fit alone, inputs and all, and another executor is large."""
        worker, limit = self._worker, self._worker.memory_limit
        others = [other for other in enumerate(worker.generations_seen) if other != executor]
        own = self._sizes.get(executor, 0) + sum([x.size for x in worker.store.memory.values()])
        return own <= limit and any(self._sizes.get(other, 0) > limit / 10 for other in others)

    def _judge_holding(self, batch: io.Report) -> None:
        """A report is held back only briefly, and never if losing it could repeat a side effect."""
        if not batch.held:
            self.report_by = NEVER
            return
        self.report_by = min(self.report_by, self._worker.clock() + self._longest_hold)
        for report in batch.messages:
            if type(report) is control.Finished:
                routine = all(report.sizes) and self._fragile.isdisjoint(report.assignments)
            else:
                routine = type(report) is control.Copied
            check(routine, "an urgent report is held back:", report)

    def _judge_report(self, report: control.WorkerMessage) -> None:
        worker = self._worker
        if type(report) is control.Returned:
            self._asking.difference_update(report.assignments)
        for name in report.assignments if type(report) is control.MayStart else ():
            self._judge_allotment(name)
            self._asking.add(name)
        if type(report) is control.Failed and report.failure == control.Failure.OUT_OF_MEMORY:
            outgrew = worker.scheduler.jobs[report.graph].outgrew
            outgrew |= Counter(dict.fromkeys(report.tasks, worker.memory_limit))
        if type(report) is control.Finished:
            job = worker.scheduler.jobs[report.graph]
            for task, name, size, fingerprint in zip(
                report.tasks, report.assignments, report.sizes, report.fingerprints, strict=True
            ):
                if (
                    job.fingerprints.get(name) != (task, fingerprint)
                    or size != job.plan.sizes[task]
                ):
                    raise Violation(f"run {name} did not end as reported: {report}")
        if type(report) is control.Finished or type(report) is control.Copied:
            passed_on = report.passed_on if type(report) is control.Finished else ()
            for task, name in zip(report.tasks, report.assignments, strict=True):
                if task in passed_on:
                    check(
                        name in job.passed_on, "a value that was stored is said to be gone:", name
                    )
                elif name not in worker.store.memory and name not in worker.store.disk:
                    raise Violation(f"value {name} is confirmed, but not in the store")
            self._confirming.update(report.assignments)
        elif type(report) is control.Dropped:
            for name in self._promised.intersection(report.assignments):
                spoilt = name in worker.store.disk and worker.store.disk[name] is None
                excused = spoilt or name in self._spare or name in self._upgraded
                check(excused, "a sound copy that the scheduler counts on was dropped:", name)
            self._promised.difference_update(report.assignments)
            self._confirming.difference_update(report.assignments)
        elif type(report) is control.Failed:
            for name in report.assignments:
                check(self._has_cause(name, report), "a run did not fail as reported:", report)
        elif type(report) is control.Unreachable:
            innocent = {*report.peers} - self._failed_peers - self._silent_peers - worker.peers_gone
            check(not innocent, "peers are accused, and have never failed:", innocent)
        elif type(report) is control.Stopped:
            names = self._cancelled.get(report.ticket, ())
            if not report.but:
                self._cancelled.pop(report.ticket, None)
            batches = [executor.batch for executor in worker.executors if executor.batch]
            rows = ((b.order, n) for b in batches for n in range(b.next, b.allowed))
            left = [order.assignments[n] for order, n in rows if order.tasks[n] not in report.but]
            check(set(left).isdisjoint(names), "said to have stopped, but executing:", report)
            held = sum([run in names for run in self._running().values()])
            check(report.slots >= held, "cancelled runs hold more slots than is said:", report)
        elif type(report) is control.Inventory:
            stored = worker.store.memory.keys() | worker.store.disk.keys()
            here = {name for holdings in report.holdings for name in holdings.here}
            check(here <= stored, "listed, but not in the store:", here - stored)
            check(self._promised & worker.ledger.values.keys() <= here, "a value is not listed")
        elif type(report) is control.Pong:
            check(report.sent <= worker.clock(), "a pong from the future:", report)
        elif type(report) is control.StatusChanged:
            check(not self._draining, "a drain is called off:", report)
            self._draining = report.status == control.Status.DRAINING

    def _has_cause(self, run: int, report: control.Failed) -> bool:
        """A wrong reason is seldom seen in a graph's ending, since most failed runs are retried."""
        if report.failure == control.Failure.TOO_BIG:
            return report.amount > self._worker.memory_limit
        if report.failure == control.Failure.RAISED:
            return run in self._raised
        if (death := self._interrupted.get(run)) is None:
            return False
        executor = death.slot, death.generation
        if executor not in self._stopped:
            return report.failure == control.Failure.CRASHED and report.amount == death.status
        if report.failure == control.Failure.TIMED_OUT:
            return run in self._overran
        if report.failure == control.Failure.CROWDED:
            if run in self._once and executor in self._spared:
                return False  # its neighbours could have made way
            return executor in self._measured or executor in self._made_way
        guilty = executor in self._measured and executor not in self._crowded
        guilty &= bool(death.culprit) or run in self._solitary
        return report.failure == control.Failure.OUT_OF_MEMORY and guilty

    def end_step(self) -> None:
        """The order of events within a step cannot be seen from outside, so they count from now."""
        store, runs = self._worker.store, self._worker.ledger.runs
        while self._killed and self._worker.alive:
            slot = self._killed.pop()
            batch = self._batches.get(slot, ())
            wanted = all(name in runs for name in batch) and self._overran.isdisjoint(batch)
            at_stake = set(batch) - self._skipped.get(slot, set())
            wanted &= self._preempted.isdisjoint(batch) or not self._fragile.isdisjoint(at_stake)
            wanted &= not self._may_make_way(slot)
            check(not wanted or slot in self._swollen, "an executor is killed for nothing:", slot)
        if self._confirming:
            self._promised.update(
                x for x in self._confirming if x in store.memory or x in store.disk
            )
            self._confirming.clear()
        if self._suspect:
            self._damaged.update(x for x in self._suspect if x in store.disk and not store.disk[x])
            self._suspect.clear()
        self._upgraded.clear()
