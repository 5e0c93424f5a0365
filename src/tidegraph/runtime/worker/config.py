"""A worker's settings."""

import os
import socket
from dataclasses import dataclass, field, replace
from pathlib import Path

from tidegraph.eventlog import LogSettings


@dataclass(frozen=True)
class WorkerConfig:
    cluster_file: Path  # it need not exist yet
    slots: int = 1
    memory_limit: int = 0  # bytes for each worker; 0 for an equal share of what the machine allows
    spare_memory: int = 0  # what the machine allows beyond all its workers' limits
    host: str = ""  # to listen on; by default, the address by which the scheduler is reached
    ports: tuple[int, int] = (0, 0)  # the first and last to try; 0 lets the kernel choose
    advertise: str = ""  # the host that peers should dial, if it is not ``host``
    machine: str = ""  # equal for workers that fail together; by default the host name
    label: str = ""  # shown in status reports
    resources: dict[str, float] = field(default_factory=dict)  # of each worker
    machine_variables: tuple[str, ...] = ()  # patterns for those that tasks take from the worker
    spill_dir: Path | None = None  # by default the system's folder for temporary files
    share_memory: bool = True  # False, like TIDEGRAPH_SHARE_MEMORY=0, forces the network path
    drain_grace: float = 30.0  # seconds from SIGTERM to exit
    confine: bool = False  # keep tasks from credentials, logs and other processes
    data: tuple[Path, ...] = ()  # where confined tasks read and write; by default, where it starts
    read_only: tuple[Path, ...] = ()  # what they may read, besides the system's software
    hide: tuple[Path, ...] = ()  # what they are not to see in those
    settings_file: Path | None = None  # which confined tasks are not to change
    allow_untraced: bool = field(  # run analysts' code even where its files cannot be watched
        default_factory=lambda: os.environ.get("TIDEGRAPH_ALLOW_UNTRACED") == "1"
    )
    log: LogSettings = field(default_factory=LogSettings)
    """Without a folder, ``log_folder`` chooses one."""

    def anchored(self) -> "WorkerConfig":
        """With absolute paths, since a task may remove the folder that they start from."""

        def anchor(path: Path | None) -> Path | None:
            return path and path.absolute()

        return replace(
            self,
            cluster_file=self.cluster_file.absolute(),
            spill_dir=anchor(self.spill_dir),
            data=tuple(path.absolute() for path in self.data),
            read_only=tuple(path.absolute() for path in self.read_only),
            hide=tuple(path.absolute() for path in self.hide),
            settings_file=anchor(self.settings_file),
            log=replace(self.log, folder=anchor(self.log.folder), ship_to=anchor(self.log.ship_to)),
        )

    @property
    def machine_name(self) -> str:
        return self.machine or socket.gethostname()
