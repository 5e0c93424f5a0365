"""A module's getter skips its set-up in tasks, once the script has called it.

The getter adds a file to the logger if its global is None. Tasks are given the script's global
but not the handler, so their lines are lost. With --plot, the getter sets Matplotlib's resolution,
and a task's figure has another size. In the control the script does not call the getter.
"""

import sys

from kit import CONTROL, main
from lab import Lab

LOG = """
import logging
_logger = None
def get():
    global _logger
    if _logger is None:
        _logger = logging.getLogger("checks")
        _logger.setLevel("INFO")
        _logger.addHandler(logging.FileHandler("checks.log"))
    return _logger
def work(station):
    get().info("rejected %s", station)
def outcome():
    return sorted(open("checks.log"))
"""
PLOT = """
_pyplot = None
def get():
    global _pyplot
    if _pyplot is None:
        import matplotlib.pyplot as plt
        plt.switch_backend("Agg")
        plt.rcParams["savefig.dpi"] = 30
        _pyplot = plt
    return _pyplot
def work(station):
    get().figure().savefig(f"{station}.png")
def outcome():
    return get().imread("0.png").shape
"""
SCRIPT = """
import helper
FIRST
dask.compute(*[dask.delayed(helper.work)(station) for station in range(2)])
print(helper.outcome())
"""


def story(project):
    project.write("helper.py", PLOT if "--plot" in sys.argv else LOG)
    return project.run(SCRIPT.replace("FIRST", "" if CONTROL else "helper.get()"))


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
