"""A job that writes files, and so has work to do in the client once its graph has ended."""

import contextlib
import threading
from typing import Any

from tidegraph.client.job import Job
from tidegraph.errors import ClusterError, GraphLost, JobCancelled
from tidegraph.graph.writes.file_writes import FileWrites
from tidegraph.protocol.jobs import Ending


class WritingJob(Job):
    """A thread does that work, whether or not anybody waits. The job is done only afterwards."""

    def __init__(self, files: FileWrites, running: set["WritingJob"], *arguments: Any) -> None:
        """It is a member of ``running`` until then. The other arguments are a ``Job``'s."""
        super().__init__(*arguments)
        self._files, self._running = files, running
        self._done = threading.Event()
        self._holds: list[object] = []
        self._thread = threading.Thread(target=self._finish, name="tidegraph-write", daemon=True)
        running.add(self)
        self._thread.start()

    def cancel(self) -> bool:
        self._files.stopping.set()
        try:
            super().cancel()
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
                    files.end(succeeded=remote.failure is None and self._error is None)
        except Exception as error:
            self._error = self._error or error
        finally:
            self._running.discard(self)
            self._done.set()
            self._holds.clear()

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
