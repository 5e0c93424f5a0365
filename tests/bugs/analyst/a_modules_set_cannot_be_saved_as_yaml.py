"""A task cannot save a module's set as YAML.

A module's settings hold a set, and another global is taken from them. In a task, the set is of a
subclass that YAML refuses. The control has a list.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import yaml
CONFIG = {"variables": KIND("abcdefghijklmnop"), "out": "results"}
OUT = CONFIG["out"]
def get():
    return yaml.safe_dump(CONFIG)
"""
SCRIPT = """
import helper
print(dask.delayed(helper.get)().compute())
"""


def story(project):
    project.write("helper.py", HELPER.replace("KIND", "list" if CONTROL else "set"))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
