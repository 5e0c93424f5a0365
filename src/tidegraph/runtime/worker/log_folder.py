"""Where a worker keeps its event log."""

import logging
import os
import stat
from pathlib import Path
from typing import Final

from tidegraph.protocol.wire import Welcome
from tidegraph.runtime.worker.config import WorkerConfig

logger = logging.getLogger(__name__)

# On a local disk, and not in the temporary folder, where it could not always be hidden from tasks.
_LOCAL: Final = Path("/var/tmp")


def log_folder(config: WorkerConfig, welcome: Welcome) -> Path | None:
    """Unless told, the scheduler's if we can write there, and otherwise one on this machine."""
    if config.log.folder is not None or not welcome.log_dir:
        return config.log.folder
    if os.access(welcome.log_dir, os.W_OK | os.X_OK):
        return Path(welcome.log_dir)
    own = (config.spill_dir or _LOCAL) / f"tidegraph-logs-{os.geteuid()}"
    # Two clusters may share a machine, and give their workers the same numbers.
    folder = own / welcome.log_dir.lstrip("/")
    try:
        own.mkdir(0o700, parents=True, exist_ok=True)
        found = own.lstat()
        if found.st_uid != os.geteuid() or not stat.S_ISDIR(found.st_mode):
            raise PermissionError(f"{own} is somebody else's")
        folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        logger.warning("No event log is kept, unless --log-dir says where: %s", error)
        return None
    return folder
