"""The releases of Dask that our stand-ins for its optimiser and its shuffles were compared with."""

import re
from typing import Final

import dask

OLDEST_DASK: Final = (2025, 4)
NEWEST_DASK: Final = (2027, 1)
KNOWN_FLOX: Final = "0.11."


def is_known(version: str) -> bool:
    """A build from source, such as ``2026.1.0+5.g1a2b``, could be anything."""
    release = re.fullmatch(r"(\d+)\.(\d+)\.\d+", version)
    return release is not None and OLDEST_DASK <= (int(release[1]), int(release[2])) <= NEWEST_DASK


def installed_is_known() -> bool:
    return is_known(vars(dask).get("__version__", ""))
