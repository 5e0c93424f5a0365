"""fsspec remembers what it has seen of a remote folder, until its own process writes there."""

import contextlib
import sys
from collections.abc import Iterable
from typing import Any


def forget(others: Iterable[Any] = ()) -> None:
    """For every file system that fsspec shares in this process, and for these others."""
    base = getattr(sys.modules.get("fsspec.spec"), "AbstractFileSystem", None)
    kinds, file_systems = [base] if base else [], list(others)
    while kinds:
        kinds += (kind := kinds.pop()).__subclasses__()
        file_systems += list(kind._cache.values())
    for file_system in file_systems:
        with contextlib.suppress(Exception):  # anybody may have written one
            file_system.invalidate_cache()
