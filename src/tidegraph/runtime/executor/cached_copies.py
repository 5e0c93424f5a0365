"""Drop a copy in one of fsspec's temporary caches if its file has changed since it was fetched.

A serial run's tasks write through the cache that they read, but each executor has its own. To empty
it for each graph would fetch everything again for each call. So a copy is only looked into then.
"""

import contextlib
import os
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hooks

_SIGNS: Final = ("size", "ETag", "etag", "mtime", "updated")  # of a change, in a file's details


class CachedCopies:
    def __init__(self) -> None:
        self._versions: dict[str, list[Any]] = {}  # by the path of a copy
        self._checked: set[str] = set()

    def install(self) -> None:
        kinds = "CachingFileSystem", "SimpleCacheFileSystem"
        hooks: dict[str, Any] = {f"{kind}._check_file": self._check for kind in kinds}
        Hooks({"fsspec.implementations.cached": hooks}, everywhere=False).activate(True)

    def doubt(self) -> None:
        """Tasks may have run elsewhere."""
        self._checked.clear()

    def _check(self, original: Any, cache: Any, path: str) -> Any:
        # The file may have gone, and its copy is then as good as ever.
        with contextlib.suppress(Exception):
            name = cache._strip_protocol(path)
            copy = os.path.join(cache.storage[-1], cache._mapper(name))
            is_own = cache.storage_options.get("cache_storage", "TMP") == "TMP"
            if is_own and copy not in self._checked:
                self._checked.add(copy)
                before, self._versions[copy] = self._versions.get(copy), _version(cache.fs, name)
                if before != self._versions[copy]:
                    os.unlink(copy)
        return original(cache, path)


def _version(file_system: Any, path: str) -> list[Any]:
    return list(map(file_system.info(path).get, _SIGNS))
