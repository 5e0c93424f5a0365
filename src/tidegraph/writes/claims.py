"""Make graphs that write the same file, table or Zarr cell take turns, whichever client sent them.

The scheduler grants each turn, and ends it with its graph. Whoever has one then creates its
``fences``, and removes those that earlier graphs have left on the same targets.

A scheduler knows nothing of other clusters, nor of two mounts of one folder. So each fence also
lists what will be written in its folder, and ``rivals`` waits for any that is in use. What is not a
folder that we can write (a bucket, a table) is listed in this machine's temporary folder.
"""

import contextlib
import copy
import json
import os
import tempfile
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from contextvars import ContextVar
from typing import Final, Protocol

from tidegraph.errors import GraphLost, SchedulerUnavailable
from tidegraph.filesystem import anchors, fencing, homes
from tidegraph.filesystem.fencing import Fences, Following
from tidegraph.protocol.targets import Box, Targets
from tidegraph.protocol.turns import Caution, Exposure, Risk
from tidegraph.writes import addresses, cleanup, interrupts, rivals, skeletons, staging

_STOPPING_SECONDS: Final = 1.0  # for a worker that has heard of a graph's end to kill its runs
_POLL_SECONDS: Final = 0.02
LOST: Final = "this call lost its turn to write to another writer: check its target"
_WHAT_IS_CLAIMED: Final = (
    *("name", "has_zarr", "_exposed", "_emptied", "_of_runs", "_of_granted"),
    *("_boxes", "_trees", "_data_sets", "_wanted", "_unfenced", "_places", "only_writes"),
)

_held: Final[set["Claims"]] = set()
_guard: Final = threading.RLock()  # taken itself: Ctrl-C can part a condition from its ``with``
_released: Final = threading.Condition(_guard)
_enclosing: Final = ContextVar[tuple[str, ...]]("enclosing", default=())


class Scheduler(Protocol):
    """The turns of one session."""

    lease: float

    def take(
        self, name: str, targets: Targets, unfenced: bool, exposure: Exposure, within: list[str]
    ) -> tuple[str, Caution]:
        """Wait for the turn, and give the cluster's name. Raises ``TargetInDoubt``."""

    def tops(self, folders: list[str]) -> Collection[str]:
        """Those at or above these, out of which some worker cannot rename a file."""

    def venture(self, name: str, risk: Risk) -> None: ...
    def is_held(self, name: str) -> bool: ...
    def require(self, name: str, *, is_fenced: bool) -> None: ...
    def end(self, name: str) -> None: ...


