"""Tasks scatter their results over other folders, if the run's is named "temperature_" and an id.

The module names its folder with ``uuid4``. With --pid it uses ``os.getpid()``. The script should
find every task's file in its folder. The control's folder is named "rain_" and an id.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
import os, uuid
OUT = f"results/NAME"
os.makedirs(OUT, exist_ok=True)
def save(year):
    with open(f"{OUT}/{year}.csv", "w") as file:
        file.write("283.1")
"""
SCRIPT = """
import helper
dask.compute(*[dask.delayed(helper.save)(year) for year in range(2020, 2023)])
print(sorted(os.listdir(helper.OUT)))
"""


def story(project):
    name = "run_{os.getpid()}" if "--pid" in sys.argv else "temperature_{uuid.uuid4().hex}"
    project.write(
        "helper.py", HELPER.replace("NAME", "rain_{uuid.uuid4().hex}" if CONTROL else name)
    )
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
