"""Let a copy appear whole, or not at all, in one of fsspec's caches that has a named folder.

fsspec fetches a file straight to its name there, and trusts whatever has that name. Several
executors share the folder, and any of them may be killed.
"""

import contextlib
import os
import secrets
import types
from collections.abc import Iterator
from typing import IO, Any, Final

from tidegraph.graph.recipes.library_hooks import Hooks


def install() -> None:
    _hooks.activate(True)


@contextlib.contextmanager
def _drafts(copies: str | list[str]) -> Iterator[Any]:
    wanted = [copies] if isinstance(copies, str) else copies
    drafts = [os.path.join(os.path.dirname(x), f".part-{secrets.token_hex(8)}") for x in wanted]
    try:
        yield drafts[0] if isinstance(copies, str) else drafts
        for draft, copy in zip(drafts, wanted, strict=True):
            if os.path.isfile(draft):
                with open(draft, "rb") as file:
                    os.fsync(file.fileno())
            if os.path.lexists(draft):
                os.replace(draft, copy)
    finally:
        for draft in drafts:
            with contextlib.suppress(OSError):
                os.unlink(draft)


class _Source:
    """The file system behind a cache."""

    def __init__(self, file_system: Any) -> None:
        self._own = file_system

    def __getattr__(self, name: str) -> Any:
        found = getattr(self._own, name)

        def fetch(paths: Any, copies: Any, **named: Any) -> Any:
            with _drafts(copies) as drafts:
                return found(paths, drafts, **named)

        async def fetch_later(paths: Any, copies: Any, **named: Any) -> Any:
            with _drafts(copies) as drafts:
                return await found(paths, drafts, **named)

        if name in ("get", "get_file"):
            return fetch
        return fetch_later if name in ("_get", "_get_file") else found


class _Cache:
    """The same in all but its source."""

    def __init__(self, cache: Any) -> None:
        vars(self).update(_own=cache, fs=_Source(cache.fs))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._own, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._own, name, value)


def _is_named(cache: Any) -> bool:
    return bool(cache.storage_options.get("cache_storage", "TMP") != "TMP")


def _fetching(original: Any, cache: Any, *args: Any, **named: Any) -> Any:
    return original(_Cache(cache) if _is_named(cache) else cache, *args, **named)


def _open_many(original: Any, cache: Any, open_files: Any, **named: Any) -> Any:
    if "r" not in open_files.mode:
        return original(cache, open_files, **named)
    return _fetching(original, cache, open_files, **named)


@contextlib.contextmanager
def _open_draft(copy: str, mode: str) -> Iterator[IO[Any]]:
    with _drafts(copy) as draft, open(draft, mode) as file:
        yield file


def _fetch_one(original: Any, cache: Any, *args: Any, **named: Any) -> Any:
    """It writes the copy itself if it has to decompress it."""
    if _is_named(cache) and cache.compression:
        names = original.__globals__ | {"open": _open_draft}
        original = types.FunctionType(original.__code__, names, None, None, original.__closure__)
    return _fetching(original, cache, *args, **named)


_hooks: Final = Hooks(
    {
        "fsspec.implementations.cached": {
            "WholeFileCacheFileSystem._get_cached_file_before_open": _fetch_one,
            "WholeFileCacheFileSystem.open_many": _open_many,
            "WholeFileCacheFileSystem.cat": _fetching,
            "WholeFileCacheFileSystem._cat_file": _fetching,
            "WholeFileCacheFileSystem._cat_ranges": _fetching,
            "SimpleCacheFileSystem._get_cached_file_before_open": _fetch_one,
            "SimpleCacheFileSystem.cat_ranges": _fetching,
        }
    },
    everywhere=False,
)
