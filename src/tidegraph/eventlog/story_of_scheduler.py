"""Put into words what the scheduler heard and decided about one task."""

from collections.abc import Iterator

from tidegraph.eventlog.keys import KeyNames
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import NO_WORKER, NONE_SIZE, Record


class SchedulerStory:
    """Give ``hear`` every stimulus and instruction in order. A *run* is an assignment."""

    def __init__(self, graph: int, task: int, names: KeyNames) -> None:
        self.over = False
        self.runs: set[int] = set()
        self.inputs: dict[int, set[int]] = {}  # the values that each run reads
        self.workers: set[int] = set()  # whose logs may have more to say
        self._graph = graph
        self._task = task
        self._names = names
        self._running: dict[int, int] = {}  # run -> worker
        self._superseded: set[int] = set()
        self._holders: set[int] = set()
        self._announced = False

    def hear(self, record: Record) -> Iterator[str]:
        match record:
            case io.FromWorker(worker, reports):
                for report in reports:
                    yield from self._from_worker(worker, report)
            case io.ToWorker(worker, orders):
                for order in orders:
                    if getattr(order, "graph", self._graph) == self._graph:
                        yield from self._to_worker(worker, order)
            case io.FromClient() | io.ToClient():
                for message in record.messages:
                    if message.graph == self._graph:
                        yield from self._with_client(message)
            case io.Dismiss(worker, reason):
                yield from self._worker_gone(worker, reason)
            case io.LinkChanged(worker, up) if self._relies_on(worker):
                yield f"the link to worker {worker} {'is back' if up else 'broke'}"
            case io.DrainOrdered(worker) if self._relies_on(worker):
                yield f"worker {worker} is told to drain"
            case io.Restarted():
                yield "the scheduler has been restarted"
            case io.CancelRequested(self._graph):
                yield "its graph is cancelled"
            case io.ForgetGraph(self._graph):
                self.over = True
                yield "its graph is over, and forgotten"

    def _relies_on(self, worker: int) -> bool:
        return worker in self._holders or worker in self._running.values()

    def _with_client(self, message: Record) -> Iterator[str]:
        match message:
            case jobs.Submit():
                yield f"its graph of {message.tasks:,} tasks is submitted"
            case jobs.Admitted():
                yield "its graph is admitted"
            case jobs.Outputs(offset=0):
                yield f"its graph's outputs are announced{' again' if self._announced else ''}"
                self._announced = True
            case jobs.Locate() if self._announced:
                yield "the client could not fetch an output, and asks where it is now"
            case jobs.GraphFailed(ending=ending, task=task):
                culprit = "this task" if task == self._task else repr(self._names.key(task))
                blame = f" at {culprit}" if task >= 0 else ""
                yield f"its graph fails{blame}: {ending.name.lower().replace('_', ' ')}"

    def _to_worker(self, worker: int, order: Record) -> Iterator[str]:
        match order:
            case control.Assign():
                yield from self._assigned(worker, order)
            case control.Grant(run) if run in self.runs:
                yield f"run {run} may start, and will not be repeated"
            case control.Cancel():
                for run in self.runs.intersection(order.assignments):
                    self._running.pop(run, None)
                    self._superseded.add(run)
                    yield f"run {run} is cancelled on worker {worker}"
            case control.Replicate() if self._task in order.tasks:
                self.workers.add(worker)
                yield f"worker {worker} is asked to keep a copy"
            case control.Release() if not self.runs.isdisjoint(order.assignments):
                self._holders.discard(worker)
                yield f"its value is released on worker {worker}"

    def _assigned(self, worker: int, order: control.Assign) -> Iterator[str]:
        for directory in order.directories:
            if directory.barrier == self._task and directory.assignment not in self.runs:
                self.runs.add(directory.assignment)
                holders = ", ".join(map(str, directory.holders))
                yield f"it is a barrier: merges are sent for its splits to workers {holders}"
        if self._task not in order.tasks:
            return
        index = order.tasks.index(self._task)
        run, start = order.first + index, sum(order.input_counts[:index])
        own = slice(start, start + order.input_counts[index])
        again = " again" if self.runs else ""
        self._superseded |= self.runs
        self._running = {run: worker}
        self.runs.add(run)
        self.workers.add(worker)
        self.inputs[run] = set(order.inputs[own])
        remote = sum(holder not in (worker, NO_WORKER) for holder in order.holders[own])
        fetching = f", with {remote} of {own.stop - start} inputs to fetch" if remote else ""
        yield f"assigned{again} to worker {worker} as run {run}{fetching}"

    def _from_worker(self, worker: int, report: Record) -> Iterator[str]:
        if isinstance(report, control.Inventory):  # it repeats some that have been told already
            for repeated in report.reports:
                if not self._running.keys().isdisjoint(repeated.assignments):
                    yield from self._from_worker(worker, repeated)
        elif isinstance(report, control.Unreachable):
            peers = ", ".join(map(str, report.peers))
            for returned in report.returned:
                for line in self._from_worker(worker, returned):
                    yield f"{line}, unable to get an input" + (peers and f" from worker {peers}")
        elif (
            isinstance(report, control.TaskReport)
            and report.graph == self._graph
            and self._task in report.tasks
        ):
            index = report.tasks.index(self._task)
            run = report.assignments[index]
            self.runs.add(run)  # new to us if the log begins after it was assigned
            self.workers.add(worker)
            if run in self._superseded:
                yield f"a late {type(report).__name__} for run {run} from worker {worker}"
            else:
                yield self._reported(worker, run, report, index)

    def _reported(self, worker: int, run: int, report: control.TaskReport, index: int) -> str:
        match report:
            case control.MayStart():
                return f"worker {worker} asks whether run {run} may start"
            case control.Copied():
                self._holders.add(worker)
                return f"worker {worker} holds a copy"
            case control.Dropped():
                self._holders.discard(worker)
                return f"worker {worker} does not have its value"
        self._running.pop(run, None)
        match report:
            case control.Finished():
                size, seconds = report.sizes[index], report.micros[index] / 1e6
                self._holders = set() if size == NONE_SIZE else {worker}
                value = "None" if size == NONE_SIZE else f"{size:,} bytes"
                if self._task in report.passed_on:
                    self._holders, value = set(), f"{value} straight to its readers"
                return f"run {run} finished on worker {worker} in {seconds:.6f} s, giving {value}"
            case control.Failed(failure=failure, amount=amount):
                how = {
                    control.Failure.RAISED: "raised an exception",
                    control.Failure.CRASHED: f"crashed its executor with status {amount}",
                    control.Failure.OUT_OF_MEMORY: f"ran out of memory at {amount:,} bytes",
                    control.Failure.TOO_BIG: f"cannot fit its {amount:,} bytes of inputs"
                    if amount
                    else "cannot fit the bundles that it shares with other merges",
                    control.Failure.CROWDED: "was stopped to make room for others",
                    control.Failure.TIMED_OUT: f"timed out after {amount / 1000:g} s",
                }
                return f"run {run} {how[failure]} on worker {worker}"
        return f"worker {worker} hands run {run} back unstarted"

    def _worker_gone(self, worker: int, reason: str) -> Iterator[str]:
        gone = f"worker {worker} is gone ({reason})"
        for run in [run for run, runner in self._running.items() if runner == worker]:
            del self._running[run]
            self._superseded.add(run)
            yield f"{gone}: run {run} is lost"
        if worker in self._holders:
            self._holders.remove(worker)
            yield f"{gone}: " + ("a copy is lost" if self._holders else "its value there is lost")
