"""How a state of format 3, 4 or 5 differs from today's, which reads it through these tables.

A change to what is saved needs one line here. ``tests/upgrade`` names any field that lacks it.
A record that gains a field at its end, with a default, needs none.

A scheduler that was stopped leaves no steps in its log, so its state opens whatever today's core
would decide. A killed one's steps must decide as they did, or the state is refused untouched.
A new policy that would decide otherwise can wait for the end of that replay, as
``Pool.has_seats`` does: ``ADDED`` switches it off, and ``adopt`` on.
"""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Final, TypeVar

import msgspec

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.model.graph import Trial
from tidegraph.core.scheduler.model.plan import Control
from tidegraph.eventlog import flat_pickle, snapshots
from tidegraph.runtime.scheduler.state import files
from tidegraph.runtime.scheduler.state.ledger import GraphEntry, Ledger
from tidegraph.version import VERSION

ADDED: Final[dict[str, Callable[[Any], object]]] = {
    "Attempts.own_faults": lambda _: {},
    "Cluster.arrivals": lambda _: [],
    "Cluster.awake": lambda old: dict(old.graphs),
    "Cluster.dormant": lambda _: {},
    "Cluster.heard_at": lambda old: old.now,
    "Cluster.pinged_at": lambda old: old.now,
    "Cluster.settled": lambda _: [],
    "Cluster.ticked_at": lambda old: old.now,
    "Attempts.writers": lambda _: {},
    "Cluster.working": lambda old: dict(old.graphs),
    "Copies.absence_until": lambda old: getattr(old, "absence", 0),
    "Copies.missing": lambda _: {},
    "Copies.offered_until": lambda _: {},
    "Copies.sheltered": lambda _: {},
    "Cuts.tripled": lambda _: set(),
    "Graph.started_at": lambda old: old.submitted_at,
    "Graph.trial": lambda _: Trial(),
    "Lending.changed": lambda _: [],
    "Lending.remade": lambda _: [],
    "Lending.withdrawn": lambda _: set(),
    "Pool.chores": lambda _: {},
    "Pool.control": lambda _: Control(),
    "Pool.exposed": lambda _: {},
    "Pool.handing": lambda _: {},
    "Pool.has_seats": lambda _: False,
    "Pool.in_line": lambda _: {},
    "Pool.lines": lambda _: {},
    "Pool.peak_rates": lambda _: {},
    "Pool.restoring": lambda _: {},
    "Pool.seats": lambda _: {},
    "Pool.vain_thefts": lambda _: {},
    "Queues.apart": lambda _: {},
    "Queues.is_inherited": lambda old: not hasattr(old, "apart"),
    "Queues.versions_for": lambda _: {},
    "Repairs.finishing": lambda _: {},
    "Repairs.forced": lambda _: set(),
    "Repairs.going_on": lambda _: {},
    "Repairs.replaced": lambda _: {},
    "Repairs.stops": lambda _: {},
    "User.finishing": lambda _: {},
    "User.stopping": lambda _: {},
}
"""The core's new fields, unless their classes have defaults. Each is given the old attributes."""

DROPPED: Final[set[str]] = {
    "Attempts.refusers",
    "Copies.absence",
    "Pool.handing_over",
    "Queues.wary_ticks",
    "Setback.lacked_library",
    "Unwinding",
    "User.unwinding",
    "Worker.doubted_ticks",
}
"""The core's fields that are gone, as ``Class.field``, and its classes, as ``Class``."""

RECORDS: Final[dict[str, Callable[..., object]]] = {}
"""Records that have changed otherwise, by their old names. Each is given the old fields in order.

It makes today's record. This covers the core's, and the ledger's entries.
"""

_FENCES, _STATES = 5, 19  # among the fields of an ``Environment``
_CONCEALED = 8  # and of its ``Fences``
_PLUGIN: Final = "tidegraph_dask_plugin"
_T = TypeVar("_T")


def load_snapshot(path: Path) -> Any:
    filled: list[tuple[object, dict[str, Any]]] = []
    classes = dict.fromkeys(DROPPED, flat_pickle.Inert) | RECORDS
    root = snapshots.load_changed(path, classes, filled.append)
    for shell, state in filled:
        dropped = _of(shell, DROPPED)
        for name in (name for name in state if name not in dropped):
            object.__setattr__(shell, name, state[name])
    for shell, state in filled:  # now that whatever each holds has its fields
        for name, full_name in _of(shell, ADDED).items():
            if name not in state:
                object.__setattr__(shell, name, ADDED[full_name](SimpleNamespace(**state)))
    return root


def _of(shell: object, names: Iterable[str]) -> dict[str, str]:
    """Those of its class and its bases, by their last parts."""
    kinds = {kind.__name__ for kind in type(shell).__mro__}
    return {x.partition(".")[2]: x for x in names if x.partition(".")[0] in kinds}


def decode(data: bytes, type: type[_T]) -> _T:
    """A ledger, or its entries."""
    changed = _with_records(msgspec.msgpack.decode(data))
    return msgspec.msgpack.decode(msgspec.msgpack.encode(changed), type=type)


def adopt(core: SchedulerCore, earlier: int) -> None:
    """Once the log is replayed. A graph keeps to its libraries, all but Tidegraph."""
    core.pool.has_seats = True
    for queues in (g.queues for g in core.graphs.values()):
        queues.is_inherited |= earlier == 3  # also if only the log had it
        queues.versions = queues.versions and _with_this_release(queues.versions)
        queues.versions_for = {n: _with_this_release(x) for n, x in queues.versions_for.items()}


def _with_this_release(versions: dict[str, str]) -> dict[str, str]:
    """Earlier ones also listed their plugin for Dask."""
    kept = (name for name in versions if name != _PLUGIN)
    return {name: VERSION if name == "tidegraph" else versions[name] for name in kept}


def user_data(
    state: Path, ledger: Ledger, logs: list[files.LogFile]
) -> Iterator[tuple[GraphEntry, list[msgspec.Raw]]]:
    """What is only in the logs. It is read as it is, so its records only ever gain fields."""
    for graph, payloads in files.logged_data(state, ledger, logs).items():
        yield ledger.graphs[graph], list(map(msgspec.Raw, payloads))


def conceals_fences(preamble: bytes) -> bool:
    """Whether a graph's fences began as extended attributes, which no executor reads now."""
    fences = _environment_in(preamble)[_FENCES]
    return bool(fences and fences[_CONCEALED])


def imports_again(preamble: bytes) -> bool:
    """Whether a graph only describes its user's modules, as 0.3.0's did.

    Nothing but a stored fingerprint can then show that a task finds them as they were.
    """
    states = next(iter(_environment_in(preamble)[_STATES:]), ())
    return any(name != _PLUGIN for name, *_ in states)


def _environment_in(preamble: bytes) -> Any:
    return msgspec.msgpack.decode(preamble.partition(b"\n")[2])[1]


def _with_records(old: Any) -> Any:
    match old:
        case [str(name), *fields] if name in RECORDS:
            return RECORDS[name](*map(_with_records, fields))
        case list():
            return list(map(_with_records, old))
        case dict():
            return {key: _with_records(value) for key, value in old.items()}
    return old
