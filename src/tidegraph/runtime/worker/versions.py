"""The versions that a client should compare with its own, because pickles depend on them."""

import contextlib
import functools
import importlib.metadata
import platform
from typing import Final

_LIBRARIES: Final = ("tidegraph", "cloudpickle", "dask", "numpy", "pandas", "xarray", "zarr")


@functools.cache
def library_versions() -> dict[str, str]:
    versions = {"python": platform.python_version()}
    for name in _LIBRARIES:
        with contextlib.suppress(importlib.metadata.PackageNotFoundError):
            versions[name] = importlib.metadata.version(name)
    return versions
