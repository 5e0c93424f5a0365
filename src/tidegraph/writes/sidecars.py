"""The files that belong with a raster: its header, mask, overviews and so on.

GDAL deletes the old raster's as it creates the new one. Here they last as long as that raster.
"""

import contextlib
import json
import os
import shutil
import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from tidegraph.writes import cleanup, staging

_USUAL: Final = (".aux.xml", ".ovr", ".msk")
_ASKED_FOR: Final = {"tfw": ".tfw", "worldfile": ".wld"}  # GDAL writes these, and may not list them
_WAITING: Final = "beside"  # in a graph's staging folder: the new ones, and a list of the old


def is_raster(named: str) -> bool:
    import rasterio

    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        rasterio.open(named).close()
        return True
    return False


def of_raster(named: str, options: Iterable[str]) -> list[str]:
    """The paths of those that exist, or that writing to the raster may yet create."""
    import rasterio

    folder, name = os.path.split(named)
    stem = os.path.splitext(name)[0]
    names = [name + suffix for suffix in _USUAL]
    names += [stem + _ASKED_FOR[key] for key in map(str.lower, options) if key in _ASKED_FOR]
    if os.path.isfile(named):
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            with rasterio.open(named) as raster:
                listed = [] if raster.driver == "VRT" else raster.files  # those are its sources
            names += [
                own
                for parent, own in map(os.path.split, listed)
                if parent == folder and own.startswith(stem) and own != name
            ]
    return [os.path.join(os.path.realpath(folder), own) for own in dict.fromkeys(names)]


def replace(new: Iterable[str], folder: str, old: Iterable[str]) -> None:
    """Move the new ones into the raster's folder, and remove the rest of the old."""
    stale = set(old)
    for file in new:
        stale.discard(path := os.path.join(folder, os.path.basename(file)))
        staging.finish(file, like=path)
        shutil.move(file, path)
        staging.sync(path, folder)
    for path in filter(os.path.lexists, stale):
        os.unlink(path)
        staging.sync(folder)


def set_aside(folder: str, old: list[str], *, leave_copies: bool = False) -> None:
    """Keep them in a staging folder, from which ``cleanup.restore`` can put them back."""
    existing = list(filter(os.path.exists, old))
    if existing:
        _note(folder, existing, [])
    for number, path in enumerate(existing):
        partial = staging.temporary(folder)
        kept = os.path.join(folder, f"{cleanup.SIDECARS}-{number}")
        try:
            os.rename(path, kept)
        except OSError:  # its folder is read-only, or on another disk
            shutil.copy2(path, partial)
            os.rename(partial, kept)
            with contextlib.suppress(OSError):
                os.unlink(path)
        if leave_copies and not os.path.exists(path):
            shutil.copy2(kept, path)


def note_new(folder: str, new: list[str]) -> None:
    """These are the skeleton's, and go when it does."""
    old, earlier = cleanup.sidecars_in(folder)
    if new:
        _note(folder, old, list(dict.fromkeys(earlier + new)))


def withdraw(displaced: str, folder: str) -> None:
    """Copy a skeleton's to its graph's staging folder, for ``commit``."""
    old, new = cleanup.sidecars_in(displaced)
    if new:
        os.mkdir(waiting := os.path.join(folder, _WAITING))
        shutil.copymode(folder, waiting)
        for path in filter(os.path.exists, new):
            staging.sync(shutil.copy(path, waiting))
        _note(folder, old, new)
        staging.sync(waiting)


def commit(folder: str) -> None:
    old, new = cleanup.sidecars_in(folder)
    if new:
        waiting = [entry.path for entry in os.scandir(os.path.join(folder, _WAITING))]
        replace(waiting, os.path.dirname(new[0]), old)


def _note(folder: str, old: list[str], new: list[str]) -> None:
    with open(partial := staging.temporary(folder), "w") as file:
        json.dump([old, new], file)
    staging.sync(partial)
    os.replace(partial, os.path.join(folder, cleanup.SIDECARS))


def correct_path(draft: str, named: str) -> None:
    """Two formats describe a raster by the path that it was made at."""
    old, new = os.fsencode(draft), os.fsencode(named)
    for header in map(Path, {f"{os.path.splitext(draft)[0]}.hdr", f"{draft}.hdr"} - {draft}):
        if header.is_file() and (text := header.read_bytes()).startswith(b"ENVI"):
            header.write_bytes(text.replace(old, new))
    with contextlib.suppress(OSError), open(draft, "r+b") as file:
        if (text := file.read(112)).startswith(b"PCIDSK") and text[48:] == old.ljust(64)[:64]:
            file.seek(48)
            file.write(new.ljust(64)[:64])
