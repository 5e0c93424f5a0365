"""The client's part in a graph that writes files. ``one_writer`` and ``files`` plan it."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any

from tidegraph.graph.writes import cleanup, file_targets, skeletons
from tidegraph.graph.writes.claims import Claims


class FileWrites:
    """What the client must do around a graph: send it when ``beginning``, and ``end`` it."""

    def __init__(self) -> None:
        self.client_tasks: Callable[[list[Any]], list[Any]] | None = None
        self.stopping = threading.Event()  # once set, no more of those tasks start
        self.withdrawn: list[skeletons.Claim] = []  # files that a worker will replace
        self.in_place: list[skeletons.Claim] = []  # files that the client will fill
        self.folders: list[str] = []  # staging folders that last as long as the graph
        self.claims = Claims()
        self.targets: dict[str, list[Any]] = {}  # by path
        self._reserved: set[str] = set()
        self._lease = 0.0

    @contextlib.contextmanager
    def beginning(self, is_running: Callable[[str], bool], lease: float) -> Iterator[None]:
        """Waits for other graphs that write the same. The arguments are for ``Claims``."""
        try:
            self.claims.take(is_running)
            self._begin()
            self._lease = lease
            yield
        except BaseException:
            with contextlib.closing(self):
                self.end(succeeded=False)
            raise

    def _begin(self) -> None:
        skeletons.reserve(set(self.targets))
        self._reserved = set(self.targets)
        for folder in self.folders:
            skeletons.open_folder(folder)
        for claim in self.withdrawn:
            claim.begin(withdraw=True)
        for claim in self.in_place:
            claim.begin(withdraw=False)

    def end(self, *, succeeded: bool) -> None:
        for folder in self.folders:
            skeletons.close_folder(folder)
        self.claims.release(0.0 if succeeded else self._lease)
        for claim in (*self.withdrawn, *self.in_place):
            if claim.end(succeeded=succeeded):
                for target in self.targets[claim.path]:
                    file_targets.spoil(target, claim.path)

    def detach(self, job: str) -> None:
        """The graph is to outlive this process, so its folders must too."""
        for folder in self.folders + [claim.folder for claim in self.withdrawn]:
            cleanup.forget(folder)
        self.claims.detach(job)

    def close(self) -> None:
        """Let this process's other graphs write these files."""
        reserved, self._reserved = self._reserved, set()
        skeletons.release(reserved)
        self.claims.let_go()
        self.targets = {}
