"""Tell whether another graph's fence is in use, and remove it if it is not.

For a graph of the same cluster, the scheduler says. One of another cluster counts while its client
keeps a file in the fence locked, and goes on touching it. That only saves a live graph from
failing, so nothing goes wrong on a file system that ignores locks.
"""

import contextlib
import fcntl
import hashlib
import json
import os
import re
import stat
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Final, NamedTuple

from tidegraph.filesystem import homes
from tidegraph.protocol.targets import Box, meet
from tidegraph.writes import addresses, staging

IsHeld = Callable[[str], bool]  # whether the scheduler has a turn of this name

CLAIM, _LOCK = "claim", "lock"  # the files in a fence
ALL: Final = "/"  # the name of every file in a folder
_FENCE: Final = re.compile(r"\.tidegraph-[0-9a-f]{16}")
_POLL_SECONDS: Final = 0.05
_TOUCH_SECONDS: Final = 1.0
_LEAST_SILENCE: Final = 30.0  # seconds

_locks: Final[set["Lock"]] = set()


class Owner(NamedTuple):
    cluster: str
    since: float


class Lock:
    """One client's hold on the fences of one graph."""

    def __init__(self) -> None:
        self._descriptors: dict[str, int] = {}  # by path
        self._closed = threading.Lock()  # once released. Ctrl-C can leave an event's own lock held

    def put_in(self, fence: str, owner: Owner) -> None:
        path = os.path.join(fence, _LOCK)
        for other in self._descriptors:  # a data set may have more arrays than we have descriptors
            with contextlib.suppress(OSError):
                return os.link(other, path)
        if not self._descriptors:
            self._closed = threading.Lock()
            self._closed.acquire()
            _locks.add(self)
            name, closed = "tidegraph-fences", self._closed
            threading.Thread(target=self._touch, args=(closed,), name=name, daemon=True).start()
        self._descriptors[path] = descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
        os.write(descriptor, json.dumps(owner).encode())
        show(path)
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        return None

    def insist(self) -> None:
        """Pass for the oldest, so that whoever waits for these fences withdraws meanwhile."""
        for descriptor in self._descriptors.values():
            text = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
            oldest = Owner(*json.loads(text))._replace(since=0.0)
            os.pwrite(descriptor, json.dumps(oldest).encode().ljust(len(text)), 0)

    def close(self) -> None:
        with contextlib.suppress(RuntimeError):
            self._closed.release()
        _locks.discard(self)
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _touch(self, closed: "threading.Lock") -> None:
        while not closed.acquire(timeout=_TOUCH_SECONDS):
            for path in list(self._descriptors):
                with contextlib.suppress(OSError):
                    os.utime(path)


class Watch:
    """Judges fences for one who has a turn."""

    def __init__(self, owner: Owner, is_held: IsHeld, lease: float | None) -> None:
        self._owner, self._is_held = owner, is_held
        self._silence = max(_LEAST_SILENCE, 2 * (lease or 0))
        self._touched: dict[str, tuple[int, float]] = {}  # a sign of life, and when that was new

    def must_yield(self, fence: str, own_name: str) -> bool:
        other = _owner_of(fence)
        theirs, ours = (other.since, os.path.basename(fence)), (self._owner.since, own_name)
        return theirs < ours and self._is_live(fence)

    def outlast(self, fences: list[str], own_name: str | None = None) -> bool:
        """Given the name of fences that are in place, give up if those must be withdrawn."""
        for fence in fences:
            while self._is_live(fence):
                if own_name and any(self.must_yield(other, own_name) for other in fences):
                    return False
                time.sleep(_POLL_SECONDS)
            # One that has gone may be made again, by an owner who only withdrew.
            if claim_in(fence) and not self._is_live(fence):
                _revoke(fence)
        return True

    def _is_live(self, fence: str) -> bool:
        if not os.path.isdir(fence):
            return False
        if self._owner.cluster and _owner_of(fence).cluster == self._owner.cluster:
            return self._is_held(os.path.basename(fence))
        with contextlib.suppress(OSError), open(os.path.join(fence, _LOCK)) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return self._is_recent(fence, os.fstat(file.fileno()).st_mtime_ns)
        return False

    def _is_recent(self, fence: str, sign: int) -> bool:
        if self._touched.get(fence, (None,))[0] != sign:
            self._touched[fence] = sign, time.monotonic()
        return time.monotonic() - self._touched[fence][1] < self._silence


