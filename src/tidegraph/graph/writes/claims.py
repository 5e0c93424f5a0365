"""Make graphs that write the same file, table or Zarr cell take turns, whichever client sent them.

Before a graph is sent, its client creates its ``fences``. Each lists what the graph will write in
that folder, and has a file that the client keeps locked. A client that finds another's *claim* on
the same thing waits for it. If the owner has gone, it removes that fence instead. So the lock only
saves a live graph from failing, and nothing goes wrong on a file system that ignores locks.

What is not a folder that we can write (a bucket, a table) is claimed in this machine's temporary
folder. No fence stops a run from writing it, so a graph that fails keeps that claim for a lease.
"""

import contextlib
import fcntl
import json
import os
import random
import re
import tempfile
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from typing import Final

import xxhash

from tidegraph.graph.writes import cleanup, skeletons, staging

Box = list[tuple[int, int]]
"""The first and last cell along each axis. With no axes, it is the whole of its target."""

_FENCE: Final = re.compile(r"\.tidegraph-[0-9a-f]{16}")
_CLAIM, _LOCK, _JOB = "claim", "lock", "job"  # the files in a fence
_POLL_SECONDS: Final = 0.05

_held: Final[set["Claims"]] = set()
_released: Final = threading.Condition()


class Claims:
    """All that one graph will write."""

    def __init__(self) -> None:
        self.name = f".tidegraph-{uuid.uuid4().hex[:16]}"
        self.has_zarr = False
        self._wanted: dict[str, dict[str, Box]] = defaultdict(dict)  # by folder, then by name
        self._unfenced: dict[str, Box] = {}
        self._addresses: set[str] = set()
        self._is_writable: dict[str, bool] = {}
        self._locks: dict[str, int] = {}  # descriptors, by path
        self._temporary = tempfile.gettempdir()
        self._lingering: threading.Timer | None = None

    def __bool__(self) -> bool:
        return bool(self._wanted or self._unfenced)

    def add(self, folder: str, name: str, box: Box | None = None) -> None:
        """Claim a file in a folder of this machine, or with no name a box of the array there."""
        if folder not in self._is_writable:
            self._is_writable[folder] = os.access(folder, os.R_OK | os.W_OK | os.X_OK)
        if self._is_writable[folder]:
            self._wanted[folder][name] = box or []
        else:
            self.add_unfenced(os.path.realpath(os.path.join(folder, name)), box)

    def add_unfenced(self, address: str, box: Box | None = None) -> None:
        self._addresses.add(address)
        # An address may have a password in it.
        self._unfenced[xxhash.xxh3_128_hexdigest(os.fsencode(address))] = box or []

    @property
    def fences(self) -> list[str]:
        return [os.path.join(folder, self.name) for folder in self._wanted]

    def take(self, is_running: Callable[[str], bool]) -> None:
        """Wait for this graph's turn. ``is_running`` is asked about detached jobs, by their id."""
        wanted = dict(self._wanted)
        if self._unfenced:
            wanted[self._temporary] = wanted.get(self._temporary, {}) | self._unfenced
        while wanted:
            for folder, boxes in wanted.items():
                self._declare(folder, boxes)
            rivals = [fence for claim in wanted.items() for fence in self._rivals(*claim)]
            for fence in rivals:
                if not _is_live(fence, is_running):
                    _revoke(fence)
            if not any(map(os.path.exists, rivals)):
                break
            self.release()  # or two graphs might each wait for the other
            while any(_is_live(fence, is_running) for fence in rivals):
                time.sleep(_POLL_SECONDS)
            time.sleep(random.uniform(0, _POLL_SECONDS))
        with _released:
            _held.add(self)

    def detach(self, job: str) -> None:
        """The graph is to outlive this process, so its fences must too."""
        for fence in self.fences:
            with contextlib.suppress(FileNotFoundError), open(f"{fence}/{_JOB}", "w") as file:
                file.write(job)
            cleanup.forget(fence)

    def release(self, linger: float = 0.0) -> None:
        """Stop the graph's runs from writing. Any that cannot be stopped get ``linger`` seconds."""
        for fence in self.fences:
            skeletons.close_folder(fence)
        if linger and self._unfenced:
            self._lingering = threading.Timer(linger, self._unlock)
            self._lingering.daemon = True
            self._lingering.start()
        self.let_go()

    def let_go(self) -> None:
        """Leave any fences standing, for a detached graph."""
        if self._lingering is None:
            self._unlock()

    def _unlock(self) -> None:
        if self._unfenced and self._locks:
            skeletons.close_folder(os.path.join(self._temporary, self.name))
        while self._locks:
            os.close(self._locks.popitem()[1])
        with _released:
            _held.discard(self)
            _released.notify_all()

    def _declare(self, folder: str, boxes: dict[str, Box]) -> None:
        fence = os.path.join(folder, self.name)
        if not os.path.exists(fence):  # one folder may have two paths
            self._lock(os.path.join(skeletons.open_folder(fence), _LOCK))
        with open(draft := staging.temporary(fence), "w") as file:
            json.dump(_claim_in(fence) | boxes, file)
        os.replace(draft, os.path.join(fence, _CLAIM))

    def _lock(self, path: str) -> None:
        for other in self._locks:  # a data set may have more arrays than we may have descriptors
            with contextlib.suppress(OSError):
                return os.link(other, path)
        self._locks[path] = descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        return None

    def _rivals(self, folder: str, boxes: dict[str, Box]) -> list[str]:
        names = set(filter(_FENCE.fullmatch, os.listdir(folder))) - {self.name}
        return [
            fence
            for fence in (os.path.join(folder, name) for name in names)
            if any(
                name in boxes and _meet(box, boxes[name]) for name, box in _claim_in(fence).items()
            )
        ]


def await_writers_under(address: str) -> None:
    """Wait for this process's graphs that write in or below a folder, or a URL."""
    prefixes = (f"{address.rstrip('/')}/", f"{os.path.realpath(address)}/")

    def is_written() -> bool:
        folders = (os.path.realpath(folder) for claims in _held for folder in claims._wanted)
        others = (other for claims in _held for other in claims._addresses)
        return any(f"{place}/".startswith(prefixes) for place in (*folders, *others))

    with _released:
        _released.wait_for(lambda: not is_written())


def _meet(one: Box, other: Box) -> bool:
    return all(a[0] <= b[1] and b[0] <= a[1] for a, b in zip(one, other, strict=False))


def _claim_in(fence: str) -> dict[str, Box]:
    """Empty if it has gone, or is yet to be made: then its owner is going to see ours."""
    with contextlib.suppress(OSError), open(os.path.join(fence, _CLAIM)) as file:
        return dict(json.load(file))
    return {}


def _is_live(fence: str, is_running: Callable[[str], bool]) -> bool:
    try:
        with open(os.path.join(fence, _LOCK)) as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except OSError:
        pass
    with contextlib.suppress(OSError), open(os.path.join(fence, _JOB)) as file:
        return is_running(file.read())
    return False


def _revoke(fence: str) -> None:
    """Its graph's staging folders have names that begin with its own."""
    folder, name = os.path.split(fence)
    for entry in sorted(os.listdir(folder), reverse=True):
        if entry.startswith(name):
            staging.discard(os.path.join(folder, entry))


def _disown() -> None:
    """A forked process must not keep its parent's locks."""
    for claims in _held:
        while claims._locks:
            os.close(claims._locks.popitem()[1])
    _held.clear()


os.register_at_fork(after_in_child=_disown)
