"""Pass on what tasks print or warn, and warn of ignored options and of workers' other versions.

This happens in the thread that waits for a graph, where the user's own filters and redirections
apply, and where a blocked terminal holds up nobody else.
"""

import json
import logging
import sys
import warnings
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any, Final, TypeVar

from tidegraph.protocol.resources import SLOTS, cores_in, format_resources
from tidegraph.protocol.wire import Printed
from tidegraph.usercode.environment import Logs
from tidegraph.version import library_versions

_T = TypeVar("_T")

# These tune Dask's other schedulers, or ask for what happens anyway.
_HARMLESS_KEYWORDS: Final = frozenset(
    {"num_workers", "pool", "chunksize", "optimize_graph", "traverse", "sync", "asynchronous"}
    | {"flush"}  # xarray passes this with every write
)
_ALWAYS_COMPARED: Final = "python", "dask", "numpy", "pandas", "xarray"  # others, once imported


class VersionMismatchWarning(UserWarning):
    """Some worker runs another version of Python or of a library than the client does."""


class IgnoredOptionWarning(UserWarning):
    """An annotation, a keyword or a setting was given that will have no effect."""


class UnmetResourcesWarning(UserWarning):
    """Tasks need resources or folders that no worker has. They wait for such a worker to join."""


class UnsavedResultsWarning(UserWarning):
    """A detached job's results are not on disk, so losing their workers would lose them."""


def unsaved(graph: int, job: str, why: str) -> Printed:
    text = f"the results of job {job} are only in workers' memory, so collect them soon: {why}"
    return Printed(graph, -1, "warning", text, f"{__name__}.{UnsavedResultsWarning.__name__}")


def warn_of_no_disk() -> None:
    message = (
        "this cluster has neither a state folder nor a checkpoint folder, so it can keep a "
        "detached job's results only in the memory of two workers"
    )
    warnings.warn(message, UnsavedResultsWarning, stacklevel=_user_level())


def unmet_need(graph: int, job: str, need: dict[str, float]) -> Printed:
    amounts = format_resources(need)
    text = (
        f"tasks of job {job} need {amounts}, which no worker has. They will wait until one is "
        f"started with --resources {amounts}, or by a LocalCluster with resources={need}"
    )
    if SLOTS in need:
        others = format_resources({name: x for name, x in need.items() if name != SLOTS})
        text = (
            f"tasks of job {job} need {cores_in(need)} cores{others and f' and {others}'}, which "
            f"no worker has. They will wait for one with --slots {cores_in(need)} or more"
        )
    return Printed(graph, -1, "warning", text, f"{__name__}.{UnmetResourcesWarning.__name__}")


def lacking_folder(graph: int, job: str, sentence: str) -> Printed:
    text = f"tasks of job {job} wait for a worker, since {sentence}"
    return Printed(graph, -1, "warning", text, f"{__name__}.{UnmetResourcesWarning.__name__}")


def warn_ignored(message: str) -> None:
    warnings.warn(message, IgnoredOptionWarning, stacklevel=_user_level())


def check_keywords(keywords: Mapping[str, Any]) -> None:
    """Dask passes a scheduler any keyword that it does not know, so these cannot be errors."""
    if not keywords.get("sync", True) or keywords.get("asynchronous"):
        raise TypeError("this call waits for its result; Client.submit returns a Job at once")
    if names := sorted(keywords.keys() - _HARMLESS_KEYWORDS):
        warn_ignored(f"Tidegraph ignores these keywords: {', '.join(names)}")


def show_printed(notices: deque[Printed]) -> None:
    for notice in _drain(notices):
        if notice.stream == "warning":
            try:
                warnings.warn(notice.text, _category(notice.category), stacklevel=_user_level())
            except Warning as warning:
                if notice.task < 0:
                    raise
                # The filters let it pass in its task, where they knew which module it came from.
                warnings.showwarning(warning, type(warning), "a task", 0)
        elif notice.stream == "log":
            record = logging.makeLogRecord(json.loads(notice.category) | {"msg": notice.text})
            logging.getLogger(record.name).handle(record)
        elif (stream := sys.stdout if notice.stream == "stdout" else sys.stderr) is not None:
            stream.write(notice.text)
            stream.flush()


def logs_wanted(forwarded: dict[str, int]) -> Logs:
    """Tasks' loggers are to be as talkative as they are here."""
    levels = {name: logging.getLogger(name).getEffectiveLevel() for name in forwarded}
    for name, logger in logging.root.manager.loggerDict.copy().items():
        is_below = any(not above or name.startswith(f"{above}.") for above in forwarded)
        if is_below and isinstance(logger, logging.Logger) and logger.level:
            levels[name] = logger.level
    return Logs(tuple(forwarded.items()), tuple(levels.items()))


def check_versions(reports: deque[dict[str, str]]) -> None:
    for versions in _drain(reports):
        differences = [
            f"{name} is {ours} here but {theirs} there"
            for name, theirs in sorted(versions.items())
            if name in _ALWAYS_COMPARED or name in sys.modules
            if (ours := library_versions().get(name)) not in (None, theirs)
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
