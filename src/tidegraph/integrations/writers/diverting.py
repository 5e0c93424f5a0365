"""Run one of Dask's writers on a worker, with the files that it opens diverted to a staging folder.

Each file that it opens becomes a *piece*, which is then put in place. Pieces have no extension, so
that no reader of a data set takes one for data.
"""

import contextlib
import copy
import functools
import json
import os
import shutil
import tempfile
from collections.abc import Callable
from typing import IO, Any, Final, NamedTuple

import numpy as np
from dask.utils import apply
from fsspec import AbstractFileSystem
from fsspec.core import OpenFile

from tidegraph.filesystem import access
from tidegraph.filesystem.fencing import await_lease, fence_over, folder_over, is_late
from tidegraph.graph.probing import class_names
from tidegraph.integrations.writers import appends
from tidegraph.integrations.writers.remote import uploads
from tidegraph.writes import addresses, durability, fences, in_place, staging

_BLOCK: Final = 1 << 20


class Piece(NamedTuple):
    file: str
    target: str  # a real path
    mode: str  # "w", "x" or "a"


class Route(NamedTuple):
    """What was settled for a task when its graph was planned. A link may have moved since."""

    cwd: str
    real: dict[str, str]  # by the paths that the task has, of files and of a data set's folder
    returns: bool = True  # what the writer does, and not ``None``
    runs_once: bool = False
    held_open: frozenset[str] = frozenset()  # real paths, by the client

    def target_of(self, path: str) -> str:
        if path in self.real:
            return self.real[path]
        for named, real in self.real.items():
            if path.startswith(f"{named}/"):
                return os.path.realpath(real + path.removeprefix(named))
        return os.path.realpath(os.path.join(self.cwd, path))


_Open = Callable[[str, str], IO[bytes] | None]  # given a path and a mode; it may decline
_OpenRemote = Callable[[Any, str, str], IO[bytes] | None]  # given the file system too


def is_local(file_system: Any) -> bool:
    if "ArrowFSWrapper" in class_names(file_system):
        file_system = file_system.fs
    return "LocalFileSystem" in class_names(file_system)


def write_now(route: Route, function: Any, /, *args: Any, **named: Any) -> Any:
    """Replace each file by one rename, or by one upload."""
    steps: list[Callable[[], None]] = []

    def open_local(path: str, mode: str) -> IO[bytes] | None:
        target = route.target_of(path)
        is_new = mode == "wb" and staging.is_replaceable(target)
        if route.runs_once and (target in route.held_open or staging.has_other_names(target)):
            is_new = False
        if is_new or (mode == "wb" and fences.has_ended(target)):
            replacement = stack.enter_context(contextlib.closing(fences.Replacement(target)))
            steps.append(functools.partial(_replace, replacement, target))
            return _open_for(replacement.file, target)
        fences.require_turn(target)
        steps.append(functools.partial(durability.sync_in_place, target))
        is_plain = mode in ("wb", "ab") and os.path.isdir(os.path.dirname(target))
        return in_place.open_file(target, mode) if is_plain else None

    def open_remote(file_system: Any, path: str, mode: str) -> IO[bytes] | None:
        upload = stack.enter_context(contextlib.closing(uploads.Upload(file_system, path)))
        if mode != "wb":
            upload.prepare()
            uploads.running().check_plain()
            return None
        steps.append(upload.commit)
        return upload.file

    with contextlib.ExitStack() as stack:
        await_lease()
        result = _call_diverted(open_local, open_remote, function, args, named)
        for step in steps:
            step()
        return result if route.returns else None


def stage(route: Route, listing: str, function: Any, /, *args: Any, **named: Any) -> Any | None:
    """Leave the pieces for ``commit``, and list them in a file.

    They are not listed in the result because a task that returns ``None`` is never redone for the
    death of its worker.
    """
    named_folder, number = os.path.split(listing)
    listing = os.path.join(folder := fences.placed(named_folder), number)
    pieces: list[Piece] = []

    def open_piece(path: str, mode: str) -> IO[bytes]:
        return _new_piece(folder, route.target_of(path), mode, pieces)

    if is_late() or not os.path.isdir(folder) or fences.has_ended(named_folder):
        if not route.returns:
            raise fences.refusal(next(iter(route.real.values())))
        # Only a lost result is wanted, or else ``assemble`` will find that the graph has ended.
        with tempfile.TemporaryDirectory() as folder:
            return _call_diverted(open_piece, None, function, args, named)
    if not os.access(folder, os.W_OK):
        raise fences.refusal(next(iter(route.real.values())))
    result = _call_diverted(open_piece, None, function, args, named)
    staging.sync(*(piece.file for piece in pieces))
    with contextlib.closing(fences.Replacement(listing, folder)) as replacement:
        with open(replacement.file, "w") as file:
            json.dump(pieces, file)
        replacement.commit()
    return result if route.returns else None


