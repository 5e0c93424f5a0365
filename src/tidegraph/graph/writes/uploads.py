"""One run's write of one file on remote storage, which has no rename to be fenced.

S3 has conditions instead. A run notes the object's version, then checks its lease, and asks that
the object be changed only if it is still that version. So if it was frozen after the check, it
cannot replace what others have written meanwhile. After a refusal it starts again, and one that has
been given up never gets past the check. The last try is plain, for servers that lack conditions.
"""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Callable
from typing import IO, Any, Final

from tidegraph.graph.dask.calls import class_names
from tidegraph.graph.recipes.fencing import await_lease, is_late
from tidegraph.graph.writes import caches, fences, renames

_IN_MEMORY: Final = 64 << 20
_BLOCK: Final = 1 << 20
_TRIES: Final = 2  # with a condition
_ABSENT: Final = {"IfNoneMatch": "*"}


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
        caches.drop(self._file_system, self._path)
        await_lease()

    def commit(self) -> None:
        self.file.seek(0)
        if is_late() and self._is_stored():
            return
        if renames.can_rename(self._file_system):
            self.prepare()  # a file that exists is written in place, to keep its permissions
            if renames.change(self._file_system, self._path, self.file, replaces=False):
                return
        for _ in range(_TRIES * ("S3FileSystem" in class_names(self._file_system))):
            with contextlib.suppress(OSError):
                return self._send(**self._condition())
        return self._send()

    def close(self) -> None:
        self._file_system.invalidate_cache()

    def _condition(self) -> dict[str, str]:
        try:
            return _condition(self._file_system.info(self._path, refresh=True))
        except FileNotFoundError:
            return _ABSENT

    def _send(self, **condition: str) -> None:
        self.prepare()
        self.file.seek(0)
        with self._file_system.open(self._path, "wb", **condition) as remote:
            shutil.copyfileobj(self.file, remote, _BLOCK)
            await_lease()  # it is the closing that makes the file

    def _is_stored(self) -> bool:
        self._file_system.invalidate_cache()
        caches.drop(self._file_system, self._path)
        if not self._file_system.exists(self._path):
            return False
        with self._file_system.open(self._path, "rb") as remote:
            while data := self.file.read(_BLOCK):
                if remote.read(len(data)) != data:
                    return False
            return not remote.read(1)


async def change_object(
    s3: Any, path: str, data: bytes | None, check: Callable[[], None] = await_lease
) -> bool:
    """Write it, or with no data delete it. If this gives False, a plain request may follow."""
    bucket, key, _ = s3.split_path(path)
    where = {"Bucket": bucket, "Key": key}
    for _ in range(_TRIES):
        with contextlib.suppress(OSError):
            try:
                condition = _condition(await s3._call_s3("head_object", **where))
            except FileNotFoundError:
                condition = _ABSENT
            check()
            if data is not None:
                await s3._pipe_file(path, data, **condition)
            elif condition is not _ABSENT:
                await s3._call_s3("delete_object", **where, **condition)
                s3.invalidate_cache(path)
            return True
    check()
    return False


async def delete_objects(s3: Any, paths: list[str], check: Callable[[], None]) -> list[str]:
    """Of one bucket, in one request. Gives those that are left for a plain one."""
    by_key, bucket = {s3.split_path(path)[1]: path for path in paths}, s3.split_path(paths[0])[0]
    prefix = os.path.commonprefix(list(by_key))  # noqa: RUF071 (S3 has no folders)
    asked = {"Prefix": prefix, "StartAfter": min(by_key)[:-1]}
    tags: dict[str, str] = {}
    with contextlib.suppress(OSError):
        while True:
            page = await s3._call_s3("list_objects_v2", Bucket=bucket, **asked)
            found = {about["Key"]: about.get("ETag") for about in page.get("Contents", ())}
            tags |= {key: tag for key, tag in found.items() if key in by_key and tag}
            if not page.get("NextContinuationToken") or max(found, default="") >= max(by_key):
                break
            asked["ContinuationToken"] = page["NextContinuationToken"]
    check()
    if tags:
        objects = [{"Key": key, "ETag": tag} for key, tag in tags.items()]
        with contextlib.suppress(Exception):  # an older server or botocore knows no such condition
            answer = await s3._call_s3("delete_objects", Bucket=bucket, Delete={"Objects": objects})
            for about in answer.get("Deleted", ()):
                by_key.pop(about["Key"], None)
        s3.invalidate_cache()
        check()
    return list(by_key.values())


def _condition(about: dict[str, Any]) -> dict[str, str]:
    return {"IfMatch": about["ETag"]} if about.get("ETag") else _ABSENT
