"""Say what is guarded, slowed or refused with the libraries of this process."""

import contextlib
from collections.abc import Collection, Iterator
from typing import Literal, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.integrations.dask import releases
from tidegraph.integrations.safeguards import checks
from tidegraph.integrations.safeguards.registry import SAFEGUARDS, SPEEDUPS, Process
from tidegraph.integrations.writers.zarr import older_zarr, zarr_fences
from tidegraph.library_hooks import Hooks


class Finding(NamedTuple):
    state: Literal["guarded", "slowed", "refused"]
    subject: str
    detail: str


def in_client() -> list[Finding]:
    """While one is open."""
    return [*_of_safeguards("script", "client"), *_of_speedups(), *_of_releases()]


def in_task() -> list[Finding]:
    with contextlib.suppress(ImportError):
        zarr_fences.install()  # as a graph that writes would have
    found = [*_of_safeguards("task"), *_of_speedups()]
    return [x._replace(subject=f"{x.subject}, in a task") for x in found]


def _versions(libraries: Collection[str]) -> str:
    return ", ".join(f"{name} {checks.version_of(name)}" for name in libraries)


def _of_safeguards(*processes: Process) -> Iterator[Finding]:
    for each in SAFEGUARDS:
        if set(each.processes) & set(processes) and all(map(checks.version_of, each.libraries)):
            if not checks.can_begin(each):
                continue
            if fault := checks.fault_of(each):
                yield Finding("refused", each.operation, checks.refusal(each, fault))
            else:
                yield Finding("guarded", each.operation, _versions(each.libraries))


def _of_speedups() -> Iterator[Finding]:
    for gain, targets in SPEEDUPS:
        library = targets[0].partition(".")[0]
        tables = Hooks.all_active() if checks.version_of(library) else ()
        if lacking := [x for x in targets if _is_lacking(x, tables)]:
            yield Finding("slowed", gain, f"{_versions([library])} has no {lacking[0]}")


def _is_lacking(target: str, tables: Collection[Hooks]) -> bool:
    """Under each of the names that releases have for it."""
    return all(any(table.lacks(x) for table in tables) for x in target.split(" | "))


def _of_releases() -> Iterator[Finding]:
    """What is decided by a version's number alone."""
    if not releases.installed_is_known():
        known = " to ".join(
            "{}.{}".format(*x) for x in (releases.OLDEST_DASK, releases.NEWEST_DASK)
        )
        subject = "compiling large graphs, rechunks and shuffles"
        yield Finding("slowed", subject, f"{_versions(['dask'])} is not among {known}")
    if (flox := checks.version_of("flox")) and not flox.startswith(releases.KNOWN_FLOX):
        detail = f"flox {flox} is not {releases.KNOWN_FLOX}*"
        yield Finding("slowed", "building flox's reductions", detail)
    try:
        with contextlib.suppress(ImportError):
            older_zarr.require_fences()
    except GraphError as error:
        yield Finding("refused", "saving lazy data to Zarr", str(error))
