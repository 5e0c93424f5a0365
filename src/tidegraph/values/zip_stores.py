"""Send a Zarr ``ZipStore`` that is being written, whose list of files is stored only as it closes.

Zarr's own copy would find no files, and give fill values. In mode ``w`` it would empty the archive.
"""

import os
import threading
import zipfile
from typing import Any


class _Listed(zipfile.ZipFile):
    """Reads by the writer's list. What that has stored stays where it is, whatever it adds."""

    def __init__(self, path: str, entries: list[zipfile.ZipInfo]) -> None:
        super().__init__(path)
        self.filelist, self.NameToInfo = entries, {entry.filename: entry for entry in entries}

    def _RealGetContents(self) -> None:
        pass


def reduce(store: Any) -> Any:
    archive: Any = getattr(store, "_zf", None)
    if archive is None or archive.fp is None:
        return NotImplemented
    if not (archive._didModify or isinstance(archive, _Listed)):
        return NotImplemented
    with store._lock:
        if archive._didModify:
            archive.fp.flush()
            os.fsync(archive.fp.fileno())  # for other machines to see it
        state = store.__getstate__() | {"path": store.path.absolute()}
        return _rebuild, (type(store), state, list(archive.filelist))


def _rebuild(kind: type, state: dict[str, Any], entries: list[zipfile.ZipInfo]) -> Any:
    store: Any = object.__new__(kind)
    vars(store).update(state, _zmode="r", _read_only=True, _lock=threading.RLock())
    store._zf = _Listed(store.path, entries)
    return store
