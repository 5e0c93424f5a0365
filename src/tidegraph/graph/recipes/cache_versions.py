"""Tell whether a copy in a named fsspec cache is still its file's.

The folder may be on a worker's own disk, where it outlasts its client and hears of no later write.
So a task notes the file's version on the copy. A folder that a client has used as well is the
one that a serial run would read, old copies and all, and is marked as such. Both are extended
attributes, so that the folder has only what fsspec puts there.

Another program's copy has no note. It is old if its file is the later of the two, or has another
size. Where a date can be set back or is not given, their contents are compared too.
"""

import contextlib
import errno
import hashlib
import json
import os
from datetime import datetime
from typing import Any, Final

from xxhash import xxh3_64

_VERSION: Final = "user.tidegraph.version"
_SHARED: Final = "user.tidegraph.shared"
_TIMES: Final = ("LastModified", "last_modified", "mtime")
_MARKS: Final = ("ETag", "etag", "generation", *_TIMES)  # the best first
_CODINGS: Final = ("ContentEncoding", "contentEncoding", "content_settings")
_COPIED: Final = "copied"
_SLACK_SECONDS: Final = 2.0  # for a server's clock


def note(copy: str, info: dict[str, Any]) -> None:
    version = {key: str(info[key]) for key in (*_MARKS, "size") if info.get(key) is not None}
    with contextlib.suppress(OSError):
        os.setxattr(copy, _VERSION, json.dumps([os.stat(copy).st_mtime_ns, version]).encode())


def noted(copy: str, *, is_filled_later: bool, is_unpacked: bool) -> dict[str, str]:
    """Nothing on a disk without attributes, where a shared folder could not be marked either."""
    with contextlib.suppress(OSError, ValueError):
        try:
            made, version = json.loads(os.getxattr(copy, _VERSION))
            if version and (is_filled_later or made == os.stat(copy).st_mtime_ns):
                return dict(version)
        except OSError as error:
            if error.errno != errno.ENODATA:
                raise
        if os.access(os.path.dirname(copy), os.W_OK):  # likewise
            found = os.stat(copy)
            size = {} if is_filled_later or is_unpacked else {"size": str(found.st_size)}
            return {_COPIED: str(found.st_mtime), **size}
    return {}


def differs(version: dict[str, str], info: dict[str, Any]) -> bool:
    if _COPIED in version:
        # A server may unpack a file as it sends it.
        is_plain = (
            info.get("type") == "file" and info.get("size") and not any(map(info.get, _CODINGS))
        )
        if is_plain and "size" in version and version["size"] != str(info["size"]):
            return True
        return any(_time_in(info.get(key)) > float(version[_COPIED]) for key in _TIMES)
    known = [key for key in version if info.get(key) is not None]
    return any(version[key] != str(info[key]) for key in known if key in (known[0], "size"))


def needs_reading(version: dict[str, str], info: dict[str, Any]) -> bool:
    """Object stores date their files themselves."""
    is_whole_copy = _COPIED in version and "size" in version and info.get("type") == "file"
    return is_whole_copy and not any(map(info.get, (*_TIMES[:2], "generation", *_CODINGS)))


def reads_otherwise(copy: str, file_system: Any, path: str, info: dict[str, Any]) -> bool:
    """One that is the same gets its note, so that it is read only once."""
    digest = xxh3_64()
    with contextlib.suppress(Exception), open(copy, "rb") as own:  # each storage has its own
        with file_system.open(path, "rb") as file:
            while block := file.read(1 << 22):
                digest.update(block)
        if hashlib.file_digest(own, xxh3_64).digest() != digest.digest():
            return True
        note(copy, info)
    return False


def _time_in(mark: object) -> float:
    if isinstance(mark, datetime) and mark.tzinfo:
        return mark.timestamp() - _SLACK_SECONDS
    return mark if isinstance(mark, float) else 0.0


def mark_shared(folder: str) -> None:
    with contextlib.suppress(OSError, AttributeError):  # a client need not be on Linux
        os.setxattr(folder, _SHARED, b"1")


def is_shared(folder: str) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.getxattr(folder, _SHARED))
    return False