def assemble(folder: str, *stages: Any) -> list[Piece]:
    """The listed pieces, with each new file and what is appended to it joined into one."""
    folder = fences.placed(folder)
    runs: list[list[Piece]] = []
    new_files: dict[str, list[Piece]] = {}
    for number in range(len(stages)):
        with open(os.path.join(folder, str(number))) as file:
            pieces = [Piece(*fields) for fields in json.load(file)]
        for piece in pieces:
            if piece.mode == "a" and piece.target in new_files:
                new_files[piece.target].append(piece)
                continue
            runs.append([piece])
            if piece.mode != "a":
                new_files[piece.target] = runs[-1]
    return [run[0] if len(run) == 1 else _joined(folder, run) for run in runs]


def commit(folder: str, held_open: frozenset[str], pieces: list[Piece]) -> None:
    """This is the only step that changes the targets, and it must run at most once."""
    try:
        for piece in pieces:
            _put_in_place(piece, piece.target in held_open)
        for target in {os.path.dirname(piece.target): piece.target for piece in pieces}.values():
            durability.sync_name(target, folder_over(target), fence_over(target) or "")
            fences.confirm(target)
    finally:
        with contextlib.suppress(PermissionError):  # in a sticky folder, that is for the client
            staging.discard(fences.placed(folder))


def _replace(replacement: fences.Replacement, target: str) -> None:
    access.copy(target, replacement.file)
    replacement.commit()


def _new_piece(folder: str, target: str, mode: str, pieces: list[Piece]) -> IO[bytes]:
    pieces.append(piece := Piece(staging.temporary(folder), target, mode[0]))
    return _open_for(piece.file, target)


def _open_for(path: str, target: str) -> IO[bytes]:
    file = open(path, "wb")  # noqa: SIM115 (the writer closes it)
    file.raw.name = target  # type: ignore[attr-defined]  # gzip records it
    return file


def _joined(folder: str, run: list[Piece]) -> Piece:
    whole = run[0]._replace(file=staging.temporary(folder))
    for piece in run:
        _copy(piece.file, whole.file, "a")
    staging.sync(whole.file)
    return whole


def _put_in_place(piece: Piece, is_open: bool) -> None:
    file, target, mode = piece
    if not os.path.exists(file) or fences.has_ended(target):
        raise fences.refusal(target)
    os.makedirs(os.path.dirname(target), exist_ok=True)
    if mode == "x":
        open(target, "xb").close()
    is_near = os.stat(file).st_dev == os.stat(os.path.dirname(target)).st_dev
    if mode != "a" and is_near and not is_open and can_rename_onto(target):
        access.copy(target, file)
        os.replace(file, target)
        return
    own = "ab" if mode == "a" else "wb"
    with open(file, "rb") as reading, in_place.open_file(target, own) as writing:
        while data := reading.read(_BLOCK):
            fences.require_turn(target)  # no rename can do this, so no fence can stop it
            writing.write(data)
            writing.flush()
    staging.sync(target)


def _copy(source: str, target: str, mode: str) -> None:
    with open(source, "rb") as reading, open(target, mode + "b") as writing:
        shutil.copyfileobj(reading, writing)


def can_rename_onto(target: str) -> bool:
    return staging.is_replaceable(target) and not staging.has_other_names(target)


class _FileSystem:
    """Stands in for one of fsspec's."""

    def __init__(self, original: Any, open_piece: _Open) -> None:
        self._original = original
        self._open_piece = open_piece

    def open(self, path: str, mode: str) -> Any:
        return self._open_piece(path, mode) or self._original.open(path, mode)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._original, name)


def _compare(file_system: Any, unsure: list[str], path: str, mode: str) -> IO[bytes] | None:
    is_unsure = addresses.of(path, file_system) in (addresses.of(x, file_system) for x in unsure)
    return appends.Comparison(file_system, path) if is_unsure else None


def _call_diverted(
    open_piece: _Open, remote: _OpenRemote | None, function: Any, args: Any, named: dict[str, Any]
) -> Any:
    def diverted(part: Any) -> Any:
        if isinstance(part, AbstractFileSystem):
            if is_local(part):
                return _FileSystem(part, open_piece)
            return _FileSystem(part, functools.partial(remote, part)) if remote else part
        if isinstance(part, OpenFile) or "ToParquetFunctionWrapper" in class_names(part):
            part = copy.copy(part)
            original, part.fs = part.fs, diverted(part.fs)
            if unsure := getattr(part, "unsure", None):
                part.fs = _FileSystem(part.fs, functools.partial(_compare, original, unsure))
        return part

    if function is apply:
        function, args, named = args[0], args[1], args[2] if len(args) > 2 else {}
    while isinstance(function, functools.partial):
        args, named = (*function.args, *args), function.keywords | named
        function = function.func
    if function is np.save and args and isinstance(args[0], str) and args[0].endswith(".npy"):
        with open_piece(args[0], "wb") or open(args[0], "wb") as file:
            return np.save(file, *args[1:], **named)
    named = {name: diverted(part) for name, part in named.items()}
    return diverted(function)(*map(diverted, args), **named)
