"""Keep a run that has outlived its graph, or its worker's lease, from changing a file.

A graph has a *fence* in each folder that it writes: a hidden folder, which its client creates and
removes (``claims``). A run changes a file only by a rename out of the fence or into it. So once the
fence has gone no run can, wherever it was frozen. This module is the executor's side of that.
"""

import contextlib
import filecmp
import os
import tempfile
from typing import Final

import xxhash

from tidegraph.graph.recipes.fencing import await_lease, fence_over
from tidegraph.graph.writes import staging

_ENDED: Final = (
    "was not written, because its graph has ended, or something else has since taken over or "
    "emptied its folder"
)


class Replacement:
    """One run's change to one file. Fill ``file`` and ``commit``, or ``remove``; then ``close``.

    It has a folder in the fence, which it takes from any earlier run that was changing that file.
    """

    def __init__(self, target: str) -> None:
        self._target = target
        home = fence_over(target) or os.path.dirname(target)
        name = xxhash.xxh3_128_hexdigest(os.fsencode(os.path.relpath(target, home)))
        self._folder = os.path.join(home, f".tidegraph-{name}")
        self._is_late = False
        await_lease()
        try:
            try:
                staging.create(self._folder)
            except FileExistsError:
                staging.discard(self._folder)
                staging.create(self._folder)
        except FileNotFoundError:
            # A lost value of a finished graph is being made again. That is harmless only if the
            # file is already what this run would make it.
            self._folder, self._is_late = tempfile.mkdtemp(), True
        self.file = staging.temporary(self._folder)

    def commit(self) -> None:
        if self._is_late:
            exists = os.path.exists(self._target)
            self._require(exists and filecmp.cmp(self.file, self._target, shallow=False))
            return
        await_lease()  # a run that replaces this one from now on will find its folder
        try:
            os.replace(self.file, self._target)
        except FileNotFoundError:
            self._require(os.path.exists(self.file))
            os.makedirs(os.path.dirname(self._target), exist_ok=True)
            os.replace(self.file, self._target)

    def remove(self) -> None:
        if not self._is_late:
            await_lease()
            with contextlib.suppress(FileNotFoundError):
                os.rename(self._target, self.file)
        self._require(not os.path.exists(self._target))

    def close(self) -> None:
        """A later run may have the folder by now, so remove only what is this run's."""
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self.file)
        with contextlib.suppress(OSError):
            os.rmdir(self._folder)

    def _require(self, is_done: bool) -> None:
        if not is_done:
            raise OSError(f"{self._target} {_ENDED}")
