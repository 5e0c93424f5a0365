"""A module that is set up again is refused.

The script calls the function that its module's import had called, which opens the same file again.
A task that reads it raises. The control leaves that call out.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import os, netCDF4
if not os.path.exists("grid.nc"):
    netCDF4.Dataset("grid.nc", "w").close()
def configure():
    global GRID
    GRID = netCDF4.Dataset("grid.nc")
configure()
def get():
    return GRID.data_model
"""
SCRIPT = """
import helper
if TRIGGER:
    helper.configure()
print(dask.delayed(helper.get)().compute())
"""


def story(project):
    project.write("helper.py", HELPER)
    return project.run(SCRIPT.replace("TRIGGER", str(not CONTROL)))


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
