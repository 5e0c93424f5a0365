"""A function's own flag makes tasks skip its set-up.

A function sets a library up once, and notes that in an attribute of its own. Tasks get the flag
without the set-up. In the control, the script does not call it first.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import matplotlib
def style():
    if not hasattr(style, "done"):
        matplotlib.rcParams.update({"savefig.dpi": 300})
        style.done = True
def get():
    style()
    return matplotlib.rcParams["savefig.dpi"]
"""
SCRIPT = """
import helper
if TRIGGER:
    helper.get()
print(dask.delayed(helper.get)().compute())
"""


def story(project):
    project.write("helper.py", HELPER)
    return project.run(SCRIPT.replace("TRIGGER", str(not CONTROL)))


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
