"""An analyst's module, whose values the script changes between submissions."""

import decimal
import functools
import os
import threading
import time

import numpy as np
import xarray as xr

GAIN = 0
TABLE = np.zeros(300_000, "i8")
LOCK = threading.Lock()


class Units:
    scale = 0


@functools.cache
def gain_when_first_asked(name: str) -> int:
    return GAIN


def turn(number: int) -> None:
    """Everything that ``report`` reads. The caller holds ``LOCK``."""
    global GAIN
    GAIN = Units.scale = number
    TABLE[number % len(TABLE)] += number
    os.environ["OUTSIDE_SCENARIO"] = f"ssp{number}"
    os.environ.pop("OUTSIDE_SOMETIMES", None)
    if number % 2:
        os.environ["OUTSIDE_SOMETIMES"] = "odd"
    xr.set_options(display_max_rows=1 + number % 997)
    np.seterr(under=["ignore", "warn", "raise"][number % 3])
    decimal.getcontext().prec = 10 + number % 31


def report(name: str, seconds: float = 0.0, *earlier) -> list:
    time.sleep(seconds)
    values = [GAIN, Units.scale, int(TABLE.sum()), gain_when_first_asked(name)]
    names = "OUTSIDE_SCENARIO", "OUTSIDE_SOMETIMES", "OUTSIDE_SHELL", "OUTSIDE_ONLY_W"
    values += map(os.environ.get, names)
    values += [xr.get_options()["display_max_rows"], np.geterr()["under"]]
    values += [str(decimal.Decimal(1) / 3)]
    return [values if all(x[0] == values for x in earlier) else "mixed", bytes(9000)]
