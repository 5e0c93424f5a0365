"""One slot's executors, generation after generation, and the modelled tasks that they run."""

from typing import TYPE_CHECKING, Final

from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.plans import Datum, Job
from tidegraph.sim.timeline import NEVER, Violation, check

if TYPE_CHECKING:
    from tidegraph.sim.worker import Worker

_INSTANT: Final = 2e-4  # a run this short takes its time after it has happened, saving an event
_BATCH_SECONDS: Final = 0.005
_HARVEST_SECONDS: Final = 0.01
_EXCEPTION_BYTES: Final = 100
_FINGERPRINT_MASK: Final = (1 << 64) - 1
_SEGFAULT, _KILLED = -11, -9


class Batch:
    def __init__(self, order: io.Execute, job: Job, values: dict[int, Datum]) -> None:
        self.order = order
        self.job = job
        self.values = values  # its inputs, and what it has made
        self.next = 0  # the run in progress, or about to start
        self.allowed = len(order.tasks)  # runs from here on have been reported as skipped
        self.running = False
        self.seconds = 0.0
        self.news = io.Executed(order.slot, order.generation, [], [], [], [], [])


class Executor:
    def __init__(self, worker: "Worker", slot: int) -> None:
        self.slot = slot
        self.generation = 0
        self.batch: Batch | None = None
        self.idle_since = worker.timeline.now
        self.leaked = 0
        self._worker = worker
        self._world = worker.world
        self._dead = False

    def running(self) -> tuple[Job, int] | None:
        """The job and task of the run in progress."""
        batch = self.batch
        return (batch.job, batch.order.tasks[batch.next]) if batch and batch.running else None

    def memory(self) -> int:
        run = self.running()
        return self.leaked + (run[0].plan.appetite.get(run[1], 0) if run else 0)

    def execute(self, order: io.Execute) -> None:
        if order.generation != self.generation or self._dead:
            return
        check(self.batch is None, "a second batch for a busy slot:", order)
        store, made, values = self._worker.store, {0}, {}
        check(store.recipes.issuperset(order.assignments), "a run without its recipe:", order)
        for name, inputs in zip(order.assignments, order.inputs, strict=True):
            for x in inputs:
                if x not in made:
                    if x not in store.memory:
                        raise Violation(f"input {x} is not in memory for {order}")
                    values[x] = store.memory[x]
            made.add(name)
        self.batch = batch = Batch(order, self._worker.scheduler.jobs[order.graph], values)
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
        batch, culprit = self.batch, 0
        if batch is not None:
            if batch.running:
                culprit, task = batch.order.assignments[batch.next], batch.order.tasks[batch.next]
                batch.job.interrupted[task] += 1
                batch.job.crashed[task] += crash
            if batch.news.assignments:
                self._report(batch, [], 0)
        self._dead, self.batch, self.leaked = True, None, 0
        self._worker.after(10 * self._world.turn(), self._replace, culprit, status)

    def _replace(self, culprit: int, status: int) -> None:
        self._worker.post(io.ExecutorDied(self.slot, self.generation, culprit, status))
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
        while batch.next < batch.allowed and batch.seconds < _BATCH_SECONDS and leased:
            task = tasks[batch.next]
            if worker.dismissed:
                raise Violation(f"{worker.name} started {plan} task {task} after its lease ended")
            if starts[task] and task in plan.at_most_once:
                raise Violation(f"{plan} task {task} is at_most_once, and started twice")
            if starts[task]:
                self._check_alone(job, task)
                world.tempt("rerun", worker)
            starts[task] += 1
            seconds = plan.seconds[task]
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

    def _check_alone(self, job: Job, task: int) -> None:
        """A task is repeated only once its old run has stopped, or its worker is declared dead."""
        for worker in self._worker.scheduler.members():
            if worker.alive and any(other.running() == (job, task) for other in worker.executors):
                raise Violation(f"{job.plan} task {task} started while it runs on {worker.name}")

    def _take_time(self, batch: Batch, task: int, seconds: float) -> None:
        worker = self._worker
        if seconds != NEVER:
            worker.after(seconds, self._resume, batch, batch.next)
        if seconds > _HARVEST_SECONDS and len(batch.order.tasks) > 1:
            worker.after(_HARVEST_SECONDS, self._harvest, batch)
        if task in batch.job.plan.appetite:
            self._worker.sample_soon()

    def _resume(self, batch: Batch, index: int) -> None:
        if batch is self.batch and batch.running and batch.next == index and self._complete(batch):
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
        if task in plan.raises and job.raised[task] < plan.raises[task]:
            job.raised[task] += 1
            values[name] = Datum(plan, task, 0, [], 0, _EXCEPTION_BYTES)
            self._end(batch, name)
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
        job.fingerprints[name] = task, content
        seconds = plan.seconds[task]
        batch.seconds += seconds
        news = batch.news
        news.assignments.append(name)
        news.sizes.append(size)
        news.fingerprints.append(content & _FINGERPRINT_MASK)
        news.micros.append(1000 if seconds == NEVER else int(seconds * 1e6))
        return True

    def _harvest(self, batch: Batch) -> None:
        if batch is self.batch and batch.running:
            skipped = batch.order.assignments[batch.next + 1 : batch.allowed]
            batch.allowed = batch.next + 1
            if skipped or batch.news.assignments:
                self._report(batch, skipped, 0)

    def _end(self, batch: Batch, raised: int) -> None:
        if batch is self.batch:
            self.batch = None
            self.idle_since = self._world.timeline.now
            self._report(batch, batch.order.assignments[batch.next : batch.allowed], raised)

    def _report(self, batch: Batch, skipped: list[int], raised: int) -> None:
        news, memory = batch.news, self._worker.store.memory
        batch.news = io.Executed(news.slot, news.generation, [], [], [], [], [])
        news.skipped, news.raised = skipped, raised
        for name in news.assignments:
            memory[name] = batch.values[name]
        if raised:
            memory[raised] = batch.values[raised]
        self._worker.post(news)
