"""The libraries that the fork server may import, so that its executors need not."""

import contextlib
import functools
import gc
import importlib
import itertools
import operator
import os
import random
import sys
from collections.abc import Collection, Iterator
from typing import Any, Final

PRELOADABLE: Final = (
    "numpy",
    "numpy.random",
    "pandas",
    "dask",
    "dask.array",
    "dask.bag",
    "dask.dataframe",
    "xarray",
    "zarr",
    "s3fs",
    "scipy.sparse",
    "scipy.stats",
    "numba",
    "numbagg",
    "flox",
    "pint",
)
"""A fixed list, so that no user can choose code for another's executor to run."""

XARRAY_IMPORTS: Final = ("numba", "numbagg", "flox")
"""What xarray imports only when it first reduces something."""

THREAD_LIMITS: Final = (
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "BLIS_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "NUMBA_NUM_THREADS",
    "BLOSC_NTHREADS",
)
"""Libraries read these once, as they are loaded."""

READ_ON_IMPORT: Final = (
    *(b"NPY_", b"NUMPY_", b"SCIPY_", b"OPENBLAS_", b"MKL_", b"OMP_", b"NUMEXPR_", b"PANDAS_"),
    *(b"ARROW_", b"PYARROW_", b"XARRAY_", b"NUMBA", b"LLVMLITE_", b"PINT_", b"FSSPEC_", b"S3FS_"),
    *(b"AIOHTTP_", b"SSL_CERT_", b"NUMCODECS_", b"PYTHONTZPATH"),
)
"""How the variables begin that those libraries read as they are imported.

Dask's and Zarr's go into their configuration, which comes with each graph.
"""

preloaded: Final[set[str]] = set()
"""Every module that preloading brought in. A client's own modules may take their places."""

_ARROW_ALLOCATOR: Final = "JE_ARROW_MALLOC_CONF"  # pandas imports Arrow, which would start a thread

_OURS: Final = {  # what tasks on these libraries' data import of this package
    "numpy": ("integrations.in_executor.tiles.rules",),
    "dask.array": ("graph.rewrites.rechunk", "integrations.dask.layers.overlaps", "values.pieces"),
    "zarr": ("integrations.writers.zarr.zarr_fences", "integrations.writers.zarr_arrays"),
}

_generators: Final[list[Any]] = []
_servers_own: Final[set[str]] = set()  # the fork server's modules, besides those preloaded


def imported() -> list[str]:
    return [name for name in PRELOADABLE if name in sys.modules]


def expected(modules: set[str]) -> frozenset[str]:
    """What tasks will probably import, if their client has these modules."""
    later = (*XARRAY_IMPORTS, "dask.array", "pint") if "xarray" in modules else ()
    return frozenset(PRELOADABLE).intersection([*modules, *later])


def preload(names: Collection[str]) -> None:
    before = set(sys.modules)
    ours = _ARROW_ALLOCATOR not in os.environ
    os.environ.setdefault(_ARROW_ALLOCATOR, "background_thread:false")
    thresholds = gc.get_threshold()
    gc.set_threshold(0)  # not ``disable``, which Dask would note, and repeat after every slice
    for name in PRELOADABLE:
        if name in names:  # if it fails, a task that needs it will get the error
            with contextlib.suppress(Exception), _without_numbas_files():
                importlib.import_module(name)
                for module in _OURS.get(name, ()):
                    importlib.import_module(f"tidegraph.{module}")
    if "numbagg" in sys.modules:
        with contextlib.suppress(Exception):  # what numba does before its first kernel
            sys.modules["numba.core.registry"].cpu_target.target_context.refresh()
    gc.set_threshold(*thresholds)
    if ours:
        del os.environ[_ARROW_ALLOCATOR]
    preloaded.update(sys.modules.keys() - before)
    kinds: tuple[type, ...] = (random.Random,)
    if numpy_random := sys.modules.get("numpy.random"):
        kinds += (numpy_random.BitGenerator,)
    _generators.extend(found for found in gc.get_objects() if issubclass(type(found), kinds))


def bequeath() -> None:
    """In the fork server: mark the end of the modules that executors inherit."""
    _servers_own.update(sys.modules.keys() - preloaded)
    sys.modules[__name__] = sys.modules.pop(__name__)


def uninherited() -> list[str]:
    """The names in ``sys.modules`` that came after that, newest first.

    To look at another would change its count of references, and so copy the page that it is on.
    """
    is_later = functools.partial(operator.ne, __name__ if _servers_own else None)
    return list(itertools.takewhile(is_later, reversed(sys.modules)))


def not_preloaded() -> set[str]:
    return _servers_own.union(uninherited())


@contextlib.contextmanager
def _without_numbas_files() -> Iterator[None]:
    """Tasks can write numba's cache, so this process must not read it, and cannot write it.

    But numba tries that as a cached function is defined, and flox could then not be imported.
    """
    with contextlib.ExitStack() as stack:
        if caching := sys.modules.get("numba.core.caching"):
            for owner, name in (
                (caching.UserProvidedCacheLocator, "ensure_cache_path"),
                (caching.UserWideCacheLocator, "ensure_cache_path"),
                (caching.Cache, "_load_overload"),
                (caching.Cache, "_save_overload"),
            ):
                stack.callback(setattr, owner, name, getattr(owner, name))
                setattr(owner, name, lambda *_: None)
        yield


def reseed() -> None:
    """After a fork. Otherwise every executor would draw the same "random" numbers."""
    for generator in _generators:
        if isinstance(generator, random.Random):
            generator.seed()
        else:
            generator.state = type(generator)().state
    if process := sys.modules.get("multiprocessing.process"):
        process.current_process().authkey = os.urandom(32)
