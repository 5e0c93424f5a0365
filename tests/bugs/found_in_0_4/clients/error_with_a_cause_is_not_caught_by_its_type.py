"""`except RasterioIOError` misses a task's error for a missing raster, and the script dies.

So does the handler of any exception that was raised from, or while handling, one that cannot be
pickled or unpickled, though it could be itself.
Promise: P20. A task's error is still caught by its own type.
Cause: failures.encode_failure sends the exception with its whole chain, as one pickle. If a link
fails, as GDAL's CPLE_OpenFailedError does, the client has no cause, and makes a bare TaskError.
Rule: send each link apart, and drop only those that fail.
Control: the same errors, with no chain.
"""

import kit

SCRIPT = """
import threading, rasterio
from rasterio.errors import RasterioIOError

def tile():
    if CONTROL:
        raise RasterioIOError("missing.tif: No such file or directory")
    return rasterio.open("missing.tif").read()

def station():
    if CONTROL:
        raise KeyError("oslo")
    try:
        raise ValueError(threading.Lock())
    except ValueError as error:
        raise KeyError("oslo") from error

def skipping(kind, function):
    try:
        return run(function)
    except kind:
        return "skipped"

say("a missing raster", skipping, RasterioIOError, tile)
say("an error from another", skipping, KeyError, station)
"""

try:
    kit.compare({}, SCRIPT)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise
