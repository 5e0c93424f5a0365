"""Send a ``memory://`` Zarr store with its contents, since every process has its own memory."""

from typing import Any


def contents(store: Any) -> dict[str, bytes]:
    """Of one of Zarr's ``FsspecStore`` objects, by key. Empty unless it is in memory."""
    file_system = getattr(store.fs, "sync_fs", store.fs)
    if type(file_system).__name__ != "MemoryFileSystem":
        return {}
    root = file_system._strip_protocol(store.path).rstrip("/") + "/"
    files = list(file_system.store.items())
    return {path[len(root) :]: file.getvalue() for path, file in files if path.startswith(root)}


def rebuild(stored: dict[str, bytes], kind: type, state: dict[str, Any]) -> Any:
    """The store itself where it is. Elsewhere a read-only copy, whose changes nobody would see."""
    from zarr.core.buffer.cpu import Buffer
    from zarr.storage import MemoryStore

    store: Any = object.__new__(kind)
    vars(store).update(state)
    if contents(store) == stored:
        return store
    return MemoryStore({k: Buffer.from_bytes(data) for k, data in stored.items()}, read_only=True)
