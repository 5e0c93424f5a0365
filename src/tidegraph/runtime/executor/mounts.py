"""Tell whether a task's error may only mean that this worker lacks a mount."""

import errno
import os
import re
import sys
import traceback
from typing import Final

from tidegraph.protocol.control import Unseen
from tidegraph.runtime.executor.absent_arrays import is_absent

_UNMOUNTED: Final = (errno.ESTALE, errno.ENOTCONN)
_PROMPT_SECONDS: Final = 30.0  # a longer run is too costly to repeat on a suspicion
_READERS: Final = re.compile(
    r"dask\.array\.\w+\.get(ter|item).*|dask\.dataframe\.(.*\.)?io\..*\._?(read|load)\w*"
    r"|dask\.bytes\.core\.read_block_from_file|dask\.bag\.text\.file_to_blocks"
)
_LIBRARIES: Final = sys.stdlib_module_names.union(
    ["tidegraph", "dask", "numpy", "pandas", "pyarrow", "xarray", "zarr", "fsspec", "netCDF4"],
    ["h5py", "h5netcdf", "scipy", "rasterio", "rioxarray"],
)


def judge(error: BaseException, seconds: float) -> Unseen:
    """By what was under way. Calls that had returned may be repeated, as after any loss."""
    if not _may_be_lacking(error, seconds):
        return Unseen.NO
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    names = [(str(x.f_globals.get("__name__")), x.f_code.co_name) for x in frames]
    is_read = any(_READERS.fullmatch(f"{module}.{name}") for module, name in names)
    is_known = all(module.partition(".")[0] in _LIBRARIES for module, _ in names)
    return Unseen.BY_A_READER if is_read and is_known else Unseen.BY_UNKNOWN_CODE


def _may_be_lacking(error: BaseException, seconds: float) -> bool:
    """A file that is missing from among others is simply missing."""
    if type(error) not in (OSError, FileNotFoundError) or seconds > _PROMPT_SECONDS:
        return False
    assert isinstance(error, OSError)
    if not isinstance(error.filename, str | bytes):  # Arrow and HDF5 name it only in the text
        return error.errno == errno.ENOENT or is_absent(error)
    if error.errno != errno.ENOENT or not (folder := os.path.dirname(os.fsdecode(error.filename))):
        return error.errno in _UNMOUNTED
    try:
        with os.scandir(folder) as entries:
            return not any(entries)
    except (OSError, ValueError) as trouble:
        return isinstance(trouble, FileNotFoundError)
