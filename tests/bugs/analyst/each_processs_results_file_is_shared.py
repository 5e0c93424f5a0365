"""Tasks fail on a lock, though each process is to add to an HDF5 file of its own.

All have the script's name for it, so they must take turns. The script merges ``results_PID.h5`` afterwards. The control calls them ``rows_PID.h5``.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import os, time, h5py
PATH = f"WORD_{os.getpid()}.h5"

def work(i):
    with h5py.File(PATH, "a") as file:
        time.sleep(0.7)
        file[str(i)] = [i]
"""
SCRIPT = """
import glob, h5py, helper
dask.compute(*map(dask.delayed(helper.work), range(8)))
print(sorted(key for path in glob.glob("*.h5") for key in h5py.File(path)))
"""


def story(project):
    project.write("helper.py", HELPER.replace("WORD", "rows" if CONTROL else "results"))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
