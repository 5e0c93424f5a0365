"""What a script's code takes from its process: the command line, variables and the umask.

The variables that the script has set or removed travel, and some others: see ``inherited``.
"""

import contextlib
import functools
import os
import site
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from typing import Any, Final, NamedTuple

from tidegraph.usercode import inherited

Variables = dict[str, str | None]

# Libraries point variables at their own data as they are imported, and do so in executors too.
_INSTALLED: Final = tuple(f"{folder}/" for folder in site.getsitepackages())

_first_seen: Final = dict(os.environb)
_ever_set: Final[set[bytes]] = set()
_in_force: Final[list[Variables]] = []
_as_applied: Final[dict[bytes, bytes]] = {}


def read() -> dict[str, Any]:
    """In a client."""
    return {"argv": list(map(str, sys.argv)), "umask": _umask()} | _variables()._asdict()


def _umask() -> int:
    """``os.umask`` could be asked only by changing it under other threads."""
    with contextlib.suppress(FileNotFoundError), open("/proc/self/status", "rb", 0) as status:
        return int(status.read(256).partition(b"\nUmask:")[2].split()[0], 8)
    os.mkdir(probe := os.path.join(tempfile.gettempdir(), f"tidegraph-{os.urandom(8).hex()}"))
    try:
        return ~os.stat(probe).st_mode & 0o777
    finally:
        os.rmdir(probe)


def listed() -> tuple[bytes, ...]:
    """The variables, each as ``NAME=value``, or a bare name if it has been removed."""
    entries = (name if x is None else f"{name}={x}" for name, x in _variables().variables.items())
    return tuple(map(os.fsencode, entries))


def unlisted(entries: Iterable[bytes]) -> Variables:
    parts = (os.fsdecode(entry).partition("=") for entry in entries)
    return {name: value if sign else None for name, sign, value in parts}


class _Sorted(NamedTuple):
    variables: Variables  # which travel
    withheld: dict[str, bytes]  # a check for each other, and for one that travels only if it must
    absent: tuple[int, ...]  # the digests of what own code names, and the script lacks


def _variables() -> _Sorted:
    now = vars(os.environ)["_data"].copy()
    return _sorted_out(tuple(now.items()), tuple(map(id, now.values())), len(inherited.named()))


@functools.lru_cache(maxsize=1)
def _sorted_out(
    items: tuple[tuple[bytes, bytes], ...], _identities: object, _named: int
) -> _Sorted:
    """One that is set to the value that it had is at least another object."""
    now, first, named = dict(items), _at_start(), inherited.named()
    _ever_set.update(
        name
        for name in {*now, *first, *_first_seen}
        if now.get(name) != first.get(name) or now.get(name) is not _first_seen.get(name)
    )
    sent, withheld = Variables(), dict[str, bytes]()
    for key in sorted(_ever_set | now.keys()):
        name, value = os.fsdecode(key), os.fsdecode(now[key]) if key in now else None
        if inherited.is_workers(name):
            continue
        if (value or "").startswith(_INSTALLED):
            withheld[name] = inherited.UNCHECKED
        elif value is None or key in _ever_set:
            sent[name] = value
        elif inherited.is_machines(name):
            continue
        elif name in named:
            sent[name], withheld[name] = value, inherited.UNCHECKED
        else:
            withheld[name] = inherited.check_of(name, value)
    absent = (x for x in list(named) if x.isupper() and x.isidentifier() and x not in os.environ)
    return _Sorted(sent, withheld, tuple(sorted(map(inherited.digest_of, absent))))


@functools.cache
def _at_start() -> dict[bytes, bytes]:
    """A process that has changed its user may not read them, and one with a new title has none."""
    entries = []
    try:
        with contextlib.suppress(PermissionError), open("/proc/self/environ", "rb") as file:
            entries = [entry.partition(b"=") for entry in file.read().split(b"\0")]
    except FileNotFoundError:  # on macOS
        import psutil

        pairs = psutil.Process().environ().items()
        entries = [(os.fsencode(name), b"=", os.fsencode(value)) for name, value in pairs]
    return {name: value for name, sign, value in reversed(entries) if name and sign} or _first_seen


@contextlib.contextmanager
def applied(
    argv: list[str],
    variables: Variables,
    umask: int,
    withheld: dict[str, bytes] | None = None,
    absent: tuple[int, ...] = (),
) -> Iterator[None]:
    """In an executor. Afterwards, those that were applied before it are in force again.

    A job that 0.3.0 stored does not say what else its script had, and has all of the worker's.
    """
    guard = contextlib.nullcontext() if withheld is None else inherited.guarded(variables, withheld)
    variables = inherited.settled(variables, withheld or {}, frozenset(absent))
    _in_force.append(variables)
    before = {name: os.environ.get(name) for each in _in_force for name in each}
    argv_before, sys.argv, umask_before = sys.argv, list(argv), os.umask(umask)
    try:
        assign(variables)
        _as_applied.clear()
        _as_applied.update(vars(os.environ)["_data"])
        with guard:
            yield
    finally:
        _in_force.remove(variables)
        assign(before)
        sys.argv = argv_before
        os.umask(umask_before)


def set_by_tasks() -> Variables:
    """In an executor: what has changed since ``applied``."""
    now, changed = vars(os.environ)["_data"].copy(), Variables()
    for key in {key for key, _ in now.items() ^ _as_applied.items()}:
        name, value = os.fsdecode(key), os.fsdecode(now[key]) if key in now else None
        if not (inherited.is_workers(name) or (value or "").startswith(_INSTALLED)):
            changed[name] = value
    return changed


def assign(variables: Variables) -> None:
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    time.tzset()
