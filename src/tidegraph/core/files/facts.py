"""What the core has been told of runs and workers, and what it has yet to say."""

from tidegraph.protocol.begun import FileInstruction, FileSettings, Presence, Run, Standing


class Facts:
    def __init__(self, settings: FileSettings) -> None:
        self.now = 0.0
        self.patience = settings.patience
        self.runs: dict[Run, Standing] = {}
        self.workers: dict[int, Presence] = {}
        self.instructions: list[FileInstruction] = []
        self._number = settings.first_number

    def of(self, run: Run) -> Standing:
        return self.runs.get(run) or Standing(run)

    def worker(self, worker: int) -> Presence:
        return self.workers.get(worker) or Presence(worker)

    def may_be_retried(self, run: Run, call: int) -> bool:
        return not self.of(run).is_over or bool(call and self.of(run).has_client)

    def end_of(self, began: float, since: float | None, worker: int) -> float:
        """The time of day at which a run is given up, by that at which it began.

        The core's time stands still while no scheduler runs, when anybody may have written.
        """
        elapsed = 0.0 if since is None else self.now - since
        return max(began + elapsed, self.worker(worker).last_heard)

    def next_number(self) -> int:
        self._number += 1
        return self._number
