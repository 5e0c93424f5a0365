"""One slot's executors, generation after generation, and the modelled tasks that they run."""

from collections.abc import Callable, Sequence
from typing import Any, Final, Protocol

from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.model import bundles
from tidegraph.sim.model.environment import Environment
from tidegraph.sim.model.plans import Datum, Job
from tidegraph.sim.model.store import Store
from tidegraph.sim.model.timeline import NEVER, Violation, check

_INSTANT: Final = 2e-4  # a run this short takes its time after it has happened, saving an event
_BATCH_SECONDS: Final = 0.005
_HARVEST_SECONDS: Final = 0.01
_PASSED_ON: Final = 0.9
_ACTS_AT: Final = 0.0, 1.0, 0.1, 0.9, 0.5  # shares of a run's time
_EXCEPTION_BYTES: Final = 100
_FINGERPRINT_MASK: Final = (1 << 64) - 1
_SEGFAULT, _KILLED = -11, -9


class Host(Protocol):
    """What an executor needs of its worker."""

    name: str
    world: Environment
    store: Store
    executors: "list[Executor]"
    alive: bool
    dismissed: bool
    unseen: int
    lease_until: float

    def clock(self) -> float: ...
    def post(self, stimulus: object) -> None: ...
    def after(self, seconds: float, action: Callable[..., Any], /, *args: Any) -> None: ...
    def sample_soon(self) -> None: ...
    def job(self, graph: int) -> Job: ...
    def members(self) -> "Sequence[Host]": ...


class Batch:
    def __init__(self, order: io.Execute, job: Job, values: dict[int, Datum], began: float) -> None:
        self.order = order
        self.job = job
        self.began = began
        self.values = values  # its inputs, and what it has made
        self.next = 0  # the run in progress, or about to start
        self.allowed = len(order.tasks)  # runs from here on have been reported as skipped
        self.is_cut_short = False  # it has had to store an inner value, or has had a side effect
        self.reported = 0
        self.running = self.has_leave = False
        self.is_held = False  # its run has asked for leave, and cannot end without it
        self.is_due = False  # that run's time is up
        self.seconds = 0.0
        self.news = io.Executed(order.slot, order.generation, [], [], [], [], [])

    def held(self, position: int) -> list[int]:
        """The inner values that the runs from this one on are to read."""
        return [name for name in self.news.passed_on if self.order.inner[name] >= position]

    def may_go_on(self, now: float) -> bool:
        is_early = self.seconds < _BATCH_SECONDS + self.order.turn
        if self.held(self.next):
            is_early = now < self.began + io.UNIT_SECONDS
        return is_early and self.next < self.allowed and not self.is_cut_short


