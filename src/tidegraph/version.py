"""Which release this is, and which Python and libraries run it."""

import contextlib
import functools
import sys

VERSION = "0.2.0"

PYTHON = "Python {}.{}".format(*sys.version_info)
"""Functions travel as bytecode, which only processes that agree on this can run."""

_LIBRARIES = ("tidegraph", "cloudpickle", "dask", "numpy", "pandas", "xarray", "zarr")


@functools.cache
def library_versions() -> dict[str, str]:
    """Those that a client and its workers should share, because pickles depend on them."""
    import importlib.metadata
    import platform

    versions = {"python": platform.python_version()}
    for name in _LIBRARIES:
        with contextlib.suppress(importlib.metadata.PackageNotFoundError):
            versions[name] = importlib.metadata.version(name)
    return versions


def environment_of(versions: dict[str, str]) -> dict[str, str]:
    """The same, without the differences that cannot matter: Python's patch releases."""
    minor = {"python": ".".join(versions["python"].split(".")[:2])} if "python" in versions else {}
    return versions | minor
