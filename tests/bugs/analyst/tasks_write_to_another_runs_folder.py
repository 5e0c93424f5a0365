"""What tasks write to a module's open files goes to folders that the script never made.

The module makes this run's folder, named after the time, and opens a table and a memmap in it. Each
executor's import makes another folder, and keeps its files open there. So the script finds zeros
and an empty table. With --latest, a link to the newest run, made by ``ln -sfn``, ends at an empty
folder. The control's folder has a fixed name.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
import datetime, os
import numpy as np
OUT = "runs/" + NAME
os.makedirs(OUT, exist_ok=True)
os.system(f"ln -sfn {OUT} latest")
MEANS = np.memmap(f"{OUT}/means.dat", "f8", "w+", shape=3)
REJECTED = open(f"{OUT}/rejected.csv", "a", buffering=1)
def check(station):
    MEANS[station] = 280 + station
    MEANS.flush()
    REJECTED.write(f"{station}\\n")
    np.save(f"{OUT}/{station}.npy", station)
"""
SCRIPT = """
import helper
dask.compute(*[dask.delayed(helper.check)(station) for station in range(3)])
if "--latest" in sys.argv:
    print(sorted(os.listdir("latest")))
else:
    print(helper.MEANS, sorted(open(f"{helper.OUT}/rejected.csv")))
"""


def story(project):
    name = '"tonight"' if CONTROL else "datetime.datetime.now().isoformat()"
    project.write("helper.py", HELPER.replace("NAME", name))
    return project.run(SCRIPT, *sys.argv[1:])


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
