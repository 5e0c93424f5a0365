"""Where packs are kept, and ``drain_packs``' notes. A call can block, or raise ``OSError``."""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager
from io import BufferedReader
from pathlib import Path
from typing import Final, Protocol

from tidegraph.net.auth.clusterfile import sync_folder
from tidegraph.protocol.wire import PIECE_BYTES
from tidegraph.runtime.checkpoints.folders import make_private
from tidegraph.runtime.checkpoints.packs import PackName, Progress, Sink

_NOTE: Final = re.compile(r"(\d+)-(\d+)-(\d+)\.left")


def note_of(name: PackName) -> str:
    return f"{name.epoch}-{name.graph}-{name.pack}.left"


def notes_among(names: Iterable[str]) -> set[PackName]:
    return {PackName(*map(int, x.groups())) for x in map(_NOTE.fullmatch, names) if x}


class Place(Protocol):
    writers: int  # how many packs a worker should write at once

    def address(self, name: PackName) -> str: ...

    def try_out(self) -> None:
        """Raise if no pack could be written."""

    def create(
        self, name: PackName, key: bytes, progress: Progress
    ) -> AbstractContextManager[Sink]:
        """The pack appears whole at the end, unless that is by an error."""

    def settle(self, name: PackName, progress: Progress) -> None:
        """Until then a power cut could lose the pack."""

    def open(self, name: PackName, keys: Sequence[bytes]) -> BufferedReader: ...

    def prepare(self, name: PackName) -> None:
        """Do what a scheduler would have, before this pack is written."""

    def abandon(self, name: PackName) -> None:
        """Undo that."""

    def leave_note(self, name: PackName, key: bytes, text: bytes) -> None: ...

    def notes(self) -> set[PackName]: ...

    def read_note(self, name: PackName, keys: Sequence[bytes]) -> bytes | None:
        """``None`` if it is of no more use."""

    def remove_note(self, name: PackName) -> None: ...


class SharedFolder:
    """It is hidden from tasks, so it needs no keys. See ``folders`` for the scheduler's part."""

    writers = 2

    def __init__(self, root: Path) -> None:
        self._root = root

    def address(self, name: PackName) -> str:
        return str(name.path(self._root))

    def try_out(self) -> None:
        if not os.access(self._root, os.W_OK | os.X_OK):
            raise OSError(f"{self._root} is missing or read-only")

    @contextlib.contextmanager
    def create(self, name: PackName, key: bytes, progress: Progress) -> Iterator[Sink]:
        """This makes no folder, so a writer that is too late for its graph fails."""
        unfinished = name.unfinished_path(self._root)
        try:
            with open(unfinished, "xb", buffering=PIECE_BYTES // 4) as file:
                yield file.write
                file.flush()
                os.fsync(file.fileno())
            progress()
            unfinished.rename(name.path(self._root))
        except OSError:
            with contextlib.suppress(OSError):
                unfinished.unlink()
            raise

    def settle(self, name: PackName, progress: Progress) -> None:
        """Each folder below the storage may be new too."""
        try:
            for folder in name.path(self._root).parents[:3]:
                progress()
                sync_folder(folder)
        except OSError:
            name.path(self._root).unlink()  # or each new try would leave another
            raise

    def open(self, name: PackName, keys: Sequence[bytes]) -> BufferedReader:
        return name.path(self._root).open("rb")

    def prepare(self, name: PackName) -> None:
        make_private(name.path(self._root).parent)

    def abandon(self, name: PackName) -> None:
        name.path(self._root).parent.rmdir()

    def leave_note(self, name: PackName, key: bytes, text: bytes) -> None:
        with open(unfinished := name.unfinished_path(self._root), "xb", buffering=0) as file:
            file.write(text)
            os.fsync(file.fileno())
        unfinished.rename(self._root / note_of(name))
        sync_folder(self._root)

    def notes(self) -> set[PackName]:
        return notes_among(os.listdir(self._root))

    def read_note(self, name: PackName, keys: Sequence[bytes]) -> bytes | None:
        has_folder = name.path(self._root).parent.exists()
        return (self._root / note_of(name)).read_bytes() if has_folder else None

    def remove_note(self, name: PackName) -> None:
        (self._root / note_of(name)).unlink()
