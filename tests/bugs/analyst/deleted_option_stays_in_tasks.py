"""Tasks still see an attribute that the script has deleted from a module's object.

The control sets it to None.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import types
OPTIONS = types.SimpleNamespace(scale=2, limit=3)

def lift_limit():
    del OPTIONS.limit

def scaled(i):
    return min(i * OPTIONS.scale, getattr(OPTIONS, "limit", None) or 100)
"""
SCRIPT = """
import helper
helper.lift_limit()
print(dask.compute(*map(dask.delayed(helper.scaled), range(4))))
"""


def story(project):
    text = HELPER.replace("del OPTIONS.limit", "OPTIONS.limit = None") if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
