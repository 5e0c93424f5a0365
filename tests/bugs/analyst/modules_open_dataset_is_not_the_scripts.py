"""A dataset that a module opens with ``xr.open_dataset`` is not the script's in tasks.

The script converts the module's reference from kelvin, and tasks still read kelvin. With --newest
the script changes nothing: the module opens the newest file, another arrives, and tasks read that
one. Both should give the serial answer, or raise. The control has ``load_dataset``.
"""

import sys

import xarray as xr
from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
import glob
import xarray as xr
PATH = max(glob.glob("day*.nc"))
REFERENCE = xr.OPEN(PATH)
def mean():
    return PATH, float(REFERENCE.tas.mean())
"""
SCRIPT = """
import helper
CHANGE
print(dask.delayed(helper.mean)().compute())
"""
CONVERT = 'helper.REFERENCE["tas"] = helper.REFERENCE.tas - 273'
ARRIVE = 'os.rename("incoming.nc", "day2.nc")'


def story(project):
    for name, kelvin in ("day1.nc", 283.0), ("incoming.nc", 300.0):
        xr.Dataset({"tas": ("x", [kelvin] * 3)}).to_netcdf(project.folder / name)
    project.write(
        "helper.py", HELPER.replace("OPEN", "load_dataset" if CONTROL else "open_dataset")
    )
    return project.run(SCRIPT.replace("CHANGE", ARRIVE if "--newest" in sys.argv else CONVERT))


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
