"""The script's next line destroys what its tasks wrote to a module's log of mode "w".

The module has ``logging.basicConfig(filename="run.log", filemode="w")`` at its top. Tasks add their
lines to the end, but the script goes on from where it last wrote. Every line should be there, as in
a serial run. The control's log has mode "a".
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import logging
logging.basicConfig(filename="run.log", filemode="MODE", format="%(message)s")
def check(station):
    logging.warning("rejected %s", station)
"""
SCRIPT = """
import logging, helper
logging.warning("begun")
dask.compute(*[dask.delayed(helper.check)(station) for station in range(4)])
logging.warning("all stations have been checked")
"""


def story(project):
    project.write("helper.py", HELPER.replace("MODE", "a" if CONTROL else "w"))
    return project.run(SCRIPT), sorted((project.folder / "run.log").read_text().splitlines())


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
