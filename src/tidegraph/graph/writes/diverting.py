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
from collections.abc import Callable
from typing import IO, Any, NamedTuple

import numpy as np
from dask.utils import apply
from fsspec import AbstractFileSystem
from fsspec.core import OpenFile

from tidegraph.graph.dask.calls import class_names
from tidegraph.graph.recipes.fencing import await_lease
from tidegraph.graph.writes import fences, staging


class Piece(NamedTuple):
    file: str
    target: str  # a real path
    mode: str  # "w", "x" or "a"


_Open = Callable[[str, str], IO[bytes] | None]  # given a path and a mode; it may decline


def is_local(file_system: Any) -> bool:
    if "ArrowFSWrapper" in class_names(file_system):
        file_system = file_system.fs
    return "LocalFileSystem" in class_names(file_system)


def write_now(cwd: str, function: Any, /, *args: Any, **named: Any) -> Any:
    """Replace each file by one rename."""
    replacements: list[tuple[str, fences.Replacement]] = []

    def open_piece(path: str, mode: str) -> IO[bytes] | None:
        target = os.path.realpath(os.path.join(cwd, path))
        if mode != "wb" or not _can_rename_onto(target):
            return None
        replacements.append((target, replacement := fences.Replacement(target)))
        return _open_for(replacement.file, target)

    try:
        await_lease()
        result = _call_diverted(open_piece, function, args, named)
        for target, replacement in replacements:
            staging.copy_access(target, replacement.file)
            replacement.commit()
        return result
    finally:
        for _, replacement in replacements:
            replacement.close()


def stage(
    cwd: str, listing: str, returns: bool, function: Any, /, *args: Any, **named: Any
) -> Any | None:
    """Leave the pieces for ``commit``, and list them in a file.

    They are not listed in the result because a task that returns ``None`` is never redone for the
    death of its worker.
    """
    folder = os.path.dirname(listing)
    if returns:  # it is run again for a lost result, even when the commit has removed the folder
        with contextlib.suppress(FileExistsError):
            staging.create(folder)
    pieces: list[Piece] = []

    def open_piece(path: str, mode: str) -> IO[bytes]:
        return _new_piece(folder, os.path.realpath(os.path.join(cwd, path)), mode, pieces)

    result = _call_diverted(open_piece, function, args, named)
    with open(own := staging.temporary(folder), "w") as file:
        json.dump(pieces, file)
    os.replace(own, listing)
    return result if returns else None


def assemble(folder: str, *stages: Any) -> list[Piece]:
    """The listed pieces, with each new file and what is appended to it joined into one."""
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


def commit(folder: str, pieces: list[Piece]) -> None:
    """This is the only step that changes the targets, and it must run at most once."""
    try:
        for piece in pieces:
            _put_in_place(piece)
    finally:
        staging.discard(folder)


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
    return whole


def _put_in_place(piece: Piece) -> None:
    file, target, mode = piece
    if mode == "x":
        open(target, "xb").close()
    is_near = os.stat(file).st_dev == os.stat(os.path.dirname(target)).st_dev
    if mode != "a" and is_near and _can_rename_onto(target):
        staging.copy_access(target, file)
        staging.commit(file, target)
    else:
        _copy(file, target, "a" if mode == "a" else "w")


def _copy(source: str, target: str, mode: str) -> None:
    with open(source, "rb") as reading, open(target, mode + "b") as writing:
        shutil.copyfileobj(reading, writing)


def _can_rename_onto(target: str) -> bool:
    return staging.is_replaceable(target) and not staging.has_other_names(target)


class _FileSystem:
    """Stands in for a local one of fsspec's."""

    def __init__(self, original: Any, open_piece: _Open) -> None:
        self._original = original
        self._open_piece = open_piece

    def open(self, path: str, mode: str) -> Any:
        return self._open_piece(path, mode) or self._original.open(path, mode)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._original, name)


def _call_diverted(open_piece: _Open, function: Any, args: Any, named: dict[str, Any]) -> Any:
    def diverted(part: Any) -> Any:
        if isinstance(part, AbstractFileSystem):
            return _FileSystem(part, open_piece) if is_local(part) else part
        if isinstance(part, OpenFile) or "ToParquetFunctionWrapper" in class_names(part):
            part = copy.copy(part)
            part.fs = diverted(part.fs)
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
