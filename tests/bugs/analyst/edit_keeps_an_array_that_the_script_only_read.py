"""After an edit, tasks keep an old array of 60 kB that the script had only read.

The script reads a module's object, which fills a cache in it, and then the module is edited. A task
should see none of the edit before a reload and all of it afterwards, but mixes the new code with the
old object. The control leaves the read out.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import numpy as np, pandas as pd, xarray as xr
NORMALS = xr.DataArray(np.full(3650, 100.0), {"t": pd.date_range("2020", periods=3650)})
def get():
    return float(NORMALS.sel(t=NORMALS.t.dt.month == 1).mean()), 100
"""
SCRIPT = """
import importlib, pathlib, helper
if TRIGGER:
    helper.get()
source = pathlib.Path("helper.py")
source.write_text(source.read_text().replace("100", "2000"))
print(dask.delayed(helper.get)().compute())
importlib.reload(helper)
print(dask.delayed(helper.get)().compute())
"""


def story(project):
    project.write("helper.py", HELPER)
    return project.run(SCRIPT.replace("TRIGGER", str(not CONTROL)))


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
