"""How a scheduler's process is set up."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from tidegraph.eventlog import LogSettings
from tidegraph.protocol.scheduler_io import SchedulerSettings


@dataclass(frozen=True)
class SchedulerConfig:
    cluster_file: Path
    listen: str = "127.0.0.1:0"  # port 0: the one in an existing cluster file, or else any
    advertise: str = ""  # the host that others dial, if it is not the one listened on
    tls: bool | None = None  # None: encrypt off loopback, or if the cluster was encrypted
    settings: SchedulerSettings = field(default_factory=SchedulerSettings)
    log: LogSettings = field(default_factory=LogSettings)
    spool_dir: Path | None = None  # for nameless files; the system's temporary folder by default
    spool_memory: int = 1 << 30  # for what a full spool disk will not take
    checkpoint_dir: Path | None = None  # on storage that every worker sees at the same path
    checkpoint_bucket: str = ""  # a URL of fsspec's, in place of that
    state_dir: Path | None = None  # without one, no graph survives a restart
    drain_space: int = 4 << 30  # of the state's disk: see ``SchedulerSettings.refuge``
    state_mirror: Path | None = None  # for a second copy of that, on other storage
    copies: Sequence[str] = ()  # set at the start: the real paths of mirrors and former states
    originals: Sequence[str] = ()  # likewise: see ``state.relocation``
    client_wait: float = 3600.0  # seconds, for one that may be cut off or asleep
    shared: Sequence[str] = ()  # folders without which a worker takes no task
    compares_mounts: bool = False  # as in ``Welcome``
    standby: bool = False  # wait for the scheduler that has the state, rather than refuse to start
    direct_connections: int = 64  # with more workers than this, new ones go to the multiplexer

    @property
    def log_dir(self) -> str:
        return str(self.log.folder.absolute()) if self.log.folder else ""