def around(
    wanted: Mapping[str, dict[str, Box]],
    parents: Iterable[str],
    trees: list[str],
    below: list[str],
) -> dict[str, dict[str, Box]]:
    """What to ``find``, since a fence in a folder above or below may claim the same files."""
    watched = defaultdict[str, dict[str, Box]](dict, {k: dict(v) for k, v in wanted.items()})
    for folder in (*trees, *below):
        watched[folder][ALL] = []
    for inner in {x for own in (*parents, *trees) for x in (own, *addresses.above(own))}:
        for folder in addresses.above(inner):
            watched[folder][inner[len(folder) :].lstrip("/")] = []
    for tree in trees:
        for folder in addresses.above(tree):
            watched[folder][f"{tree[len(folder) :].lstrip('/')}/"] = []
    near = {*wanted, *trees, *map(os.path.dirname, trees)}
    return {k: v for k, v in watched.items() if k in near or os.access(k, os.W_OK)}


def find(wanted: Mapping[str, dict[str, Box]], own: set[str]) -> list[str]:
    """Others' fences that claim what is wanted in each folder."""
    places = [(x, folder) for x, folder, name in homes.stand_ins(wanted) if _FENCE.fullmatch(name)]
    fences = []
    for place, folder in (*places, *((x, x) for x in wanted)):  # in itself, if it had no home
        with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            fences += [(os.path.join(place, name), folder) for name in os.listdir(place)]
    return [
        fence
        for fence, folder in fences
        if _FENCE.fullmatch(name := os.path.basename(fence)) and name not in own
        if any(_is_wanted(*claimed, wanted[folder]) for claimed in claim_in(fence).items())
    ]


def veiled(name: str) -> str:
    """For its stand-in, which all can list. So only those who may list its folder find a fence."""
    return f".tidegraph-{hashlib.sha256(name.encode()).hexdigest()[:16]}"


def _is_wanted(name: str, box: Box, boxes: dict[str, Box]) -> bool:
    """A wanted name that ends in a slash stands for all that is below it."""
    if name == ALL or ALL in boxes or (name in boxes and meet(box, boxes[name])):
        return True
    return any(f"{folder}/" in boxes for folder in addresses.above(name))


def is_a_clusters(fence: str) -> bool:
    return bool(_owner_of(fence).cluster)


def nodes(root: str) -> Iterator[str]:
    """The folders of a tree, without those of Zarr's chunks."""
    for folder, below, files in os.walk(root):
        if ".zarray" in files or ("c" in below and not os.path.exists(f"{folder}/c/zarr.json")):
            below.clear()
        yield folder


def partitions(root: str) -> Iterator[str]:
    for folder, below, _ in os.walk(root):
        below[:] = [name for name in below if "=" in name]
        yield folder


def claim_in(fence: str) -> dict[str, Box]:
    """Empty if it has gone, or is yet to be made: then its owner is going to see ours."""
    with contextlib.suppress(OSError, ValueError), open(os.path.join(fence, CLAIM)) as file:
        return dict(json.load(file))
    return {}


def show(path: str) -> str:
    """Let other users read it, who may have to wait for it."""
    with contextlib.suppress(OSError):
        os.chmod(path, stat.S_IMODE(os.stat(path).st_mode) | 0o044)
    return path


def _owner_of(fence: str) -> Owner:
    path = os.path.join(fence, _LOCK)
    with contextlib.suppress(OSError, ValueError, TypeError), open(path) as file:
        return Owner(*json.load(file))
    return Owner("", 0.0)


def _revoke(fence: str) -> None:
    """Its graph's staging folders have names that begin with its own."""
    folder, name = os.path.split(fence)
    with contextlib.suppress(FileNotFoundError):
        for entry in sorted((x for x in os.listdir(folder) if x.startswith(name)), reverse=True):
            # Another user's, in a sticky folder. So are the files that it could change.
            with contextlib.suppress(PermissionError):
                staging.discard(os.path.join(folder, entry))
    with contextlib.suppress(OSError):  # a paused call may still have the draft of a file there
        while homes.whole(folder).endswith(veiled(name)):
            os.rmdir(folder)
            folder = os.path.dirname(folder)


def _disown() -> None:
    """A forked process must not keep its parent's locks."""
    for lock in list(_locks):
        lock.close()


os.register_at_fork(after_in_child=_disown)
