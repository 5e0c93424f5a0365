"""Tell whether a copy in a named fsspec cache is still its file's.

The folder may be on a worker's own disk, where it outlasts its client and hears of no later write.
So a copy is compared with its file, byte for byte. That is spared only if a *note* on the copy has
the file's present version. Notes are extended attributes, so that the folder has only what fsspec
puts there. A disk without them costs time, and nothing else.
"""

import contextlib
import json
import os
import tempfile
from collections.abc import Callable
from typing import IO, Any, Final, NamedTuple

_NOTE: Final = "user.tidegraph.copy"
_MARKS: Final = ("ETag", "etag", "generation", "LastModified", "last_modified", "mtime", "created")
_PIECE: Final = 1 << 22

Ask = Callable[..., Any]
"""Calls the method of this name, of the file system behind a cache."""


class Copy(NamedTuple):
    path: str
    listed: dict[str, Any]  # what its cache's index says of it, if there is one

    @property
    def blocks(self) -> set[int] | None:
        """Those that it has, unless it is whole."""
        return None if (blocks := self.listed.get("blocks", True)) is True else blocks

    @property
    def stamp(self) -> str:
        """What changes when it is made again, but not as its blocks are filled in."""
        status = os.stat(self.path)
        made = self.listed["time"] if "blocksize" in self.listed else status.st_mtime_ns
        return f"{status.st_ino} {made}"


def note(copy: Copy, info: dict[str, Any], maker: str) -> None:
    with contextlib.suppress(OSError, AttributeError):  # macOS has no such call
        os.setxattr(copy.path, _NOTE, json.dumps([copy.stamp, _version(info), maker]).encode())


def is_current(copy: Copy, cache: Any, path: str, ask: Ask, maker: str) -> bool:
    """If its file cannot be had, that raises, unless a task of the same ``maker`` has vouched."""
    version, noted_by = _noted(copy)
    try:
        info = ask("info", path)
        if version and version == _version(info):
            return True
        if copy.blocks is not None:
            is_same = _has_same_blocks(copy, copy.blocks, path, info, ask)
        else:
            is_same = _has_same_contents(copy, cache.compression, path, ask)
    except Exception:  # each kind of storage has its own
        if noted_by == maker:
            return True
        raise
    if is_same:
        note(copy, info, maker)
    return is_same


def _noted(copy: Copy) -> tuple[dict[str, str], str | None]:
    with contextlib.suppress(OSError, ValueError, AttributeError):
        stamp, version, maker = json.loads(os.getxattr(copy.path, _NOTE))
        if stamp == copy.stamp:
            return version, maker
    return {}, None


def _version(info: dict[str, Any]) -> dict[str, str]:
    """Empty if the storage gives only a size, or not even that."""
    marks = {key: str(info[key]) for key in _MARKS if info.get(key) is not None}
    return marks and marks | {"size": str(info.get("size"))}


def _has_same_blocks(
    copy: Copy, blocks: set[int], path: str, info: dict[str, Any], ask: Ask
) -> bool:
    size, step = os.path.getsize(copy.path), copy.listed["blocksize"]
    spans = ((x * step, min(x * step + step, size)) for x in sorted(blocks) if x * step < size)
    with open(copy.path, "rb") as own:
        return info["size"] == size and all(
            os.pread(own.fileno(), step, at) == ask("cat_file", path, start=at, end=end)
            for at, end in spans
        )


def _has_same_contents(copy: Copy, compression: str | None, path: str, ask: Ask) -> bool:
    """It is fetched as the cache would, since a server may unpack a file as it sends it."""
    from fsspec.compression import compr
    from fsspec.utils import infer_compression

    with tempfile.TemporaryDirectory() as folder, open(copy.path, "rb") as own:
        ask("get_file", path, fresh := os.path.join(folder, "file"))
        with open(fresh, "rb") as file:
            if _are_equal(own, file):  # not every way of reading unpacks it
                return True
            kind = infer_compression(path) if compression == "infer" else compression
            return bool(kind) and _are_equal(own, compr[kind](_rewound(file), mode="rb"))


def _are_equal(own: IO[bytes], other: IO[bytes]) -> bool:
    _rewound(own)
    while piece := other.read(_PIECE):
        if own.read(len(piece)) != piece:
            return False
    return not own.read(1)


def _rewound(file: IO[bytes]) -> IO[bytes]:
    file.seek(0)
    return file
