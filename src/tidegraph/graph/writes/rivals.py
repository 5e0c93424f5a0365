"""Tell whether another graph's fence is in use, and remove it if it is not.

For a graph of the same cluster, the scheduler says. One of another cluster counts while its client
keeps a file in the fence locked, and goes on touching it. That only saves a live graph from
failing, so nothing goes wrong on a file system that ignores locks.

A concealed fence has attributes in place of files (``recipes.permits``). Its client touches those
only when a rival asks, since ``tar`` fails if a folder's attributes change while it is being read.
In a sticky folder only the owner can ask, so if others may write there it touches them unasked.
"""

import atexit
import contextlib
import fcntl
import itertools
import json
import os
import re
import stat
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Final, NamedTuple

from tidegraph.graph.recipes import permits
from tidegraph.graph.writes import addresses, staging
from tidegraph.protocol.targets import Box, meet

IsHeld = Callable[[str], bool]  # whether the scheduler has a turn of this name

CLAIM, _LOCK = "claim", "lock"  # the files in a fence
ALL: Final = "/"  # the name of every file in a folder
_FENCE: Final = re.compile(r"\.tidegraph-[0-9a-f]{16}")
_POLL_SECONDS: Final = 0.05
_TOUCH_SECONDS: Final = 1.0
_UNASKED_EVERY: Final = 5  # touches
_LEAST_SILENCE: Final = 30.0  # seconds
_LONGEST_BRIEF: Final = 200  # characters. On ext4, all a folder's attributes share 4 KiB

_locks: Final[set["Lock"]] = set()


class Owner(NamedTuple):
    cluster: str
    since: float


class _Record(NamedTuple):
    """What a concealed fence has in place of its files."""

    owner: Owner
    claim: dict[str, Box]
    disk: str  # these two tell its folder from a copy, which may have the same attributes
    inode: int


class Lock:
    """One client's hold on the fences of one graph."""

    def __init__(self) -> None:
        self._descriptors: dict[str, int] = {}  # by path
        self._concealed: dict[str, _Record] = {}  # by fence
        self._anchors: dict[str, int] = {}  # a folder with one of those, so as to follow its moves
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

    def conceal(self, fence: str) -> bool:
        """Give it its attributes, so that the folder can go. False if there is no room for them."""
        if fence in self._concealed:
            return True
        record = _Record(_owner_of(fence), brief(claim_in(fence), fence), *_identity(fence))
        self._concealed[fence] = record
        if not permits.grant(fence, {permits.CLAIM: json.dumps(record), permits.PULSE: 0}):
            del self._concealed[fence]
        elif not self._anchors:
            self._anchors[os.path.dirname(fence)] = os.open(os.path.dirname(fence), os.O_RDONLY)
        return fence in self._concealed

    def retreat(self, remaining: list[str]) -> None:
        """Have no file open in a concealed fence, which NFS could then not remove."""
        for path in [x for x in self._descriptors if os.path.dirname(x) in self._concealed]:
            for fence in remaining:  # whose lock may be the same file
                with contextlib.suppress(OSError):
                    os.rename(path, moved := staging.temporary(fence))
                    self._descriptors[moved] = self._descriptors.pop(path)
                    break
            else:
                os.close(self._descriptors.pop(path))

    def insist(self) -> None:
        """Pass for the oldest, so that whoever waits for these fences withdraws meanwhile."""
        for fence, (owner, *rest) in self._concealed.items():
            permits.write(fence, permits.CLAIM, json.dumps([owner._replace(since=0.0), *rest]))
        for descriptor in self._descriptors.values():
            text = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
            oldest = Owner(*json.loads(text))._replace(since=0.0)
            os.pwrite(descriptor, json.dumps(oldest).encode().ljust(len(text)), 0)

    def moves(self) -> list[tuple[str, str]]:
        """The old path and the new of each folder that has been renamed with one of the fences."""
        found = []
        for path, descriptor in (self._descriptors | self._anchors).items():
            with contextlib.suppress(OSError):
                if not os.path.exists(path):
                    old, new = os.path.realpath(path), os.readlink(f"/proc/self/fd/{descriptor}")
                    while os.path.basename(old) == os.path.basename(new) != "":
                        old, new = os.path.dirname(old), os.path.dirname(new)
                    found.append((f"{old}/", f"{new}/"))
        return found

    def close(self) -> None:
        with contextlib.suppress(RuntimeError):
            self._closed.release()
        _locks.discard(self)
        for opened in (self._descriptors, self._anchors):
            while opened:
                os.close(opened.popitem()[1])
        for fence in list(self._concealed):
            with contextlib.suppress(OSError):
                permits.remove(fence, permits.PULSE)
        self._concealed = {}

    def _touch(self, closed: "threading.Lock") -> None:
        turns = itertools.cycle(range(_UNASKED_EVERY, 0, -1))
        while not closed.acquire(timeout=_TOUCH_SECONDS):
            is_due = next(turns) == 1
            for path in list(self._descriptors):
                with contextlib.suppress(OSError):
                    os.utime(path)
            for fence in list(self._concealed):
                pulse = _pulse_of(fence)
                if pulse is not None and (pulse % 2 or (is_due and _has_mute_rivals(fence))):
                    permits.write(fence, permits.PULSE, (pulse | 1) + 1)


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
        if not permits.stands(fence):
            return False
        if self._owner.cluster and _owner_of(fence).cluster == self._owner.cluster:
            return self._is_held(os.path.basename(fence))
        with contextlib.suppress(OSError), open(os.path.join(fence, _LOCK)) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return self._is_recent(fence, os.fstat(file.fileno()).st_mtime_ns)
        if (pulse := _pulse_of(fence)) is None or _is_copy(fence):
            return False
        if not pulse % 2:
            permits.write(fence, permits.PULSE, pulse + 1)
        return self._is_recent(fence, pulse | 1)

    def _is_recent(self, fence: str, sign: int) -> bool:
        if self._touched.get(fence, (None,))[0] != sign:
            self._touched[fence] = sign, time.monotonic()
        return time.monotonic() - self._touched[fence][1] < self._silence


