"""Let a copy appear whole, or not at all, in one of fsspec's caches that has a named folder.

fsspec fetches a file straight to its name there, and trusts whatever has that name. Several
executors share the folder, and any of them may be killed. ``cached_copies`` is shown what comes.
"""

import contextlib
import os
import secrets
import types
from collections.abc import Iterator
from contextvars import ContextVar
from typing import IO, Any, Final

from tidegraph.integrations.fsspec import cached_copies
from tidegraph.library_hooks import Hooks

_has_drafts: Final = ContextVar("has_drafts", default=False)


def install() -> None:
    """For good, since a cache is often read after its client has closed."""
    cached_copies.install()
    _hooks.activate(True)


@contextlib.contextmanager
def _drafts(copies: str | list[str], must_last: bool = True) -> Iterator[Any]:
    wanted = _listed(copies)
    drafts = [os.path.join(os.path.dirname(x), f".part-{secrets.token_hex(8)}") for x in wanted]
    try:
        yield drafts[0] if isinstance(copies, str) else drafts
        for draft, copy in zip(drafts, wanted, strict=True):
            if must_last and os.path.isfile(draft):
                with open(draft, "rb") as file:
                    os.fsync(file.fileno())
            if os.path.lexists(draft):
                os.replace(draft, copy)
    finally:
        for draft in drafts:
            with contextlib.suppress(OSError):
                os.unlink(draft)


@contextlib.contextmanager
def _fetching_to(cache: Any, paths: Any, copies: Any, infos: list[dict[str, Any]]) -> Iterator[Any]:
    with _drafts(copies, must_last=cached_copies.is_named(cache)) as drafts:
        yield drafts
    cached_copies.fetched(cache, _listed(paths), _listed(copies), infos)


def _listed(paths: str | list[str]) -> list[str]:
    return [paths] if isinstance(paths, str) else paths


class _Source:
    """The file system behind a cache."""

    def __init__(self, cache: Any) -> None:
        self._cache, self._own = cache, cache.fs

    def __getattr__(self, name: str) -> Any:
        cache, found = self._cache, getattr(self._own, name)

        def fetch(paths: Any, copies: Any, **named: Any) -> Any:
            infos = cached_copies.infos_of(cache, _listed(paths))
            with _fetching_to(cache, paths, copies, infos) as drafts:
                return found(paths, drafts, **named)

        async def fetch_later(paths: Any, copies: Any, **named: Any) -> Any:
            infos = await cached_copies.infos_later(cache, _listed(paths))
            with _fetching_to(cache, paths, copies, infos) as drafts:
                return await found(paths, drafts, **named)

        if name in ("get", "get_file"):
            return fetch
        return fetch_later if name in ("_get", "_get_file") else found


class _Cache:
    """The same in all but its source."""

    def __init__(self, cache: Any) -> None:
        vars(self).update(_own=cache, fs=_Source(cache))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._own, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._own, name, value)


@contextlib.contextmanager
def _through_drafts(cache: Any) -> Iterator[_Cache]:
    token = _has_drafts.set(True)
    try:
        yield _Cache(cache)
    finally:
        _has_drafts.reset(token)


def _own_draft(original: Any, copy: str) -> Any:
    """Newer releases make drafts too, which would hide from us what each copy is to be called."""
    return contextlib.nullcontext(copy) if _has_drafts.get() else original(copy)


def _fetching(original: Any, cache: Any, *args: Any, **named: Any) -> Any:
    with _through_drafts(cache) as own:
        return original(own, *args, **named)


async def _download(original: Any, cache: Any, *args: Any, **named: Any) -> Any:
    with _through_drafts(cache) as own:
        return await original(own, *args, **named)


async def _fetching_later(original: Any, cache: Any, *args: Any, **named: Any) -> Any:
    paths = args[0] if args else named.get("path", named.get("paths", []))
    await cached_copies.check_later(cache, _listed(paths))
    return await _download(original, cache, *args, **named)


def _open_many(original: Any, cache: Any, open_files: Any, **named: Any) -> Any:
    if "r" not in open_files.mode:
        return original(cache, open_files, **named)
    return _fetching(original, cache, open_files, **named)


@contextlib.contextmanager
def _open_draft(copy: str, mode: str) -> Iterator[IO[Any]]:
    with _drafts(copy) as draft, open(draft, mode) as file:
        yield file


def _fetch_one(original: Any, cache: Any, path: str, *args: Any, **named: Any) -> Any:
    """It writes the copy itself if it has to decompress it."""
    if not cache.compression:
        return _fetching(original, cache, path, *args, **named)
    names, infos = (
        original.__globals__ | {"open": _open_draft},
        cached_copies.infos_of(cache, [path]),
    )
    original = types.FunctionType(original.__code__, names, None, None, original.__closure__)
    found = original(cache, path, *args, **named)
    cached_copies.fetched(cache, [path], [cached_copies.copy_of(cache, path)], infos)
    return found


_hooks: Final = Hooks(
    {
        "fsspec.implementations.cached": {
            "WholeFileCacheFileSystem._get_cached_file_before_open": _fetch_one,
            "WholeFileCacheFileSystem.open_many": _open_many,
            "WholeFileCacheFileSystem.cat": _fetching,
            "WholeFileCacheFileSystem._cat_file": _fetching_later,
            "WholeFileCacheFileSystem._cat_ranges": _fetching_later,
            "SimpleCacheFileSystem._get_cached_file_before_open": _fetch_one,
            "SimpleCacheFileSystem.cat_ranges": _fetching,
            "WholeFileCacheFileSystem._download_async": _download,
            "SimpleCacheFileSystem._download_async": _download,
            "_tempfile": _own_draft,
        }
    },
    everywhere=False,
)
