"""Find out whether workers can write in a folder, before a library empties it from the client.

Only a task can tell: its worker may be confined, have another account, or lack the mount.
"""

import contextlib
import errno
import os
import tempfile
from collections.abc import Iterable
from functools import partial
from typing import Any, Final
from uuid import uuid4

from tidegraph.errors import GraphError
from tidegraph.graph.writes import cleanup, skeletons
from tidegraph.protocol.wire import NOT_CONFINED

_REFUSALS: Final = errno.EACCES, errno.EPERM, errno.EROFS, errno.ENOENT
_KEY: Final = "try-writing"


def require_writable(client: Any, trees: Iterable[str], *, waits: bool, removes: bool) -> None:
    """Only a call that ``waits`` for its graph anyway will wait for a first worker."""
    at_stake = [tree for tree in trees if os.path.isdir(tree) and os.listdir(tree)]
    if not at_stake:
        return
    view = client._connection.status().driver
    confined = view.worker_pids.keys() - view.unconfined.get(NOT_CONFINED, ())
    if not confined and (view.worker_pids or not waits):
        return
    with contextlib.ExitStack() as stack:
        folders = at_stake.copy()
        for tree in at_stake if removes else ():  # each will be made afresh, as this one is
            with contextlib.suppress(OSError):
                os.mkdir(fresh := os.path.join(os.path.dirname(tree), f".tidegraph-try-{uuid4()}"))
                stack.callback(skeletons.close_folder, fresh)
                cleanup.watch(fresh)
                folders.append(fresh)
        refusal = client._start_unnoticed({_KEY: (partial(_refusal, folders),)}, _KEY).result()
    if refusal:
        raise GraphError(
            f"{at_stake[0]} was left as it is, since a worker's tasks could not write it again "
            f"({refusal}). Write elsewhere, or start workers with its parent folder in --data"
        )


def _refusal(folders: list[str]) -> str:
    for folder in folders:
        try:
            tempfile.NamedTemporaryFile(dir=folder, prefix=".tidegraph-").close()
        except OSError as error:
            if error.errno in _REFUSALS:  # a full disk may have room once it is emptied
                return os.strerror(error.errno)
    return ""
