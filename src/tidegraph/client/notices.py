"""Pass on what tasks print or warn, and say when workers run other versions than the client.

This happens in the thread that waits for a graph, where the user's own filters and redirections
apply, and where a blocked terminal holds up nobody else.
"""

import functools
import importlib.metadata
import platform
import sys
import warnings
from collections import deque
from collections.abc import Iterator
from typing import TypeVar

from tidegraph.protocol.wire import Printed

_T = TypeVar("_T")


class VersionMismatchWarning(UserWarning):
    """Some worker runs another version of Python or of a library than the client does."""


def show_printed(notices: deque[Printed]) -> None:
    for notice in _drain(notices):
        if notice.stream == "warning":
            warnings.warn(notice.text, _category(notice.category), stacklevel=_user_level())
        elif (stream := sys.stdout if notice.stream == "stdout" else sys.stderr) is not None:
            stream.write(notice.text)
            stream.flush()


def check_versions(reports: deque[dict[str, str]]) -> None:
    for versions in _drain(reports):
        differences = [
            f"{name} is {ours} here but {theirs} there"
            for name, theirs in sorted(versions.items())
            if (ours := _version(name)) not in (None, theirs)
        ]
        if differences:
            message = f"a worker differs from this client: {'; '.join(differences)}"
            warnings.warn(message, VersionMismatchWarning, stacklevel=_user_level())


def _drain(queue: deque[_T]) -> Iterator[_T]:
    while queue:
        try:
            yield queue.popleft()
        except IndexError:  # another waiting thread took it
            return


@functools.cache
def _version(name: str) -> str | None:
    if name == "python":
        return platform.python_version()
    try:
        return importlib.metadata.version(name)
    except importlib.metadata.PackageNotFoundError:
        return None


def _category(name: str) -> type[Warning]:
    """The warning class of this name, if its module is already imported."""
    module, _, attribute = name.rpartition(".")
    found = getattr(sys.modules.get(module or "builtins"), attribute, None)
    return found if isinstance(found, type) and issubclass(found, Warning) else UserWarning


def _user_level() -> int:
    """The ``stacklevel`` at which the caller's warning points at the line that computed."""
    level, frame = 1, sys._getframe(1)
    libraries = ("tidegraph.", "dask.", "xarray.")
    while frame.f_back and frame.f_globals.get("__name__", "").startswith(libraries):
        level, frame = level + 1, frame.f_back
    return level
