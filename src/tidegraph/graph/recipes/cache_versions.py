"""Tell whether a copy that a task made in a named fsspec cache is still its file's.

The folder may be on a worker's own disk, where it outlasts its client and hears of no later write.
So a task notes the file's version on the copy. A folder that a client has used as well is the
one that a serial run would read, old copies and all, and is marked as such. Both are extended
attributes, so that the folder has only what fsspec puts there.
"""

import contextlib
import json
import os
from typing import Any, Final

_VERSION: Final = "user.tidegraph.version"
_SHARED: Final = "user.tidegraph.shared"
# The best first.
_MARKS: Final = ("ETag", "etag", "generation", "LastModified", "last_modified", "mtime")


def note(copy: str, info: dict[str, Any]) -> None:
    version = {key: str(info[key]) for key in (*_MARKS, "size") if info.get(key) is not None}
    with contextlib.suppress(OSError):
        os.setxattr(copy, _VERSION, json.dumps([os.stat(copy).st_mtime_ns, version]).encode())


def noted(copy: str, *, is_filled_later: bool) -> dict[str, str]:
    """Nothing if another program has made the copy, or has replaced it since."""
    with contextlib.suppress(OSError, ValueError):
        made, version = json.loads(os.getxattr(copy, _VERSION))
        if is_filled_later or made == os.stat(copy).st_mtime_ns:
            return dict(version)
    return {}


def differs(version: dict[str, str], info: dict[str, Any]) -> bool:
    known = [key for key in version if info.get(key) is not None]
    return any(version[key] != str(info[key]) for key in known if key in (known[0], "size"))


def mark_shared(folder: str) -> None:
    with contextlib.suppress(OSError, AttributeError):  # a client need not be on Linux
        os.setxattr(folder, _SHARED, b"1")


def is_shared(folder: str) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.getxattr(folder, _SHARED))
    return False
