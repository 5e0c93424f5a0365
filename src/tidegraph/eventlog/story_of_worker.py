"""Put into words what one worker did for some runs of a task, and with their values."""

from collections.abc import Iterable, Iterator

from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import Record


class WorkerStory:
    """Give ``hear`` every stimulus and instruction in order."""

    over = False  # a worker may be asked about the task again at any time

    def __init__(self, runs: set[int], inputs: dict[int, set[int]]) -> None:
        self._runs = runs
        self._inputs = inputs
        self._awaited: set[int] = set()  # inputs of a run that has been assigned here
        self._fetches: dict[int, str] = {}

    def hear(self, record: Record) -> Iterator[str]:
        match record:
            case io.FromScheduler(messages):
                for message in messages:
                    if isinstance(message, control.Assign):
                        for run in self._runs:
                            if message.first <= run < message.first + len(message.tasks):
                                self._awaited = self._inputs.get(run, set())
            case io.Fetch():
                yield from self._fetching(record)
            case io.Fetched(fetch) if fetch in self._fetches:
                yield f"the fetch of {self._fetches.pop(fetch)} is answered"
            case io.FetchFailed(fetch, timed_out) if fetch in self._fetches:
                how = "timed out" if timed_out else "failed"
                yield f"the fetch of {self._fetches.pop(fetch)} {how}"
            case io.Execute():
                for run in self._ours(record.assignments):
                    self._awaited = set()
                    ahead = record.assignments.index(run)
                    behind = f", behind {ahead} others" if ahead else ""
                    yield f"run {run} goes to the executor of slot {record.slot}{behind}"
            case io.Executed():
                for run in self._ours(record.assignments):
                    yield f"run {run} returns"
                for run in self._ours([record.raised]):
                    yield f"run {run} raises"
            case io.ExecutorDied() if record.culprit in self._runs:
                yield f"the executor dies in run {record.culprit}, with status {record.status}"
            case io.Evict(values) if self._ours(values):
                yield "its value leaves memory, and is only on disk"
            case io.Load(values=values) if self._ours(values):
                yield "its value is read back from disk"
            case io.Loaded(lost=values) | io.SpillDamaged(values) if self._ours(values):
                yield "its value cannot be read back from disk"
            case io.Upload() if self._ours(record.assignments):
                yield "its outcome is sent to the scheduler, for the client"

    def _ours(self, assignments: Iterable[int]) -> set[int]:
        return self._runs.intersection(assignments)

    def _fetching(self, fetch: io.Fetch) -> Iterator[str]:
        if self._ours(fetch.values):
            what = "its value"
        elif count := len(self._awaited.intersection(fetch.values)):
            what = f"{count} of its inputs"
        else:
            return
        route = ", through the scheduler" if fetch.relay else ""
        self._fetches[fetch.fetch] = f"{what} from worker {fetch.peer.worker}"
        yield f"fetches {self._fetches[fetch.fetch]}{route}"
