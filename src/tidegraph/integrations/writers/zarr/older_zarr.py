"""What is safe with Zarr 2, which has none of the classes that our hooks on Zarr wrap.

Tasks may read, since each read is checked here. They may not be given one of Dask's stores, which
would have no fence, and no record if it were an append.
"""

import sys
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.integrations.writers.zarr.append_records import FOLDER

_ADVICE: Final = "Install zarr>=3, which reads and writes the same stores"


def is_installed() -> bool:
    import zarr

    return zarr.__version__.startswith("2.")


def require_fences() -> None:
    if is_installed():
        raise GraphError(f"a cluster cannot write safely with Zarr 2. {_ADVICE}")


def is_in_sight(array: Any) -> bool:
    """Whether this array's fill values are its own. Raises after a failed append."""
    storage, store, prefix = sys.modules["zarr.storage"], array.chunk_store, array._key_prefix
    if not isinstance(store, storage.DirectoryStore | storage.FSStore):
        return True
    if _names_in(store, prefix + FOLDER):
        why = "Zarr 2 cannot tell which part is filled"
        raise GraphError(f"an append to {store.path}/{prefix} is unfinished, and {why}. {_ADVICE}")
    is_consolidated = isinstance(array.store, storage.ConsolidatedMetadataStore)
    if f"{prefix}.zarray" in (store if is_consolidated else array.store):
        return True
    # Some published stores have only consolidated metadata, and cannot be listed.
    return bool(_names_in(store, prefix)) or (".zmetadata" in store and not _names_in(store, ""))


def _names_in(store: Any, folder: str) -> list[str]:
    try:
        return list(store.listdir(folder))
    except Exception:  # a web server lists nothing, and a bucket may refuse to
        return []