class Executor:
    def __init__(self, worker: Host, slot: int) -> None:
        self.slot = slot
        self.generation = 0
        self.batch: Batch | None = None
        self.idle_since = worker.world.timeline.now
        self.leaked = 0
        self._worker = worker
        self._world = worker.world
        self._dead = False

    def running(self) -> tuple[Job, int] | None:
        """The job and task of the run in progress."""
        batch = self.batch
        return (batch.job, batch.order.tasks[batch.next]) if batch and batch.running else None

    def under_way(self) -> list[tuple[Job, int]]:
        """That, and the runs of its unit that have finished."""
        if not (batch := self.batch) or not batch.running:
            return []
        start = batch.order.unit_at(batch.next).start
        return [(batch.job, task) for task in batch.order.tasks[start : batch.next + 1]]

    def memory(self) -> int:
        run = self.running()
        return self.leaked + (run[0].plan.appetite.get(run[1], 0) if run else 0)

    def execute(self, order: io.Execute) -> None:
        if order.generation != self.generation or self._dead:
            return
        check(self.batch is None, "a second batch for a busy slot:", order)
        store, made, values = self._worker.store, {0}, {}
        check(store.recipes.issuperset(order.assignments), "a run without its recipe:", order)
        for task, name, inputs in zip(order.tasks, order.assignments, order.inputs, strict=True):
            for x in inputs:
                if x in order.gathers:
                    held = store.get(order.gathers[x], "merge")
                    values[x] = bundles.gather(task, list(held.values()))
                elif x not in made:
                    if x not in store.memory:
                        raise Violation(f"input {x} is not in memory for {order}")
                    values[x] = store.memory[x]
            made.add(name)
        job, now = self._worker.job(order.graph), self._world.timeline.now
        self.batch = batch = Batch(order, job, values, now)
        hand_off = self._world.turn()
        self._worker.after(hand_off, self._work, batch, hand_off)

    def finish(self) -> None:
        """End the run in progress now."""
        assert self.batch is not None
        self._resume(self.batch, self.batch.next)

    def kill(self, status: int = _KILLED, crash: bool = False) -> None:
        """End this generation. A ``crash`` is a death that the core did not ask for."""
        if self._dead:
            return
        batch, culprit, undone = self.batch, 0, []
        if batch is not None:
            order, last = batch.order, batch.next - (not batch.running)
            whole = order.unit_at(batch.reported + len(batch.news.assignments)).start
            if batch.running or whole < batch.reported + len(batch.news.assignments):
                undone = order.assignments[whole:last]
                culprit, task = order.assignments[last], order.tasks[last]
                batch.job.interrupted[task] += 1
                batch.job.crashed[task] += crash
            if whole > batch.reported:
                self._report(batch, whole, [])
        self._dead, self.batch, self.leaked = True, None, 0
        self._worker.after(10 * self._world.turn(), self._replace, culprit, status, undone)

    def give_leave(self, generation: int) -> None:
        if generation == self.generation and (batch := self.batch) and batch.is_held:
            batch.has_leave, batch.is_held = True, False
            if batch.is_due:
                batch.is_due = False
                self._worker.after(0.0, self._resume, batch, batch.next)

    def _plan_to_act(self, batch: Batch, task: int, seconds: float) -> None:
        """At its start, later or never, by its name. Known writers and unknown code may."""
        plan, name = batch.job.plan, batch.order.assignments[batch.next]
        if not plan.harmless or task in plan.writes or task in plan.at_most_once:
            share = plan.acts.get(task, _ACTS_AT[name % len(_ACTS_AT)])
            if share < 1 and not batch.has_leave:
                self._worker.after(share * seconds, self._act, batch, batch.next)

    def _act(self, batch: Batch, index: int) -> None:
        if batch is self.batch and batch.running and batch.next == index:
            name = batch.order.assignments[index]
            batch.is_held = True
            batch.is_cut_short |= name % 2 == 0  # or else it has had an outlet all along
            self._worker.post(io.WantsLeave(self.slot, self.generation, name))

    def _replace(self, culprit: int, status: int, undone: list[int]) -> None:
        self._worker.post(io.ExecutorDied(self.slot, self.generation, culprit, status, undone))
        self.generation += 1
        self._dead = False
        self.idle_since = self._world.timeline.now

    def _work(self, batch: Batch, hand_off: float = 0.0) -> None:
        if batch is not self.batch:
            return
        worker, world, job = self._worker, self._world, batch.job
        plan, tasks, starts = job.plan, batch.order.tasks, job.starts
        leased = worker.clock() < worker.lease_until
        owed = 0.0
        while leased and batch.may_go_on(world.timeline.now):
            task = tasks[batch.next]
            if worker.dismissed:
                raise Violation(f"{worker.name} started {plan} task {task} after its lease ended")
            if starts[task] and task in plan.at_most_once:
                raise Violation(f"{plan} task {task} is at_most_once, and started twice")
            if starts[task]:
                if batch.order.assignments[batch.next] not in job.superseded:
                    self._check_alone(job, task)
                world.tempt("rerun", worker)
            starts[task] += 1
            seconds = plan.seconds[task]
            if task in plan.timeouts:
                seconds = self._keep_time(batch, task)
            world.starts += 1
            # Only a batch that starts a run earns its hand-off, or empty ones could go on for ever.
            world.work += seconds + hand_off
            hand_off = 0.0
            batch.running = True
            if seconds > _INSTANT:
                self._take_time(batch, task, owed + seconds)
                break
            owed += seconds
            if not self._complete(batch):
                break
        else:
            worker.after(owed, self._end, batch, 0)
        if world.starts >= world.alarm_at:
            world.sound_alarm()

    def _keep_time(self, batch: Batch, task: int) -> float:
        """How long a run with a timeout takes. One that overruns may end just as it is stopped."""
        job, order, worker = batch.job, batch.order, self._worker
        timeout = job.plan.timeouts[task]
        check(order.timeouts and order.timeouts[batch.next] == timeout, "no timeout in", order)
        if job.overran[task] >= job.plan.overruns.get(task, 0):
            return job.plan.seconds[task]
        job.overran[task] += 1
        overran = io.Overran(self.slot, self.generation, order.assignments[batch.next])
        worker.after(timeout, worker.post, overran)
        return timeout + self._world.rng.choice((self._world.turn(), 5.0, 5.0))

    def _check_alone(self, job: Job, task: int) -> None:
        """A task is repeated only once its old run has stopped, or its worker is declared dead.

        The exception is a run without side effects on a silent worker, which the witness judges.
        """
        for worker in self._worker.members():
            for other in worker.executors if worker.alive else ():
                if (batch := other.batch) and other.running() == (job, task):
                    allowed = batch.order.assignments[batch.next] in job.superseded
                    check(allowed, f"{job.plan} task {task} started while it runs on", worker.name)

    def _take_time(self, batch: Batch, task: int, seconds: float) -> None:
        worker = self._worker
        if seconds != NEVER:
            worker.after(seconds, self._resume, batch, batch.next)
            self._plan_to_act(batch, task, seconds)
        if seconds > _HARVEST_SECONDS and len(batch.order.tasks) > 1:
            worker.after(_HARVEST_SECONDS, self._harvest, batch)
        if task in batch.job.plan.appetite:
            self._worker.sample_soon()

    def _resume(self, batch: Batch, index: int) -> None:
        is_due = batch is self.batch and batch.running and batch.next == index
        if is_due and batch.is_held:
            batch.is_due = True
        elif is_due and self._complete(batch):
            self._work(batch)

    def _complete(self, batch: Batch) -> bool:
        """End the run in progress. Returns whether the batch may go on."""
        job, order, index, values = batch.job, batch.order, batch.next, batch.values
        plan, task, name = job.plan, order.tasks[index], order.assignments[index]
        if task in plan.crashes and job.crashed[task] < plan.crashes[task]:
            self.kill(_SEGFAULT, crash=True)
            return False
        batch.running = False
        batch.next += 1
        if task in plan.leaks or task in plan.appetite:
            self.leaked += plan.leaks.get(task, 0)
            self._worker.sample_soon()
        unseen = self._worker.unseen if self._worker.unseen and plan.is_load(task) else 0
        if unseen or (task in plan.raises and job.raised[task] < plan.raises[task]):
            (job.unseen if unseen else job.raised)[task] += 1
            values[name] = Datum(plan, task, 0, [], 0, _EXCEPTION_BYTES)
            self._end(batch, name, unseen)
            return False

        inputs = [values[x] for x in order.inputs[index] if x and values[x].size != NONE_SIZE]
        choice = self._world.rng.getrandbits(48) + 1 if task in plan.random else 0
        if task in plan.imports:
            content = inputs[0].content if inputs else 0
        else:
            content = plan.content(task, choice, [value.content for value in inputs])
        size = plan.sizes[task]
        values[name] = datum = Datum(plan, task, choice, inputs, content, size)
        if task in plan.outputs:
            job.results[name] = datum
        # A write that was under way when its worker was declared dead cannot be fenced.
        if task in plan.writes and not self._worker.dismissed:
            job.written[task] = datum

        if size == NONE_SIZE:
            content = 0
        elif task in plan.unstable:
            content = self._world.rng.getrandbits(64)
        job.fingerprints[name] = task, content & _FINGERPRINT_MASK
        seconds = plan.seconds[task]
        batch.seconds += seconds
        news = batch.news
        news.assignments.append(name)
        news.sizes.append(size)
        if name in order.inner and size != NONE_SIZE and self._chooses_to_pass_on():
            readers = [at for at, inputs in enumerate(order.inputs) if name in inputs]
            check(readers[-1:] == [order.inner[name]], "an inner value's last reader:", order)
            news.passed_on.append(name)
        elif name in order.inner or (size == NONE_SIZE and batch.held(batch.next)):
            batch.is_cut_short = True
        if order.inner and (task in plan.writes or task in plan.at_most_once):
            check(order.unit_at(index).stop == batch.next, "a side effect could be undone:", order)
        news.fingerprints.append(content & _FINGERPRINT_MASK)
        news.micros.append(1000 if seconds == NEVER else int(seconds * 1e6))
        return True

    def _chooses_to_pass_on(self) -> bool:
        """The real one may store an inner value after all, for reasons that are not modelled."""
        return not self._world.conditions.jitter or self._world.rng.random() < _PASSED_ON

    def _harvest(self, batch: Batch) -> None:
        if batch is self.batch and batch.running:
            order, unit = batch.order, batch.order.unit_at(batch.next)
            is_overdue = self._world.timeline.now >= batch.began + io.UNIT_SECONDS
            keep = batch.next + 1 if is_overdue else min(unit.stop, batch.allowed)
            skipped, batch.allowed = order.assignments[keep : batch.allowed], keep
            if keep > batch.next + 1:
                self._worker.after(io.UNIT_SECONDS, self._harvest, batch)
            current = order.assignments[batch.next] if unit.start < batch.next else 0
            if skipped or current or unit.start > batch.reported:
                self._report(batch, unit.start, skipped, current=current)

    def _end(self, batch: Batch, raised: int, unseen: int = 0) -> None:
        if batch is not self.batch:
            return
        self.batch, self.idle_since = None, self._world.timeline.now
        order, news = batch.order, batch.news
        whole = finished = batch.next - bool(raised)
        if held := batch.held(finished):
            if raised and not order.retried:
                whole = order.unit_at(finished).start
            else:
                news.passed_on = [name for name in news.passed_on if name not in held]
        if raised:
            self._worker.store.memory[raised] = batch.values[raised]
        skipped = order.assignments[batch.next : batch.allowed]
        undone = order.assignments[whole:finished]
        self._report(batch, whole, skipped, raised=raised, undone=undone, unseen=unseen)

    def _report(self, batch: Batch, finished: int, skipped: list[int], **more: Any) -> None:
        """Tell of the runs before this position."""
        rest, count, batch.reported = batch.news, finished - batch.reported, finished
        news = io.Executed(rest.slot, rest.generation, [], [], [], [], skipped, **more)
        for field in ("assignments", "sizes", "fingerprints", "micros"):
            setattr(news, field, getattr(rest, field)[:count])
            del getattr(rest, field)[:count]
        for name in news.assignments:
            if rest.passed_on[:1] == [name]:
                news.passed_on.append(rest.passed_on.pop(0))
                batch.job.passed_on.add(name)
            else:
                self._worker.store.memory[name] = batch.values[name]
        self._worker.post(news)
