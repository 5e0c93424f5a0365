"""HDF5 opens a file for updating before it empties it, and netCDF first opens it for reading.

Both go on if that fails. So a run that is refused just those opens, and then empties the file, has
written it afresh and unread. Where Python asks such a library to read, a hook opens the file first.
"""

import contextlib
import os

from tidegraph.runtime.executor.files.system_calls import Kind
from tidegraph.runtime.executor.recorder.plans import Call


class Trials:
    """Of one run."""

    def __init__(self) -> None:
        self._read = self._updated = b""  # the path of its only refusals

    def note_refusal(self, call: Call, *, is_first: bool) -> None:
        is_a_read = call.kind is Kind.OPEN and call.is_a_look and not call.flags & os.O_CLOEXEC
        is_next = call.is_a_trial and (is_first or call.path == self._read)
        self._read = call.path if is_a_read and is_first else b""
        self._updated = call.path if is_next and _is_hdf5(call.path) else b""

    def are_excused_by(self, call: Call) -> bool:
        empties = call.kind is Kind.OPEN and bool(call.flags & os.O_TRUNC)
        if is_excused := empties and call.path == self._updated:
            self._updated = b""
        return is_excused


def _is_hdf5(path: bytes) -> bool:
    """Or it was about to be."""
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.read(4) in (b"\x89HDF", bytes(4), b"")
    return False
