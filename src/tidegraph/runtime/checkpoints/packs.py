"""A pack: one file with some values of one graph. Everything here that takes a file can block.

The values come first, end to end. Then comes an index, and last the index's length and signature.
The index names the pack, and has each value's assignment, size and SHA-256. So a file that was
damaged, cut short or put in another's place yields nothing, or only what is still right. Values
are unpickled, and the storage is shared, so the signature needs a key that only workers have.
"""

import hmac
import itertools
import os
import struct
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from hashlib import sha256
from io import BufferedReader
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

_FOOTER: Final = struct.Struct("<Q32s")
_LONGEST_INDEX: Final = 256 << 20
_READ_BYTES: Final = 4 << 20  # in a bucket, each read is a request
_NOBODY: Final = -1  # the assignment of what was written of a value that is left out

Progress = Callable[[], None]
"""Called between one operation on the file and the next. It raises ``OSError`` to give up."""

Sink = Callable[[bytes | memoryview], object]


def graph_folder(root: Path, epoch: int, graph: int) -> Path:
    return root / f"{epoch}-{graph}"


class PackName(NamedTuple):
    epoch: int
    graph: int
    pack: int

    def path(self, root: Path) -> Path:
        return graph_folder(root, self.epoch, self.graph) / f"{self.pack}.pack"

    def unfinished_path(self, root: Path) -> Path:
        return self.path(root).with_suffix(".part")


class Entry(NamedTuple):
    start: int
    size: int
    checksum: bytes


class _Index(msgspec.Struct, array_like=True):
    name: PackName
    assignments: list[int]
    sizes: list[int]
    checksums: list[bytes]


def _sign(key: bytes, index: bytes) -> bytes:
    return hmac.digest(hmac.digest(key, b"packs", "sha256"), index, "sha256")


def write(
    sink: Sink,
    key: bytes,
    name: PackName,
    assignments: list[int],
    pieces_of: Callable[[int], Iterable[memoryview]],
    progress: Progress,
) -> dict[int, int]:
    """Write the pack and give the sizes of its values, or raise ``OSError``.

    A value that ``pieces_of`` cannot give is left out, since the others may have no other copy.
    """
    index, sizes = _Index(name, [], [], []), {}
    for assignment in assignments:
        checksum, size = sha256(), 0
        for piece in _or_none(pieces_of, assignment):
            if piece is None:
                break
            progress()
            checksum.update(piece)
            sink(piece)
            size += piece.nbytes
        else:
            sizes[assignment] = size
        index.assignments.append(assignment if assignment in sizes else _NOBODY)
        index.sizes.append(size)
        index.checksums.append(checksum.digest())
    if not sizes:
        raise OSError("its values were released, or cannot be read back")
    encoded = msgspec.msgpack.encode(index)
    sink(encoded + _FOOTER.pack(len(encoded), _sign(key, encoded)))
    return sizes


def _or_none(
    pieces_of: Callable[[int], Iterable[memoryview]], assignment: int
) -> Iterator[memoryview | None]:
    """A value's pieces, and ``None`` in place of the first that cannot be had."""
    try:
        yield from pieces_of(assignment)
    except OSError:
        yield None


def _read_index(file: BufferedReader, keys: Sequence[bytes], name: PackName) -> _Index:
    end = file.seek(-_FOOTER.size, os.SEEK_END)
    length, signature = _FOOTER.unpack(file.read(_FOOTER.size).ljust(_FOOTER.size))
    if length > min(end, _LONGEST_INDEX):
        raise OSError(f"{file.name} is damaged")
    file.seek(end - length)
    encoded = file.read(length)
    try:
        if not any(hmac.compare_digest(_sign(key, encoded), signature) for key in keys):
            raise msgspec.DecodeError
        index = msgspec.msgpack.decode(encoded, type=_Index)
    except msgspec.DecodeError:
        raise OSError(f"{file.name} is damaged or forged") from None
    if index.name != name:
        raise OSError(f"{file.name} is another pack")
    return index


def assignments_in(file: BufferedReader, keys: Sequence[bytes], name: PackName) -> list[int]:
    return [x for x in _read_index(file, keys, name).assignments if x != _NOBODY]


def find(
    file: BufferedReader, keys: Sequence[bytes], name: PackName, wanted: list[int]
) -> dict[int, Entry]:
    """Where those of the wanted values are that the pack has. Raises ``OSError`` if it is bad."""
    index = _read_index(file, keys, name)
    starts, chosen = itertools.accumulate(index.sizes, initial=0), set(wanted)
    rows = zip(index.assignments, starts, index.sizes, index.checksums, strict=False)
    return {value: Entry(at, size, digest) for value, at, size, digest in rows if value in chosen}


def read(
    file: BufferedReader, rooms: Mapping[int, tuple[Entry, memoryview | None]], progress: Progress
) -> list[int]:
    """Read each value, into its room if it has one. Gives the assignments of the intact ones."""
    intact = []
    for assignment, (entry, room) in rooms.items():
        checksum = sha256()
        file.seek(entry.start)
        for offset in range(0, entry.size, _READ_BYTES):
            progress()
            size = min(_READ_BYTES, entry.size - offset)
            piece = memoryview(bytearray(size)) if room is None else room[offset:][:size]
            checksum.update(piece[: file.readinto(piece)])
        if checksum.digest() == entry.checksum:
            intact.append(assignment)
    return intact
