"""Fail a task that would open another file than the one that its script had open.

xarray would decode the new file's numbers by the old one's scale, offset and layout. Machines may
number files differently, so a file's number is compared only where its folder's is the same.
"""

import contextlib
import os
import re
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.library_hooks import Hooks

_ID: Final = 5  # in the state of one of xarray's file managers
_NAMED: Final = re.compile(r"@(\d+)/(\d+)$")


def naming(path: str, state: tuple[Any, ...]) -> tuple[Any, ...]:
    """A manager's state, in the client, with an id that says which file it means."""
    own = "{}@{}/{}".format(_NAMED.sub("", str(state[_ID])), *_numbers_of(path))
    return *state[:_ID], own, *state[_ID + 1 :]


def _numbers_of(path: str) -> tuple[int, int]:
    return os.stat(os.path.dirname(path) or os.curdir).st_ino, os.stat(path).st_ino


def _is_other(manager: Any) -> bool:
    if meant := _NAMED.search(str(manager._manager_id)):
        with contextlib.suppress(OSError):  # such as a part of a file, as GDAL names it
            folder, file = _numbers_of(os.fsdecode(manager._args[0]))
            return folder == int(meant[1]) and file != int(meant[2])
    return False


def _acquire(original: Any, manager: Any, *args: Any, **named: Any) -> Any:
    """It looks once the file is open, since only that makes NFS ask what the name leads to."""
    file, was_open = found = original(manager, *args, **named)
    if not was_open and _is_other(manager):
        manager._cache.pop(manager._key, None)
        file.close()
        raise GraphError(f"{manager._args[0]} was replaced after it was opened: open it again")
    return found


hooks: Final = Hooks(
    {"xarray.backends.file_manager": {"CachingFileManager._acquire_with_cache_info": _acquire}},
    everywhere=False,
)
