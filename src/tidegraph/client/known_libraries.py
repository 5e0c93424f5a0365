"""Which libraries ``set_ups`` knows, so that it need not refuse what it cannot see into.

These keep their settings behind functions that are named as setters, or that plainly store them.
Any call of another library may be a set-up.
"""

import functools
import sys
from importlib.machinery import EXTENSION_SUFFIXES
from types import FunctionType, ModuleType
from typing import Any, Final

from tidegraph.client.library_state import package_of
from tidegraph.graph.recipes import imports

_KINDS: Final = {
    "arrays and arithmetic": """
        numpy scipy pandas xarray dask distributed tidegraph flox numba llvmlite numexpr bottleneck
        numbagg sparse polars pyarrow sklearn skimage statsmodels sympy mpmath joblib networkx toolz
        tlz cytoolz""",
    "files and storage": """
        netCDF4 h5py h5netcdf tables zarr numcodecs cfgrib eccodes gribapi fsspec s3fs gcsfs boto3
        botocore requests urllib3 aiohttp charset_normalizer pooch intake openpyxl lxml sqlalchemy
        lz4 zstandard""",
    "climate and maps": """
        cftime cf_units cf_xarray pint pint_xarray iris xclim metpy gsw xesmf pyproj shapely cartopy
        geopandas pyogrio fiona rasterio rioxarray affine regionmask h3 astropy""",
    "drawing": "matplotlib mpl_toolkits pylab cycler kiwisolver contourpy seaborn cmocean PIL",
    "configuration and plumbing": """
        yaml ruamel toml tomli tomlkit orjson ujson msgpack msgspec pydantic pydantic_core attr
        attrs click typer rich tqdm loguru jinja2 markupsafe dateutil pytz tzdata packaging
        psutil regex wrapt xxhash cloudpickle typing_extensions pytest hypothesis
        tenacity cachetools pendulum holidays""",
}
_KNOWN: Final = frozenset(" ".join(_KINDS.values()).split())
_STANDARD: Final = frozenset(map(package_of, sys.stdlib_module_names))
_FOREIGN: Final = "ctypes", "cffi", "cffi_backend"  # whose objects call compiled code


def is_known(package: str) -> bool:
    return package in _KNOWN or package in _STANDARD


def has_compiled_code(package: str) -> bool:
    """Or else a library that it uses has, and is as little known."""
    return _has_compiled_code(package, len(sys.modules))


@functools.cache
def _has_compiled_code(package: str, _count: int) -> bool:
    every, reached = sys.modules.copy().items(), [package]
    for name in reached:  # which grows
        homes = [getattr(x, "__dict__", {}) for k, x in every if package_of(k) == name]
        if any(str(x.get("__file__")).endswith(tuple(EXTENSION_SUFFIXES)) for x in homes):
            return True
        values = [y for x in homes for y in list(x.values())]
        used = set(map(_home_of, values))
        if not used.isdisjoint(_FOREIGN):
            return True
        reached += (x for x in used - {*reached} if not is_known(x) and imports.is_library(x))
    return False


def _home_of(value: Any) -> str:
    if type(value) is ModuleType:
        return package_of(value.__name__)
    is_definition = type(value) is FunctionType or issubclass(type(value), type)
    return package_of(str(getattr(value if is_definition else type(value), "__module__", "")))
