"""A job that writes files, and so has work to do in the client once its graph has ended."""

import contextlib
import copy
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from tidegraph.client.connection import TICK
from tidegraph.client.job import Job
from tidegraph.client.sent import yet_to_write
from tidegraph.client.turns import SessionTurns
from tidegraph.errors import CannotRetry, ClusterError, GraphLost, JobCancelled
from tidegraph.filesystem import witnesses
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.protocol.jobs import Attach, Ending, GraphFailed, Marks
from tidegraph.writes import interrupts, marks


class WritingJob(Job):
    """A thread does that work, whether or not anybody waits. The job is done only afterwards."""

    def __init__(self, files: FileWrites, running: set["WritingJob"], *arguments: Any) -> None:
        """It is a member of ``running`` until then. The other arguments are a ``Job``'s."""
        super().__init__(*arguments)
        self._running = running
        self._done = threading.Event()
        self._holds: list[object] = []
        self._former_holds: list[weakref.ref[object]] = []
        self._marks: marks.Marks = {}  # of its last failure
        self._remote_paths = list(files.remote)
        self._begin(files)

    def _begin(self, files: FileWrites) -> None:
        self._files = files
        self._thread = threading.Thread(target=self._finish, name="tidegraph-write", daemon=True)
        self._running.add(self)
        self._thread.start()

    def mark_now(self) -> None:
        if self._marks and self._plan.claims is not None:
            self._marks = marks.of_now(self._plan.claims)

    @interrupts.guarded
    def replace_by(self, again: Callable[[], Any]) -> Any:
        """Instead of going on, make the whole call again. It is refused just as a retry is."""
        if self._plan.at_most_once:
            raise CannotRetry(f"job {self.id} must be redone whole, and has at_most_once tasks")
        self._suspension()
        with self._turn_again({}) as files:
            files.give_up()
        self.cancel()
        return again()

    @interrupts.guarded
    def _go_on(self, failed: GraphFailed, mix_libraries: bool) -> None:
        with self._turn_again(failed.marks) as files, files.beginning():
            self._holds += filter(None, [hold() for hold in self._former_holds])
            interrupts.on_failure(self._done.set)
            self._done.clear()
            super()._go_on(failed, mix_libraries)
        if self._remote.detached:
            files.detach()
        else:
            interrupts.on_failure(lambda: self._connection.post(self._remote.cancel))
        self._begin(files)

    @interrupts.contextmanager
    def _turn_again(self, left: marks.Marks) -> Iterator[FileWrites]:
        refusal = f"job {self.id} cannot be retried"
        if self._plan.claims is None:
            raise CannotRetry(f"{refusal}: its failure has undone what it wrote. Submit it again")
        files, turns = FileWrites(), SessionTurns(self._connection)
        files.claims, files.remote = copy.copy(self._plan.claims), list(self._remote_paths)
        interrupts.on_failure(files.abandon)
        while turns.is_held(files.claims.name):  # until its last runs are sure to have stopped
            self._suspension()
            time.sleep(TICK)

        def look() -> None:
            if path := marks.first_change(files.claims, self._marks | left):
                raise CannotRetry(f"{refusal}: {path} has been written since it failed")
            if missing := marks.in_doubt(files.claims, self._marks | left):
                due = yet_to_write(self._connection, self._remote.graph, self._plan.tasks)
                if path := min(missing.difference(due), default=None):
                    raise CannotRetry(f"{refusal}: {path} may have been written since it failed")

        look()  # so as not to wait for a turn in vain
        try:
            files.claims.take(turns, look=look)
        except FileNotFoundError:
            look()  # the marks show that too
            raise
        if files.claims.fences != self._plan.claims.fences:
            why = "its folders' rights have changed, or an earlier release submitted it"
            raise CannotRetry(f"{refusal}: {why}. Submit it again")
        self._suspension()  # which another's turn would have ended
        yield files

    def cancel(self, force: bool = False) -> bool:
        self._files.stopping.set()
        try:
            super().cancel(force)
        finally:
            self.join()
        return self.cancelled()

    def cancelled(self) -> bool:
        return super().cancelled() or isinstance(self._error, JobCancelled)

    def wait(self, timeout: float | None = None) -> None:
        try:
            super().wait(timeout)
        except KeyboardInterrupt:
            if not self._remote.detached:
                self.join()  # the caller is about to close what the thread may be writing to
            raise
        if self._error is not None:
            raise self._error

    def join(self) -> None:
        """For a graph that is ending: write no more, and wait for its files to be put in order."""
        self._files.stopping.set()
        with contextlib.suppress(RuntimeError):  # Ctrl-C kept it from starting
            self._thread.join()

    def _keep_while_writing(self, hold: object) -> None:
        self._holds.append(hold)
        self._former_holds.append(weakref.ref(hold))
        if self._done.is_set():
            self._holds.clear()

    def _finish(self) -> None:
        remote, files = self._remote, self._files
        if not files.pass_to_job():
            return
        remote.settled.wait()
        try:
            with contextlib.closing(files):
                self._explain_cancellation()
                if remote.failure is None and files.client_tasks is not None:
                    self._write_here()
                # A detached graph runs on when this client loses sight of it.
                if not (remote.detached and isinstance(remote.failure, ClusterError)):
                    self._end()
        except Exception as error:
            self._error = self._error or error
        finally:
            self._running.discard(self)
            self._done.set()
            self._holds.clear()

    def _end(self) -> None:
        remote, claims, failed = self._remote, self._plan.claims, self._remote.failure
        # Zarr's other arrays may have begun only after their store was emptied.
        is_asked = failed is not None or self._files.claims.has_zarr
        gone = is_asked and witnesses.missing((claims or self._files.claims).by_folder)
        if gone and failed is None:
            self._error = self._error or witnesses.Emptied(gone)
        if claims is None or not (isinstance(failed, GraphFailed) and failed.suspension):
            self._files.end(succeeded=failed is None and self._error is None)
            return
        uses = marks.last_uses(claims) if remote.detached and not gone else {}
        ousted = gone or self._files.ousted()
        self._files.end(succeeded=False)
        if not remote.detached:
            self._marks = {} if ousted else marks.of_now(claims)
        elif uses:
            own = marks.backdated(marks.of_now(claims), uses)
            left = Marks(remote.graph, failed.suspension, own)
            self._connection.post(remote.session.send, Attach(remote.graph), left)

    def _explain_cancellation(self) -> None:
        """The scheduler cancels a graph whose client loses its turn before it has sent it all."""
        remote, claims = self._remote, self._files.claims
        is_cancelled = getattr(remote.failure, "ending", None) is Ending.CANCELLED
        if is_cancelled and not remote.detached and claims.scheduler is not None:
            try:
                claims.scheduler.require(claims.name, is_fenced=True)
            except GraphLost as error:
                remote.failure = error
            except ClusterError:
                pass

    def _write_here(self) -> None:
        if self._files.ousted():
            self._error = GraphLost(f"job {self.id} lost its turn to write: nothing was written")
        self._files.claims.venture()
        with self._files.claims.enclosing():  # a task here may read what the graph has written
            self._assemble()
