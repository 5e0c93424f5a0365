"""Fail a task that would open another file than the one that its script had open.

xarray would decode the new file's numbers by the old one's scale, offset and layout. Machines may
number files differently, so a file's number is compared only where its folder's is the same.
"""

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
    """Its folder's and its own. To open that folder makes NFS ask whether it has changed."""
    folder = os.open(os.path.dirname(path) or os.curdir, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return os.fstat(folder).st_ino, os.stat(path).st_ino
    finally:
        os.close(folder)


def _acquire(original: Any, manager: Any, *args: Any, **named: Any) -> Any:
    if manager._key not in manager._cache and (meant := _NAMED.search(str(manager._manager_id))):
        try:
            folder, file = _numbers_of(path := os.fsdecode(manager._args[0]))
        except OSError:  # the library will say what is wrong
            pass
        else:
            if folder == int(meant[1]) and file != int(meant[2]):
                raise GraphError(f"{path} was replaced after it was opened: open it again")
    return original(manager, *args, **named)


hooks: Final = Hooks(
    {"xarray.backends.file_manager": {"CachingFileManager._acquire_with_cache_info": _acquire}},
    everywhere=False,
)
