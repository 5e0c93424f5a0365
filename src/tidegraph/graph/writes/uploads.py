"""One run's write of one file on remote storage, which has no rename to be fenced."""

import shutil
import tempfile
from typing import IO, Any, Final

from tidegraph.graph.recipes.fencing import await_lease, is_late
from tidegraph.graph.writes import fences

_IN_MEMORY: Final = 64 << 20
_BLOCK: Final = 1 << 20


class _Buffer(tempfile.SpooledTemporaryFile[bytes]):
    def close(self) -> None:
        """The writer closes it, before it has been read."""

    def __exit__(self, *_: object) -> None:
        pass

    def __del__(self) -> None:
        super().close()


class Upload:
    """Fill ``file`` and ``commit``, or ``prepare`` to write in another way; then ``close``."""

    def __init__(self, file_system: Any, path: str) -> None:
        self._file_system, self._path = file_system, path
        self.file: IO[bytes] = _Buffer(_IN_MEMORY)

    def prepare(self) -> None:
        """An append asks whether the file exists, and must not be answered from a cache."""
        if is_late():
            raise fences.refusal(self._path)
        self._file_system.invalidate_cache()
        await_lease()

    def commit(self) -> None:
        self.file.seek(0)
        if is_late() and self._is_stored():
            return
        self.prepare()
        with self._file_system.open(self._path, "wb") as remote:
            shutil.copyfileobj(self.file, remote, _BLOCK)
            await_lease()  # it is the closing that makes the file

    def close(self) -> None:
        self._file_system.invalidate_cache()

    def _is_stored(self) -> bool:
        self._file_system.invalidate_cache()
        if not self._file_system.exists(self._path):
            return False
        with self._file_system.open(self._path, "rb") as remote:
            while data := self.file.read(_BLOCK):
                if remote.read(len(data)) != data:
                    return False
            return not remote.read(1)
