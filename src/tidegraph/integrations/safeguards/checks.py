"""Run a safeguard's drill when a program first begins its operation, and refuse that if it fails.

CI runs every drill with the releases in ``TESTED``. With those, nothing is wrapped or run here.
"""

import contextlib
import contextvars
import functools
import importlib.util
import inspect
import sys
import warnings
from collections import defaultdict
from types import ModuleType
from typing import Any, Final

from tidegraph import library_hooks
from tidegraph.errors import GraphError
from tidegraph.integrations.safeguards.registry import (
    PACKAGES,
    SAFEGUARDS,
    TESTED,
    Process,
    Safeguard,
)
from tidegraph.library_hooks import Hook, Hooks

_passed: Final[set[tuple[Safeguard, frozenset[Hooks]]]] = set()  # with the tables that were active
_is_drilling: Final = contextvars.ContextVar("is_drilling", default=False)


def watch(process: Process, wanted: bool = True) -> None:
    """Call it after the tables have been activated, so that a check comes before their hooks."""
    _entries(process).activate(wanted)


def require(safeguard: Safeguard) -> None:
    if _is_due(safeguard):
        key = safeguard, Hooks.all_active()
        if fault := fault_of(safeguard):
            raise GraphError(refusal(safeguard, fault))
        _passed.add(key)


def can_begin(safeguard: Safeguard) -> bool:
    """Not if its entries need a library that is absent, as dataframes need pandas."""
    for entry in safeguard.entries:
        with contextlib.suppress(ImportError):
            return bool(importlib.import_module(entry.partition(":")[0]))
    return False


def fault_of(safeguard: Safeguard) -> str:
    """Run its drill, and say what is wrong. The caller's annotations and turns are left behind."""
    try:
        try:
            missed = contextvars.Context().run(_missed, safeguard)
        except Warning:  # the program makes errors of those. Only then, since threads share this
            with warnings.catch_warnings(action="ignore"):
                missed = contextvars.Context().run(_missed, safeguard)
    except Exception as error:
        return f"a trial of it ended in {error!r}"
    return f"Tidegraph's safeguard on {missed} is not reached" if missed else ""


def refusal(safeguard: Safeguard, fault: str) -> str:
    suspects = _untested(safeguard) or safeguard.libraries
    found = " and ".join(f"{name} {version_of(name)}" for name in suspects)
    end = sys.version_info >= (3, 13)
    pins = " ".join(f"{PACKAGES.get(name, name)}=={TESTED[name][end]}" for name in suspects)
    return (
        f"{safeguard.operation} is refused with {found}, since {fault}. "
        f"Install {pins}, or a release of Tidegraph that knows your version"
    )


def version_of(library: str) -> str | None:
    """``None`` if it is not installed. It is not imported for this."""
    if library == "python":
        return "{}.{}".format(*sys.version_info)
    module = sys.modules.get(library)
    return (vars(module).get("__version__") if module else None) or _installed_version(library)


@functools.cache
def _installed_version(library: str) -> str | None:
    from importlib import metadata  # which is slow

    try:
        return metadata.version(PACKAGES.get(library, library))
    except metadata.PackageNotFoundError:
        return "(of no known version)" if importlib.util.find_spec(library) else None


def _untested(safeguard: Safeguard) -> list[str]:
    """None if one of its libraries is absent, since the operation then fails by itself."""
    versions = {name: version_of(name) for name in safeguard.libraries}
    is_usable = all(versions.values())
    return [name for name in versions if is_usable and versions[name] not in TESTED[name]]


def _is_due(safeguard: Safeguard) -> bool:
    if _is_drilling.get() or (safeguard, Hooks.all_active()) in _passed:
        return False
    return bool(_untested(safeguard))


def _missed(safeguard: Safeguard) -> str | None:
    """The first target that some table has a hook for, and that the drill did not reach there."""
    import tempfile
    from pathlib import Path

    _is_drilling.set(True)
    reached: set[tuple[Hooks, str]] = set()
    active = Hooks.all_active()
    with library_hooks.noting(reached), tempfile.TemporaryDirectory(prefix="tidegraph-") as folder:
        from tidegraph.integrations.safeguards import drills  # which imports Dask and NumPy

        for step in getattr(drills, safeguard.drill)(Path(folder)):
            for wanted in step:
                for table in active:
                    own = table.targets.keys() & set(wanted.split(" | "))
                    if own and not any((table, target) in reached for target in own):
                        return " or ".join(sorted(own))
            reached.clear()
    return next((x for x in safeguard.wrapped if any(table.lacks(x) for table in active)), None)


def _enter(safeguards: list[Safeguard], original: Any, /, *args: Any, **named: Any) -> Any:
    due = [x for x in safeguards if _is_due(x) and (not x.applies or x.applies(*args, **named))]
    if due and inspect.iscoroutinefunction(original):
        return _enter_later(due, functools.partial(original, *args, **named))
    for safeguard in due:
        require(safeguard)
    return original(*args, **named)


async def _enter_later(due: list[Safeguard], call: Any) -> Any:
    """The drill may need the loop that this runs in, and every thread of that loop's pool."""
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    with contextlib.ExitStack() as stack:
        stack.callback((pool := ThreadPoolExecutor(1)).shutdown, wait=False)
        for safeguard in due:
            await asyncio.wrap_future(pool.submit(require, safeguard))
    return await call()


class _Entries(Hooks):
    """Hooks on the functions that begin guarded operations, where a release is untested."""

    def __init__(self, process: Process) -> None:
        self._guarded = defaultdict[tuple[str, str], list[Safeguard]](list)
        hooks = defaultdict[str, dict[str, Hook]](dict)
        for safeguard in SAFEGUARDS:
            for entry in safeguard.entries * (process in safeguard.processes):
                module, _, name = entry.partition(":")
                (guarded := self._guarded[module, name]).append(safeguard)
                hooks[module][name] = functools.partial(_enter, guarded)
        super().__init__(dict(hooks))

    def _install_one(self, module_name: str, module: ModuleType, name: str, hook: Hook) -> None:
        if not any(map(_untested, self._guarded[module_name, name])):
            return
        holder, _, attribute = name.rpartition(".")
        owner = getattr(module, holder, None)
        if isinstance(owner, type) and attribute not in vars(owner) and hasattr(owner, attribute):
            setattr(owner, attribute, getattr(owner, attribute))  # its base's name may be private
        super()._install_one(module_name, module, name, hook)


_entries: Final = functools.cache(_Entries)
