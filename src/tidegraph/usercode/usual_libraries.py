"""The libraries whose habits we know.

These keep their settings behind functions that are named as setters, or that plainly store them.
Any call of another library may be a set-up. And a variable that these spell out is their own
setting, where another's may be an analyst's parameter.
"""

import sys
from typing import Final

_KINDS: Final = {
    "arrays and arithmetic": """
        numpy scipy pandas xarray dask distributed tidegraph flox numba llvmlite numexpr bottleneck
        numbagg sparse polars pyarrow sklearn skimage statsmodels sympy mpmath joblib networkx toolz
        tlz cytoolz""",
    "files and storage": """
        netCDF4 h5py h5netcdf tables zarr numcodecs cfgrib eccodes gribapi fsspec s3fs gcsfs boto3
        botocore requests urllib3 aiohttp charset_normalizer pooch intake openpyxl lxml sqlalchemy
        lz4 zstandard icechunk""",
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
_STANDARD: Final = frozenset(x.lstrip("_") for x in sys.stdlib_module_names)


def is_known(package: str) -> bool:
    return package in _KNOWN or package in _STANDARD
