"""Tell whether another cluster has had the targets of a *bare* fence, by what its write leaves.

A concealed fence is bare if its folder cannot have ``permits``. Nothing there then shows its claim,
so a writer of another cluster may go ahead. Hence a run that has made the fence first shows the
claim in it, and then looks for a rival's fence, for a claimed file that is newer than the call, and
for a folder that has been replaced. A rival that comes later sees the claim, and revokes the fence.

A graph knows its own files by the last digits of their times, so no death or restart can lose that.
"""

import contextlib
import functools
import json
import os
import re
import time
import zlib
from collections.abc import Iterable, Iterator
from typing import Final

from tidegraph.graph.recipes.fencing import Bare
from tidegraph.graph.writes import addresses, durability, rivals, sites, staging
from tidegraph.protocol.targets import Box, meet

_SIGNED: Final = 1_000_000  # ns: the most by which a file's time is moved back
_SECONDS_FOR_A_CHUNK: Final = 0.02  # between one executor's walks, while a fence comes and goes
_CHUNK: Final = re.compile(r"(c|\d+)([./]\d+)*")


def begin(fence: str, in_place: Iterable[str], *, settles: bool) -> Bare:
    """Note how things are, for a fence that is about to go."""
    owner, claim = rivals.owner_of(fence), rivals.claim_in(fence)
    folder = os.path.realpath(os.path.dirname(fence))
    names = [os.path.basename(x) for x in in_place if os.path.dirname(x) == folder]
    chunks = len([*_claimed_files(folder, claim)]) if settles and "" in claim else 0
    details = zlib.compress(json.dumps([owner, claim, names, chunks, sites.of(folder)]).encode())
    with contextlib.suppress(OSError):
        os.utime(fence)  # to read the file system's own clock
    return Bare((own := os.stat(fence)).st_uid, own.st_ctime_ns, settles, details)


