"""After an edit, tasks keep old values that the script had only read.

The script reads a module's object, which fills a cache in it, and then the module is edited. A task
should see none of the edit before a reload and all of it afterwards, but mixes the new code with the
old object. The control leaves the read out.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import functools
class Grid:
    @functools.cached_property
    def area(self):
        return 100
GRID = Grid()
def get():
    return GRID.area, 100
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
