"""What a script's code takes from its process: the command line, variables and the umask.

Only the variables that the script has set or removed travel. Those that it inherited describe its
own machine and hold its user's credentials, so they stay there.
"""

import contextlib
import functools
import os
import site
import sys
import time
from collections.abc import Iterable, Iterator
from typing import Any, Final

Variables = dict[str, str | None]

# These size a worker's threads, or tell Tidegraph's own processes what to do.
_WORKERS_ENDINGS: Final = "_NUM_THREADS", "_MAX_THREADS", "_MAXIMUM_THREADS", "BLOSC_NTHREADS"
_WORKERS_PREFIX: Final = "TIDEGRAPH_"
# Libraries point variables at their own data as they are imported, and do so in executors too.
_INSTALLED: Final = tuple(f"{folder}/" for folder in site.getsitepackages())

_first_seen: Final = dict(os.environb)
_ever_set: Final[set[bytes]] = set()
_in_force: Final[list[Variables]] = []


def read() -> dict[str, Any]:
    """In a client. ``os.umask`` could be asked only by changing it under other threads."""
    with open("/proc/self/status", "rb", buffering=0) as status:
        umask = int(status.read(256).partition(b"\nUmask:")[2].split()[0], 8)
    return {"argv": list(map(str, sys.argv)), "variables": _variables(), "umask": umask}


def listed() -> tuple[bytes, ...]:
    """The variables, each as ``NAME=value``, or a bare name if it has been removed."""
    entries = (name if x is None else f"{name}={x}" for name, x in _variables().items())
    return tuple(map(os.fsencode, entries))


def unlisted(entries: Iterable[bytes]) -> Variables:
    parts = (os.fsdecode(entry).partition("=") for entry in entries)
    return {name: value if sign else None for name, sign, value in parts}


def _variables() -> Variables:
    now = vars(os.environ)["_data"].copy()
    return _set_among(tuple(now.items()), tuple(map(id, now.values())))


@functools.lru_cache(maxsize=1)
def _set_among(items: tuple[tuple[bytes, bytes], ...], _identities: object) -> Variables:
    """One that is set to the value that it had is at least another object."""
    now, inherited = dict(items), _inherited()
    _ever_set.update(
        name
        for name in {*now, *inherited, *_first_seen}
        if now.get(name) != inherited.get(name) or now.get(name) is not _first_seen.get(name)
    )
    found = {os.fsdecode(x): os.fsdecode(now[x]) if x in now else None for x in sorted(_ever_set)}
    return {
        name: value
        for name, value in found.items()
        if not (name.startswith(_WORKERS_PREFIX) or name.endswith(_WORKERS_ENDINGS))
        and not (value or "").startswith(_INSTALLED)
    }


@functools.cache
def _inherited() -> dict[bytes, bytes]:
    """A process that has changed its user may not read them, and one with a new title has none."""
    entries = []
    with contextlib.suppress(PermissionError), open("/proc/self/environ", "rb") as file:
        entries = [entry.partition(b"=") for entry in file.read().split(b"\0")]
    return {name: value for name, sign, value in reversed(entries) if name and sign} or _first_seen


@contextlib.contextmanager
def applied(argv: list[str], variables: Variables, umask: int) -> Iterator[None]:
    """In an executor. Afterwards, those that were applied before it are in force again."""
    _in_force.append(variables)
    before = {name: os.environ.get(name) for each in _in_force for name in each}
    argv_before, sys.argv, umask_before = sys.argv, list(argv), os.umask(umask)
    try:
        assign(variables)
        yield
    finally:
        _in_force.remove(variables)
        assign(before)
        sys.argv = argv_before
        os.umask(umask_before)


def assign(variables: Variables) -> None:
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    time.tzset()