class Claims:
    """All that one graph will write."""

    def __init__(self) -> None:
        self.name = f".tidegraph-{uuid.uuid4().hex[:16]}"
        self.has_zarr = False
        self.has_unknown = self.lifts_early = self.appends = False  # as in ``Fences``
        self.repeated: set[str] = set()  # likewise
        self.followed: tuple[tuple[str, ...], tuple[Following, ...]] = (), ()  # by folder
        self.only_writes = False  # a search of its graph has found no read of its Zarr arrays
        self.is_sent = False  # or is about to be
        self.gives_way = False  # its call has only a graph left to run, with a turn of its own
        self.is_relieved = False  # by that turn
        self.scheduler: Scheduler | None = None  # once it has been asked
        self.targets = addresses.as_targets({}, ())  # likewise
        self.caution = Caution()  # likewise
        self._exposed: dict[str, Box] = {}  # by address. These four are as in ``Exposure``
        self._emptied: set[str] = set()
        self._of_runs = self._of_granted = Risk.NONE
        self._ventured = Risk.NONE  # by this process
        self._boxes: dict[str, Box] = {}  # by address
        self._trees: set[str] = set()
        self._data_sets: set[str] = set()
        self._wanted: dict[str, dict[str, Box]] = defaultdict(dict)  # by folder, then by name
        self._unfenced: dict[str, Box] = {}
        self._fenced_for: dict[
            str, tuple[str, str | None]
        ] = {}  # real paths, and the folders to fence
        self._places: dict[str, str] = {}  # by folder: its stand-in, once it has had one
        self._opened: dict[str, str] = {}  # the same by real folder, of those that it has made
        self._tops: set[str] = set()  # as its scheduler has said
        self._lock = rivals.Lock()
        self._temporary = "/tmp" if _is_writable("/tmp") else tempfile.gettempdir()
        self._lingering: threading.Timer | None = None

    def __bool__(self) -> bool:
        return bool(self._boxes or self._trees or self.has_zarr)

    def __reduce__(self) -> tuple[object, ...]:
        """A copy claims the same, under the same name, and has yet to be taken."""
        return _with_fields, ({name: getattr(self, name) for name in _WHAT_IS_CLAIMED},)

    def add(self, folder: str, name: str, box: Box | None = None) -> None:
        """Claim a file in a folder of this machine, or with no name a box of the array there."""
        if folder not in self._fenced_for:
            self._fenced_for[folder] = os.path.realpath(folder), _fenced_for(folder)
        real, home = self._fenced_for[folder]
        address = os.path.join(real, name) if name else real
        if home is None:
            self.add_unfenced(address, box)
            return
        _widen(self._boxes, address, box)
        _widen(self._wanted[home], name if home == folder else os.path.relpath(address, home), box)

    def add_unfenced(self, address: str, box: Box | None = None) -> None:
        """Claim what no fence can keep a run from writing."""
        if "://" in address:
            address = addresses.of(address)
        _widen(self._boxes, address, box)
        _widen(self._unfenced, f"{addresses.hashed(address):x}", box)

    def expose(
        self,
        address: str,
        risk: Risk = Risk.NONE,
        box: Box | None = None,
        *,
        runs_once: bool = False,
    ) -> None:
        """Say that a late request could change this, and what risk the graph's own runs are."""
        _widen(self._exposed, address, box)
        self._of_granted = max(self._of_granted, risk)
        self._of_runs = max(self._of_runs, Risk.NONE if runs_once else risk)

    def empty(self, address: str) -> None:
        """Say that all below it will be absent, but for what is exposed."""
        self._emptied.add(address)

    def venture(self, risk: Risk | None = None) -> None:
        """This process is about to send requests of its own, by default like its graph's."""
        risk = self._of_runs if risk is None else risk
        if risk > self._ventured and self.scheduler is not None:
            self.scheduler.venture(self.name, risk)
            self._ventured = max(self._ventured, risk)

    def _rest(self) -> None:
        """Its own requests have been answered, so a pause from now on leaves nothing in doubt."""
        if self._ventured and self.scheduler is not None:
            self._ventured = Risk.NONE
            self.scheduler.venture(self.name, Risk.NONE)

    def add_tree(self, address: str) -> None:
        """Claim all that is in or below a folder, or a URL."""
        self._trees.add(address)

    def add_data_set(self, address: str) -> None:
        """Claim a tree that is written in a folder for each partition, and show it to others."""
        if address in self._data_sets:
            return
        if addresses.is_local(address) and _fenced_for(address) == address:
            self._wanted[address][rivals.ALL] = []
        self._data_sets.add(address)
        self.add_tree(address)

    def folder_over(self, path: str) -> str | None:
        """The nearest above this real path that has a fence."""
        return next((folder for folder in addresses.above(path) if folder in self._wanted), None)

    def fence_over(self, path: str) -> str | None:
        return None if (folder := self.folder_over(path)) is None else self.fence_for(folder)

    def fence_for(self, folder: str) -> str:
        return os.path.join(self._places.get(folder, folder), self.name)

    def stands(self, folder: str) -> bool:
        return anchors.holds(self.fence_for(folder), folder)

    def placed(self, staging_folder: str) -> str:
        return fencing.placed(staging_folder, self.by_folder)

    @property
    def folders(self) -> list[str]:
        return list(self._wanted)

    @property
    def by_folder(self) -> dict[str, str]:
        return {folder: self.fence_for(folder) for folder in self._wanted}

    @property
    def fences(self) -> list[str]:
        return list(self.by_folder.values())

    @property
    def own_folders(self) -> list[str]:
        """All that is to be removed at its end."""
        return list(map(self._made_for, self._wanted))

    @property
    def fenced(self) -> dict[str, set[str]]:
        """By folder, its claimed entries. A blank stands for all of them."""
        return {x: {name.partition("/")[0] for name in own} for x, own in self._wanted.items()}

    @property
    def has_unfenced(self) -> bool:
        return bool(self._unfenced)

    @property
    def addresses(self) -> set[str]:
        return {*self._boxes, *self._trees}

    @property
    def regions(self) -> dict[str, Box]:
        return {address: box for address, box in self._boxes.items() if box}

    def covers(self, address: str) -> bool:
        """Whether it is in or below a claimed tree."""
        return any(f"{address}/".startswith(f"{tree}/") for tree in self._trees)

    @property
    def tree_names(self) -> set[str]:
        return set(map(os.path.basename, self._trees))

    def for_executors(self) -> Fences:
        kinds = self.has_zarr, self.has_unfenced, self.has_unknown
        followed = tuple(map(self.fence_for, self.followed[0])), self.followed[1]
        fences = Fences(self.by_folder, *kinds, *followed, self.caution, self.lifts_early)
        return fences._replace(appends=self.appends, repeated=tuple(sorted(self.repeated)))

    def take(
        self,
        scheduler: Scheduler | None,
        *,
        is_away: bool = False,
        look: Callable[[], None] | None = None,
    ) -> None:
        """Wait for this graph's turn. With no scheduler, only other clusters' ways are used.

        If it only ``is_away``, it may come back with a graph that those ways take for dead.
        ``look`` is called when nobody can write: no rival, and no earlier run under this name.
        """
        within = list(_enclosing.get())
        self.targets = targets = addresses.as_targets(self._boxes, self._trees)
        with _guard:  # which may be on other clusters
            _released.wait_for(
                lambda: not any(x.name not in within and self._meets(x) for x in _held)
            )
            outer = [x for x in _held if x.name in within]
        self.scheduler, cluster = scheduler, ""
        if is_away:
            self._require_unclaimed({x.name for x in (self, *outer)})
        if scheduler is not None:
            for claims in outer:
                claims._rest()
            if named := {*self._wanted, *map(os.path.realpath, self._wanted)}:
                self._tops = set(map(os.path.realpath, scheduler.tops(sorted(named))))
            exposed = addresses.as_targets(self._exposed, self._emptied)
            asked = targets, self.has_unfenced, Exposure(exposed, self._of_runs, self._of_granted)
            cluster, self.caution = scheduler.take(self.name, *asked, within)
        is_held = scheduler.is_held if scheduler else lambda _: False
        owner = rivals.Owner(cluster, time.time())
        if look is None:
            self._outlast_rivals(owner, is_held, outer)
        else:
            with contextlib.closing(copy.copy(self)) as proxy:
                proxy.name, proxy._places, proxy._tops = Claims().name, {}, self._tops
                proxy._outlast_rivals(owner, is_held, [*outer, self])
                look()
                self._outlast_rivals(owner, is_held, [*outer, proxy])
                proxy.require_held()
        with _guard:
            _held.add(self)
        if scheduler is not None:  # it may have been granted, and lost, during a pause
            scheduler.require(self.name, is_fenced=False)
        for claims in outer:  # what was done or seen under those may since have been undone
            claims.require_held()

    def require_held(self) -> None:
        """Raise if another writer may have had a turn since, as when this process was paused."""
        is_held = self.scheduler is None or self.scheduler.is_held(self.name)
        if not (is_held and all(map(self.stands, self._wanted))):
            raise GraphLost(LOST)

    def relieve(self) -> None:
        """This graph has its turn, so its call needs none. No writer can have come between."""
        with _guard:
            outer = [x for x in _held if x.gives_way and x.name in _enclosing.get()]
        for claims in outer:
            claims.is_relieved = True
            claims.close()

    @interrupts.contextmanager
    def enclosing(self) -> Iterator[None]:
        """The claims that this thread takes in the block do not wait for this one."""
        token = _enclosing.set((*_enclosing.get(), self.name))
        try:
            yield
        finally:
            _enclosing.reset(token)

    def detach(self) -> None:
        """The graph is to outlive this process, so its fences must too."""
        for folder in self.own_folders:
            cleanup.forget(folder)
        self._leave_turn()

    def release(self, *, may_yet_write: bool = False) -> None:
        """Stop the graph's runs from writing. Any that cannot be stopped get a lease."""
        for folder in self.own_folders:
            skeletons.close_folder(folder)
        if may_yet_write and self.is_sent and self._unfenced and self.scheduler is not None:
            seconds = self.scheduler.lease + _STOPPING_SECONDS
            self._lingering = threading.Timer(seconds, self._unlock)
            self._lingering.daemon = True
            self._lingering.start()

    def let_go(self) -> None:
        """Any fences that have not been released stay, for a detached graph."""
        try:
            self._let_go()
        except BaseException:  # after Ctrl-C, later writes must not wait for ever
            self._let_go()
            raise

    def close(self) -> None:
        """Release and let go, for claims under which no graph was sent."""
        try:
            self.release()
        finally:
            self.let_go()

    def _let_go(self) -> None:
        self._leave_turn()
        if self._lingering is None or not self._lingering.is_alive():
            self._unlock()
        with _guard:
            _released.notify_all()

    def _meets(self, other: "Claims") -> bool:
        pair = self, other
        is_unknown = any(x.has_unknown for x in pair) and all(x.has_zarr for x in pair)
        return is_unknown or self.targets.meets(other.targets)

    def _leave_turn(self) -> None:
        if self.scheduler is not None:
            self.scheduler.end(self.name)

    def _unlock(self) -> None:
        self._withdraw(only_unfenced=True)
        with _guard:
            _held.discard(self)
            _released.notify_all()

    def _withdraw(self, *, only_unfenced: bool = False) -> None:
        made = [] if only_unfenced else self.own_folders
        if self._unfenced and not (only_unfenced and self._temporary in self._wanted):
            made.append(self._made_for(self._temporary))
        for folder in made:
            skeletons.close_folder(folder)
        self._lock.close()

    def _outlast_rivals(
        self, owner: rivals.Owner, is_held: rivals.IsHeld, outer: list["Claims"]
    ) -> None:
        """Of two that see each other, the younger withdraws, and the older waits where it is."""
        wanted = dict(self._wanted)
        if self._unfenced:
            wanted[self._temporary] = wanted.get(self._temporary, {}) | self._unfenced
        data_sets = filter(addresses.is_local, self._data_sets)
        watched = self._around(wanted, [x for own in data_sets for x in rivals.partitions(own)])
        watch = rivals.Watch(owner, is_held, self.scheduler.lease if self.scheduler else None)
        while True:
            for folder, boxes in wanted.items():
                self._declare(folder, boxes, owner)
            found = rivals.find(watched, {x.name for x in (self, *outer)})
            for claims in outer if found else ():  # the rival may be waiting for one of those
                claims._lock.insist()
            if older := [fence for fence in found if watch.must_yield(fence, self.name)]:
                self._withdraw()
                watch.outlast(older)
            elif watch.outlast(found, self.name):
                return

    def _require_unclaimed(self, own: set[str]) -> None:
        trees = filter(addresses.is_local, self._trees)
        watched = self._around(self._wanted, [x for tree in trees for x in rivals.nodes(tree)])
        is_claimed = any(map(rivals.is_a_clusters, rivals.find(watched, own)))
        if is_claimed or any(map(addresses.is_remote, self.addresses)):
            raise SchedulerUnavailable(
                "nothing was written: the scheduler is away, and a job may be writing this target"
            )

    def _around(
        self, wanted: dict[str, dict[str, Box]], below: list[str]
    ) -> dict[str, dict[str, Box]]:
        parents = {os.path.dirname(x) for x in self._boxes if addresses.is_local(x)}
        parents.update(map(os.path.realpath, self._wanted))
        return rivals.around(wanted, parents, list(filter(addresses.is_local, self._trees)), below)

    def _made_for(self, folder: str) -> str:
        has_stand_in = self._places.get(folder, folder) != folder
        return homes.whole(self._places[folder]) if has_stand_in else self.fence_for(folder)

    def _declare(self, folder: str, boxes: dict[str, Box], owner: rivals.Owner) -> None:
        real = os.path.realpath(folder)
        place = self._opened.get(real)  # one folder may have two paths
        if place is None or not os.path.exists(os.path.join(place, self.name)):
            place = self._opened[real] = self._open(folder, real, owner)
        self._places[folder] = place
        fence = self.fence_for(folder)
        with open(draft := staging.temporary(fence), "w") as file:
            json.dump(rivals.claim_in(fence) | boxes, file)
        os.replace(rivals.show(draft), os.path.join(fence, rivals.CLAIM))

    def _open(self, folder: str, real: str, owner: rivals.Owner) -> str:
        """Make its fence, and give the folder that has that."""
        if (earlier := self._places.get(folder)) and earlier != folder:
            staging.discard(self._made_for(folder))
        stand_in = homes.make_stand_in(real, rivals.veiled(self.name), self._tops)
        self._places[folder] = place = stand_in or folder
        cleanup.watch(self._made_for(folder))
        if not os.path.exists(fence := self.fence_for(folder)):
            staging.create(fence, is_readable=True)  # by others, who may have to wait for it
            if place != folder:
                anchors.tie(fence, folder, homes.levels_above(place, real))
            self._lock.put_in(fence, owner)
        return place


