"""Keep a run that is made to unwind from completing the uploads that it had under way.

fsspec completes one whenever its file is closed, even by an exception, and half an object would
then replace a whole one. So such a file is dropped, as if its process had been killed. Its
``discard`` is not called, since some file systems delete the target for that.
"""

import contextlib
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook
from tidegraph.runtime.executor import unwinding


def _open(original: Any, own: Any, /, *args: Any, **named: Any) -> None:
    own._tidegraph_is_early = not unwinding.has_begun()  # a clean-up's own writes go ahead
    original(own, *args, **named)


def _is_cut(own: Any) -> bool:
    is_early = unwinding.has_begun() and vars(own).get("_tidegraph_is_early", False)
    return is_early and not own.closed and own.mode != "rb"


def _close(original: Any, own: Any) -> Any:
    """It raises, or its caller would take the object for saved."""
    if _is_cut(own):
        own.closed = True
        raise unwinding.Stopped
    return original(own)


def _close_copy(original: Any, own: Any) -> Any:
    """A cache's copy would be read in the object's place. This ``discard`` deletes only that."""
    if _is_cut(own):
        with contextlib.suppress(OSError):
            own.discard()
    return _close(original, own)


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "fsspec.spec": {"AbstractBufferedFile.__init__": _open, "AbstractBufferedFile.close": _close},
    "fsspec.asyn": {"AbstractAsyncStreamedFile.close": _close},
    "fsspec.implementations.cached": {
        "LocalTempFile.__init__": _open,
        "LocalTempFile.close": _close_copy,
    },
}