class Traces:
    def __init__(self, fence: str, bare: Bare) -> None:
        self._fence, self._bare = fence, bare
        self._folder = os.path.realpath(os.path.dirname(fence))
        self._digits = addresses.hashed(os.path.basename(fence)) % _SIGNED
        owner, *details, site = json.loads(zlib.decompress(bare.details))
        self.owner, self._site = rivals.Owner(*owner), sites.Site(*site)
        self._claim, self._in_place, self._chunks = details
        self._next_walk = 0.0

    def has_folder(self) -> bool:
        return self._site.is_at(self._folder, self._bare.since)

    def admit(self, note: str, targets: list[str]) -> bool:
        """Whether a run may change these. ``note`` is a path for its claim, in its own folder."""
        names = [os.path.relpath(x, os.path.dirname(self._fence)) for x in targets]
        try:
            has_settled = os.path.exists(os.path.join(self._fence, rivals.CLAIM))
            # If it settles meanwhile, what was found is the other runs' work.
            if not (has_settled or self._open(note, names) or self._has_settled()):
                return False
        except FileNotFoundError:
            return False
        own = [x for x in names if _is_claimed(x, self._claim) and self._can_be_signed(x)]
        return all(map(self._is_own, self._newer(own)))

    def sign(self, path: str) -> None:
        """Where times have too few digits, a graph that may write it again dates it at its call."""
        with contextlib.suppress(OSError):
            read, written = (own := os.stat(path)).st_atime_ns, own.st_mtime_ns
            os.utime(path, ns=(read, written - (written - self._digits) % _SIGNED))
            if not (self._bare.settles or self._is_own(os.stat(path))):
                os.utime(path, ns=(read, self._bare.since))

    def last_use(self) -> int | None:
        """When the graph last wrote, or else was called. ``None`` if another has written since."""
        newer = self._newer(names := [*_claimed_files(self._folder, self._claim)])
        is_ours = all(map(self._is_own, newer)) if newer else len(names) >= self._chunks
        if not (is_ours and self.has_folder()):
            return None
        return max((own.st_ctime_ns for own in newer), default=self._bare.since)

    def _open(self, note: str, names: list[str]) -> bool:
        own = {x: self._claim[x] for x in ("", rivals.ALL, *names) if x in self._claim}
        _put(note, self._claim if self._bare.settles else own)
        if self.has_rival() or not self.has_folder() or self._is_written():
            return False
        if (
            self._bare.settles
        ):  # by renames, which fail if this is no longer the fence that was seen
            _put(lock := staging.temporary(os.path.dirname(note)), self.owner)
            os.rename(lock, os.path.join(self._fence, rivals.LOCK))
            os.rename(note, os.path.join(self._fence, rivals.CLAIM))
            staging.sync(self._fence, self._folder)
        return True

    def _has_settled(self) -> bool:
        return rivals.CLAIM in os.listdir(self._fence)  # NFS would remember that it was absent

    def has_rival(self) -> bool:
        def is_ours(name: str) -> bool:  # or has just gone
            return rivals.owner_of(f"{self._folder}/{name}").cluster in (self.owner.cluster, "")

        found = rivals.find({self._folder: self._claim}, {os.path.basename(self._fence)}, is_ours)
        return not all(map(self._was_left, found))

    def _was_left(self, fence: str) -> bool:
        """Whether the call found it dead, and could not remove it."""
        with contextlib.suppress(OSError):
            if (
                staging.is_sticky(self._folder)
                and (own := os.stat(fence)).st_uid != self._bare.user
            ):
                return own.st_ctime_ns <= self._bare.since
        return False

    def _is_written(self) -> bool:
        """Between writes, a task may change the files that are done, so each is judged in its turn.

        That would not do for a chunk, which a rival may have left absent for its fill value.
        """
        if not (self._bare.settles or ("" in self._claim and time.monotonic() > self._next_walk)):
            return False
        newer = self._newer(names := [*_claimed_files(self._folder, self._claim)])
        if self._bare.settles:
            return bool(newer) or len(names) < self._chunks
        if is_ours := all(map(self._is_own, newer)):
            self._next_walk = time.monotonic() + len(names) * _SECONDS_FOR_A_CHUNK
        return not is_ours

    def has_new_layout(self, trees: Iterable[str]) -> bool:
        """Whether metadata in these has been written since, which a call's graph leaves alone."""
        nodes = (node for tree in trees for node in rivals.nodes(tree))
        return bool(self._newer(f"{node}/{name}" for node in nodes for name in durability.METADATA))

    def _newer(self, names: Iterable[str]) -> list[os.stat_result]:
        found = []
        for name in names:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                found.append(os.stat(os.path.join(self._folder, name)))
        return [own for own in found if own.st_ctime_ns > self._bare.since]

    def _is_own(self, file: os.stat_result) -> bool:
        return file.st_mtime_ns % _SIGNED == self._digits or file.st_mtime_ns == self._bare.since

    def _can_be_signed(self, name: str) -> bool:
        """Only its owner can set a file's time, and a write in place keeps the owner."""
        written = self._newer([name] if name in self._in_place else [])
        return all(own.st_uid == os.stat(self._fence).st_uid for own in written)


of = functools.lru_cache(256)(Traces)


def _put(path: str, content: object) -> None:
    with open(path, "w") as file:
        file.write(json.dumps(content))
    rivals.show(os.path.dirname(rivals.show(path)))


def _is_claimed(name: str, claim: dict[str, Box]) -> bool:
    """A folder of chunks is, if any in it may be. A partition's files have the data set's names."""
    if "" in claim and _CHUNK.fullmatch(name):
        return meet(claim[""], [(int(x), int(x)) for x in re.findall(r"\d+", name)])
    return name in claim or (rivals.ALL in claim and os.path.basename(name) in claim)


def _claimed_files(top: str, claim: dict[str, Box]) -> Iterator[str]:
    if "" not in claim and rivals.ALL not in claim:
        yield from claim
        return
    for folder, below, files in os.walk(top):
        way = f"{folder}/"[len(top) + 1 :]
        below[:] = [x for x in below if "=" in x or _is_claimed(way + x, claim)]
        yield from (way + x for x in files if _is_claimed(way + x, claim))