def _with_fields(fields: dict[str, object]) -> Claims:
    vars(claims := Claims()).update(fields)
    claims._places = dict(claims._places)
    return claims


def under_way() -> list[Claims]:
    """Those of this process's graphs that have been sent, and have not ended."""
    with _guard:
        sent = [x for x in _held if x.is_sent and x._lingering is None]
    return [x for x in sent if x.name not in _enclosing.get()]


def await_end(claims: list[Claims]) -> None:
    with _guard:
        _released.wait_for(lambda: set(under_way()).isdisjoint(claims))


def await_file(path: str) -> None:
    """One that a worker replaces only until it is in place, since its graph may write others."""
    if not skeletons.is_for_a_worker(path):
        await_end([x for x in under_way() if path in x.addresses])
    while skeletons.is_outgoing(path) and any(path in x.addresses for x in under_way()):
        time.sleep(_POLL_SECONDS)


def _widen(boxes: dict[str, Box], name: str, box: Box | None) -> None:
    """One array may be claimed twice, by two paths."""
    boxes[name] = (box or []) if boxes.get(name, box) == box else []


def _is_writable(folder: str) -> bool:
    return os.access(folder, os.R_OK | os.W_OK | os.X_OK)


def _fenced_for(folder: str) -> str | None:
    """A writer may make a folder that is missing, so the nearest one above has its fence."""
    while not os.path.lexists(folder) and (parent := os.path.dirname(folder)) != folder:
        folder = parent
    return folder if os.path.isdir(folder) and _is_writable(folder) else None


os.register_at_fork(after_in_child=_held.clear)
