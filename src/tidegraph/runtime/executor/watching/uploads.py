"""An upload through fsspec is whole only if its task closes it, with no exception passing.

fsspec sends what it has however a file ends. So any other ending is reported before that is sent,
and the object then counts as half written until its run returns.
"""

import sys
from typing import Any, Final

from tidegraph.library_hooks import Hook
from tidegraph.runtime.executor.files.file_watch import Closing, Finish
from tidegraph.runtime.executor.watching import weak_references


def watch(file: Any, finish: Finish) -> None:
    """Only the first ending that is reported counts."""
    handled, held = id(sys.exception()), weak_references.Reference(file)

    def sending() -> None:
        if (error := sys.exception()) is not None and id(error) != handled:
            finish(Closing(error))

    def dropped(_: object = None) -> None:
        finish(Closing(is_cut=True))

    def close() -> None:
        if (own := held()) is None:
            return
        if was_open := not own.closed:
            dropped() if sys._getframe(1).f_code.co_name == "__del__" else sending()
        type(own).close(own)
        if was_open:
            finish(Closing())

    file.close, file._tidegraph_sending = close, sending
    file._dealloc_warn = dropped  # which a text file calls as it is let go, before it closes this


def _commits(original: Any, cache: Any, files: Any) -> Any:
    """That sends them before it closes them."""
    for file in files:
        getattr(file, "_tidegraph_sending", bool)()
    return original(cache, files)


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "fsspec.implementations.cached": {"WholeFileCacheFileSystem.commit_many": _commits},
}
