"""The parts of a scheduler that its sessions use."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.protocol.scheduler_io import CancelRequested
from tidegraph.protocol.wire import StatusReport
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.jobs.registry import Jobs
from tidegraph.runtime.scheduler.sessions.begun import BegunFiles
from tidegraph.runtime.scheduler.sessions.cache_writes import CacheLogs
from tidegraph.runtime.scheduler.sessions.mounts import MountTables
from tidegraph.runtime.scheduler.sessions.outbox import Outbox, Party
from tidegraph.runtime.scheduler.sessions.refuge import Refuge
from tidegraph.runtime.scheduler.sessions.relay import Relay
from tidegraph.runtime.scheduler.sessions.shelves import Shelves
from tidegraph.runtime.scheduler.sessions.stored import StoredBlobs
from tidegraph.runtime.scheduler.sessions.turns import Turns
from tidegraph.runtime.scheduler.sessions.writable import WritableFolders
from tidegraph.runtime.scheduler.state.writer import NoState
from tidegraph.runtime.scheduler.storage.disk import Disk
from tidegraph.runtime.scheduler.storage.graphs import Graphs


@dataclass(slots=True)
class Context:
    cluster: ClusterFile
    origin: int
    core: SchedulerCore  # only to read: changes go through the inbox
    inbox: Inbox
    state: NoState
    outbox: Outbox
    disk: Disk
    graphs: Graphs
    stored: StoredBlobs
    jobs: Jobs
    relay: Relay
    shelves: Shelves
    refuge: Refuge
    turns: Turns
    files: BegunFiles
    cache_logs: CacheLogs
    workers: Mapping[int, Party]
    status: Callable[[], StatusReport]
    save_names: Callable[[int, int, bytes], None]  # a piece of a graph's keys, for the event log
    client_left: Callable[[int], None]  # called once the core has heard
    drain: Callable[[int, float], None]  # a worker, within so many seconds
    mounts: MountTables = field(default_factory=MountTables)
    writable: WritableFolders = field(default_factory=WritableFolders)
    analysts: dict[str, int] = field(default_factory=dict)  # each one's ``Principal.serial``
    received: defaultdict[type, int] = field(default_factory=lambda: defaultdict(int))
    worker_counters: Counter[str] = field(default_factory=Counter)
    preloaded: list[str] = field(default_factory=list)  # the longest list that a worker has sent

    def free_disk(self) -> None:
        """End the graphs that are kept only for a retry. A detached one's data stays anyway."""
        self.stored.free_disk()
        for g in self.core.awake.values():
            if g.setback.report and not g.submit.keep_seconds:
                self.inbox.post(CancelRequested(g.id))
