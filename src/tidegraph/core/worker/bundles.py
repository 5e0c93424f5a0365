"""The inputs of an exchange's merges.

A merge reads one part of every split. It gets them as one *bundle* from each worker that holds
splits, this one included. Merges of consecutive parts that are assigned together share their
bundles, so that reads and requests are large. A bundle is then a value like any that is fetched.

Only its size is not known beforehand. We guess that parts are equal, and the holder sends no bundle
that is much larger than the guess. It gives the size instead, and the bundle waits for memory.
"""

from collections import defaultdict
from typing import Final

from msgspec.structs import replace

from tidegraph.core.worker.abandoning import fail
from tidegraph.core.worker.holdings import PATIENCE, STAGING_SHARE, queue_fetch
from tidegraph.core.worker.state import (
    DEFERRED,
    ENDED,
    REMOTE,
    TO_WANTED,
    WANTED,
    Lane,
    Link,
    Run,
    Value,
    WorkerState,
)
from tidegraph.protocol.control import Assign, Directory, Failure, Peer, Slice
from tidegraph.protocol.names import FIRST_BUNDLE

GROUP_SHARE: Final = 1 / 16  # of the memory limit, for the bundles that merges share
GROUP_BYTES_PER_HOLDER: Final = 4 << 20  # each request costs both workers' loops a millisecond
GROUP_BYTES_PER_SPLIT: Final = 32 << 10  # longer reads are no cheaper
SLACK_SHARE: Final = 1 / 256  # of the memory limit, by which a group may pass 1.5 times its guess


class Group:
    """Merges that share their bundles."""

    def __init__(self, directory: Directory, first: int) -> None:
        self.name = 0  # until it has bundles
        self.directory = directory
        self.first, self.stop = first, first + 1  # parts
        self.bundles: list[Value] = []


def plan(w: WorkerState, lane: Lane, assign: Assign) -> dict[int, Group]:
    """A group for each input that is a barrier, by its position in the message."""
    known = lane.directories
    for new in assign.directories:
        known = lane.directories = {k: d for k, d in known.items() if d.barrier != new.barrier}
        known[new.assignment] = new
    rows = zip(assign.tasks, assign.input_counts, strict=True)
    readers = [task for task, count in rows for _ in range(count)]
    positions = [position for position, name in enumerate(assign.inputs) if name in known]
    wanted: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for position, part in zip(positions, assign.parts, strict=True):
        wanted[assign.inputs[position]].append((part, position))

    groups, large = {}, set(assign.large)
    for name, parts in wanted.items():
        directory = known[name]
        splits = sum(map(len, directory.splits)) // 8
        ample = max(GROUP_BYTES_PER_HOLDER * len(directory.holders), GROUP_BYTES_PER_SPLIT * splits)
        room = min(ample, GROUP_SHARE * w.settings.memory_limit)
        most = room * directory.merges // max(1, sum(directory.sizes))
        group = None
        for part, position in sorted(parts):
            alone = readers[position] in large
            if group is None or alone or part > group.stop or part - group.first >= most:
                group = Group(directory, part)
            group.stop = part + 1
            groups[position] = group
            if alone:
                group = None
    return groups


def claim(w: WorkerState, run: Run, group: Group) -> int:
    """Register a merge with its bundles. Returns the name that stands for them."""
    if not (group.bundles and group.bundles[0].readers):
        group.name = FIRST_BUNDLE + w.next_operation()
        group.bundles = _make_bundles(w, group)
    for value in group.bundles:
        value.readers[run.name] = run
    run.inputs += group.bundles
    run.gathers = (run.gathers or {}) | {group.name: [value.name for value in group.bundles]}
    return group.name


def _make_bundles(w: WorkerState, group: Group) -> list[Value]:
    directory, me, limit = group.directory, w.settings.worker, w.settings.memory_limit
    if me not in w.links:
        w.links[me] = Link(Peer(me, "", ""), PATIENCE * w.settings.lease)
    share = (group.stop - group.first) / directory.merges
    share = min(share, STAGING_SHARE * limit / max(1, sum(directory.sizes)))
    slack = SLACK_SHARE * limit / len(directory.holders)
    bundles = []
    for holder, size, splits, places in zip(
        directory.holders, directory.sizes, directory.splits, directory.places, strict=True
    ):
        name, guess = FIRST_BUNDLE + w.next_operation(), 1 + int(share * size)
        value = w.values[name] = w.value_type(name, REMOTE, guess, holder or me)
        most = int(1.5 * guess + slack) + 1
        value.slice = Slice(splits if holder else b"", places, group.first, group.stop, most)
        bundles.append(value)
    turn = me % len(bundles)  # so that workers do not all start with one holder
    return bundles[turn:] + bundles[:turn]


def resize(w: WorkerState, value: Value, size: int) -> None:
    """The holder of a bundle that is being fetched has said how large it is."""
    assert value.slice is not None
    w.incoming += size - value.size
    if value.pins:
        w.pinned += size - value.size
    value.size, value.slice = size, replace(value.slice, most=size)


def on_oversized(w: WorkerState, value: Value) -> None:
    value.state = TO_WANTED[value.state]
    w.oversized.append(value)
    w.counters["bundles larger than guessed"] += 1
    limit = w.settings.memory_limit
    for run in list(value.readers.values()):
        sized = [v for v in run.inputs if v.slice is None or v.slice.most == v.size]
        if run.state != ENDED and (size := sum([v.size for v in sized])) > limit:
            # Bundles that it shares may be large because of others. It comes back as ``large``.
            shared = any(v.slice and v.slice.stop - v.slice.first > 1 for v in sized)
            fail(w, run, Failure.TOO_BIG, 0 if shared else size)


def admit_oversized(w: WorkerState) -> None:
    """Fetch them all if they fit, and otherwise those of the oldest merge, which will make room."""
    waiting = [value for value in w.oversized if value.state == WANTED]
    w.oversized = []
    fit = w.pinned <= STAGING_SHARE * w.settings.memory_limit
    oldest = next((run.name for run in w.runs.values() if run.gathers and run.state != DEFERRED), 0)
    for value in waiting:
        if fit or oldest in value.readers:
            queue_fetch(w, value)
        else:
            w.oversized.append(value)
