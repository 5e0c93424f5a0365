"""Send a Zarr ``ZipStore`` that is being written, whose list of files is stored only as it closes.

Zarr's own copy would find no files, and give fill values. In mode ``w`` it would empty the archive,
since it opens as it is decoded. So a store that is not open arrives as one that is not.
"""

import io
import os
import threading
import zipfile
from typing import Any


class _Listed(zipfile.ZipFile):
    """Reads by the writer's list. What that has stored stays where it is, whatever it adds."""

    def __init__(self, path: str | io.BytesIO, entries: list[zipfile.ZipInfo]) -> None:
        super().__init__(path)
        self.filelist, self.NameToInfo = entries, {entry.filename: entry for entry in entries}

    def _RealGetContents(self) -> None:
        pass


def reduce(store: Any) -> Any:
    archive: Any = getattr(store, "_zf", None)
    is_open = archive is not None and archive.fp is not None
    if store._zmode == "r" and not (is_open and isinstance(archive, _Listed)):
        return NotImplemented
    state = store.__getstate__() | {"path": store.path.absolute()}
    if not is_open:
        return _rebuild_closed, (type(store), state, archive and list(archive.filelist))
    with store._lock:
        if archive._didModify:
            archive.fp.flush()
            os.fsync(archive.fp.fileno())  # for other machines to see it
        return _rebuild, (type(store), state, list(archive.filelist))


def _rebuild(kind: type, state: dict[str, Any], entries: list[zipfile.ZipInfo]) -> Any:
    store: Any = object.__new__(kind)
    vars(store).update(state, _zmode="r", _read_only=True, _lock=threading.RLock())
    store._zf = _Listed(store.path, entries)
    return store


def _rebuild_closed(
    kind: type, state: dict[str, Any], entries: list[zipfile.ZipInfo] | None
) -> Any:
    """Zarr lists a closed archive without opening it. One that was never open has no list."""
    store: Any = object.__new__(kind)
    vars(store).update(state, _is_open=False, _lock=threading.RLock())
    if entries is not None:
        store._zf = _Listed(io.BytesIO(), entries)
        store._zf.close()
    return store
