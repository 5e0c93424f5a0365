"""The client's part in a graph that writes files. ``one_writer`` and ``files`` plan it."""

import contextlib
import os
import threading
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from typing import Any

import numpy as np

from tidegraph.graph.edges import Edges, Indexes
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.fsspec import listings
from tidegraph.integrations.writers import file_targets, followers
from tidegraph.integrations.writers.remote import caches
from tidegraph.writes import addresses, cleanup, durability, interrupts, skeletons
from tidegraph.writes.claims import Claims, Scheduler


class FileWrites:
    """What the client must do around a graph: send it when ``beginning``, and ``end`` it."""

    def __init__(self) -> None:
        self.client_tasks: Callable[[list[Any]], list[Any]] | None = None
        self.stopping = threading.Event()  # once set, no more of those tasks start
        self.withdrawn: list[skeletons.Claim] = []  # files that a worker will replace
        self.in_place: list[skeletons.Claim] = []  # files that the client will fill
        self.handles: list[tuple[Any, str]] = []  # the caller's own, each with its file
        self.folders: list[str] = []  # staging folders that last as long as the graph
        self.claims = Claims()
        self.has_regions = False  # it writes only a part of some Zarr array
        self.also_read: list[Any] = []  # Zarr arrays that it writes
        self.targets: dict[str, list[Any]] = {}  # by path
        self._ender: dict[str, bool] = {}  # whether a job is to end it. The first to say decides
        self._must_end = False
        # What the plan took for granted, which an earlier graph may since have made untrue.
        self.premises: list[Callable[[], bool]] = []
        self.on_attempt: list[Callable[[], None]] = []  # before any task runs, or if no turn comes
        self.on_launch: list[Callable[[], None]] = []
        self.on_end: list[Callable[..., None]] = []  # each is told whether it ``succeeded``
        self.remote: list[tuple[Any, str]] = []  # paths, each with its file system
        # Tasks' keys, by the folder that they write. That is blank if it may be any.
        self.writers = defaultdict[str, list[Hashable]](list)
        self.own_folders: set[str] = set()  # that the client writes

    @property
    def can_go_on(self) -> bool:
        """Whether what a failed graph has written stays as it is, so that a retry can add to it."""
        is_undone = self.withdrawn or self.in_place or self.folders or self.client_tasks
        return not (is_undone or self.claims.has_unknown)

    def find_followers(
        self, task_of: Callable[[Hashable], int], edges: Edges, scan: Scan, nodes: Indexes
    ) -> None:
        """A task that has been culled is negative."""
        fenced = {os.path.realpath(folder): folder for folder in self.claims.folders}

        def fenced_for(folder: str) -> list[str]:
            homes = (real := os.path.realpath(folder)), *addresses.above(real)
            return [fenced[x] for x in homes if x in fenced][:1] if folder else [*fenced.values()]

        writers = defaultdict[str, list[int]](list)
        for folder, keys in self.writers.items():
            for top in fenced_for(folder):
                writers[top] += [task for task in map(task_of, keys) if task >= 0]
        own = {top for folder in self.own_folders for top in fenced_for(folder)}
        by_folder = {x: sorted(tasks) for x, tasks in writers.items() if tasks and x not in own}
        if following := followers.find(list(by_folder.values()), edges):
            self.claims.followed = tuple(by_folder), following
            if later := [nodes[slice(*own.tasks)] for own in following if own.fences]:
                self.claims.lifts_early = followers.may_change(scan, np.concatenate(later))

    def take_turn(self, scheduler: Scheduler) -> bool:
        """Wait for other graphs that write the same, and say whether the plan still holds."""
        try:
            self._take(scheduler)
            return all(premise() for premise in self.premises)
        except BaseException:
            self.give_up()
            raise

    def _take(self, scheduler: Scheduler) -> None:
        try:
            self.claims.take(scheduler)
        except BaseException:
            for action in self.on_attempt:
                with contextlib.suppress(Exception):
                    action()
            raise

    def give_up(self) -> None:
        """For a graph that is never going to begin."""
        with contextlib.closing(self):
            self.claims.release()

    def pass_to_job(self) -> bool:
        """Whether it was in time, and so must ``end`` and ``close`` this."""
        return self._ender.setdefault("job", True)

    def abandon(self) -> None:
        """Do whatever is left, unless a job is going to. The caller may have been interrupted."""
        if self._ender.setdefault("job", False):
            return
        with contextlib.closing(self):
            if self._must_end:
                self.end(succeeded=False)
            elif not self.claims.is_sent:
                self.claims.release()

    @interrupts.contextmanager
    def beginning(self) -> Iterator[None]:
        try:
            self._begin()
            self.claims.relieve()
            own = map(os.path.dirname, (*self.claims.fences, *self._placed_folders()))
            durability.sync_prepared([*self.claims.folders, *own])
            self.claims.is_sent = True
            with self.claims.enclosing():  # or a read as it is pickled would wait for ever
                yield
            for action in self.on_launch:
                action()
        except BaseException:
            with contextlib.closing(self):
                self.end(succeeded=False)
            raise

    def _begin(self) -> None:
        self._must_end = True
        skeletons.reserve(set(self.targets), self)
        for action in self.on_attempt:
            action()
        for folder in self._placed_folders():
            skeletons.open_folder(folder)
        for claim in self.withdrawn:
            claim.begin(self.claims.placed, withdraw=True)
        for claim in self.in_place:
            claim.begin(self.claims.placed, withdraw=False)

    def _placed_folders(self) -> list[str]:
        return list(map(self.claims.placed, self.folders))

    def ousted(self) -> set[str]:
        """The folders in which another writer has had a turn, as when this process was paused."""
        lasting = set(self.claims.folders).difference(self.claims.followed[0])
        return {folder for folder in lasting if not self.claims.stands(folder)}

    def conclude(self, began: float) -> None:
        """The client has made the last of its writes, and later tasks are to see only those."""
        for target, path in self.handles:
            file_targets.sync_open(target, path)
        if self.claims.has_zarr:
            arrays = list(filter(addresses.is_local, self.claims.addresses))
            durability.sync_trees(arrays, began)
            durability.sync_prepared(filter(os.path.isdir, arrays))
        self.end(succeeded=True)
        self.withdrawn, self.in_place = [], []

    def end(self, *, succeeded: bool) -> None:
        for folder in self._placed_folders():
            skeletons.close_folder(folder)
        ousted = self.ousted()
        self.claims.release(may_yet_write=not succeeded)
        for action in self.on_end:
            action(succeeded=succeeded)
        for claim in (*self.withdrawn, *self.in_place):
            if claim.end(succeeded=succeeded, is_ousted=os.path.dirname(claim.path) in ousted):
                for target in self.targets.get(claim.path, ()):
                    file_targets.spoil(target, claim.path)
        self._must_end = False

    def detach(self) -> None:
        """The graph is to outlive this process, so its folders must too."""
        self._must_end = False
        for folder in self._placed_folders() + [claim.folder for claim in self.withdrawn]:
            cleanup.forget(folder)
        self.claims.detach()

    def close(self) -> None:
        """Let this process's other graphs write these files."""
        skeletons.release(self)
        self._forget_remote()
        self.claims.let_go()
        self.targets, self.handles, self.premises = {}, [], []
        self.on_attempt, self.on_launch, self.on_end = [], [], []

    def _forget_remote(self) -> None:
        """What this process knows of remote files is from before the workers wrote them."""
        remote, self.remote = self.remote, []
        for file_system, path in remote:
            caches.note(file_system, path)
            with contextlib.suppress(OSError):
                caches.drop(file_system, path)
        listings.forget({id(own): own for own, _ in remote}.values())