def around(
    wanted: Mapping[str, dict[str, Box]],
    homes: Iterable[str],
    trees: list[str],
    below: list[str],
) -> dict[str, dict[str, Box]]:
    """What to ``find``, since a fence in a folder above or below may claim the same files."""
    watched = defaultdict[str, dict[str, Box]](dict, {k: dict(v) for k, v in wanted.items()})
    for folder in (*trees, *below):
        watched[folder][ALL] = []
    for inner in {x for own in (*homes, *trees) for x in (own, *addresses.above(own))}:
        for folder in addresses.above(inner):
            watched[folder][inner[len(folder) :].lstrip("/")] = []
    for tree in trees:
        for folder in addresses.above(tree):
            watched[folder][f"{tree[len(folder) :].lstrip('/')}/"] = []
    near = {*wanted, *trees, *map(os.path.dirname, trees)}
    return {k: v for k, v in watched.items() if k in near or os.access(k, os.W_OK)}


def find(
    wanted: Mapping[str, dict[str, Box]], own: set[str], is_held: IsHeld = lambda _: False
) -> list[str]:
    """Others' fences that claim what is wanted in each folder."""
    found = []
    for folder, boxes in wanted.items():
        with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            names = *os.listdir(folder), *permits.names_in(folder)  # in the order of its two forms
            for name in set(filter(_FENCE.fullmatch, names)) - own:
                claim = claim_in(fence := os.path.join(folder, name)).items()
                met = [claimed for claimed, box in claim if _is_wanted(claimed, box, boxes)]
                # The scheduler has compared the very names that a brief claim only covers.
                if met and not (met[0].endswith(_place(fence)) and is_held(name)):
                    found.append(fence)
    return found


def _is_wanted(name: str, box: Box, boxes: dict[str, Box]) -> bool:
    """A wanted name that ends in a slash stands for all that is below it."""
    if name == ALL or ALL in boxes or (name in boxes and meet(box, boxes[name])):
        return True
    if "\0" in name:  # from ``brief``
        first, last, ending, _ = name.split("\0")
        return any(first <= x <= last and _form(x).endswith(ending) for x in _entries(boxes))
    return any(f"{folder}/" in boxes for folder in addresses.above(name))


def brief(claim: dict[str, Box], fence: str) -> dict[str, Box]:
    """One that covers it, and fits in an attribute. Many names become a range, and their form."""
    if len(claim) == 1 or len(json.dumps(claim)) <= _LONGEST_BRIEF:
        return claim
    if "" in (names := _entries(claim)):
        return {ALL: []}
    ending = os.path.commonprefix([_form(name)[::-1] for name in names])[::-1]  # noqa: RUF071
    return {"\0".join([min(names), max(names), ending]) + _place(fence): []}


def _form(name: str) -> str:
    return "/" + re.sub(r"\d+", "0", name)


def _place(fence: str) -> str:
    """Stands for the path by which a scheduler knows its folder. Another mount has another."""
    return f"\0{addresses.hashed(os.path.realpath(os.path.dirname(fence))):x}"


def _entries(names: Iterable[str]) -> set[str]:
    return {name.partition("/")[0] for name in names}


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
    return record.claim if (record := _record_of(fence)) else {}


def show(path: str) -> str:
    """Let other users read it, who may have to wait for it."""
    with contextlib.suppress(OSError):
        mode = os.stat(path).st_mode
        os.chmod(path, stat.S_IMODE(mode) | (0o055 if stat.S_ISDIR(mode) else 0o044))
    return path


def _owner_of(fence: str) -> Owner:
    path = os.path.join(fence, _LOCK)
    with contextlib.suppress(OSError, ValueError, TypeError), open(path) as file:
        return Owner(*json.load(file))
    return record.owner if (record := _record_of(fence)) else Owner("", 0.0)


def _record_of(fence: str) -> _Record | None:
    with contextlib.suppress(ValueError, TypeError):
        owner, claim, disk, inode = json.loads(permits.read(fence, permits.CLAIM) or "")
        return _Record(Owner(*owner), dict(claim), disk, inode)
    return None


def _identity(fence: str) -> tuple[str, int]:
    with contextlib.suppress(OSError):
        folder = os.stat(os.path.dirname(fence))
        return f"{os.uname().nodename}:{folder.st_dev}", folder.st_ino
    return "", 0


def _is_copy(fence: str) -> bool:
    (disk, inode), record = _identity(fence), _record_of(fence)
    return record is not None and record.disk == disk and record.inode != inode


def _has_mute_rivals(fence: str) -> bool:
    with contextlib.suppress(OSError):
        mode = os.stat(os.path.dirname(fence)).st_mode
        return bool(mode & stat.S_ISVTX and mode & (stat.S_IWGRP | stat.S_IWOTH))
    return False


def _pulse_of(fence: str) -> int | None:
    pulse = permits.read(fence, permits.PULSE)
    return int(pulse) if pulse and pulse.isdigit() else None


def _revoke(fence: str) -> None:
    """Its graph's staging folders have names that begin with its own."""
    folder, name = os.path.split(fence)
    with contextlib.suppress(FileNotFoundError):
        for _ in range(2):  # its owner may wake, and conceal them, during the first pass
            entries = {*os.listdir(folder), *permits.names_in(folder)}
            for entry in sorted((x for x in entries if x.startswith(name)), reverse=True):
                # Another user's, in a sticky folder. So are the files that it could change.
                with contextlib.suppress(PermissionError):
                    staging.revoke(os.path.join(folder, entry))


@atexit.register
def _close_all() -> None:
    """Or another cluster would wait in vain for a detached job's client to answer."""
    for lock in list(_locks):
        lock.close()


def _disown() -> None:
    """A forked process must not keep its parent's locks."""
    for lock in list(_locks):
        lock._concealed = {}  # whose attributes are the parent's
        lock.close()


os.register_at_fork(after_in_child=_disown)
