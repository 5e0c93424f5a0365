"""Tasks use a module's first year, if its setter makes a folder when the year changes.

The control's setter makes none.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import os
YEAR = 2000

def use_year(year):
    global YEAR
    if year != YEAR:
        os.makedirs(str(year), exist_ok=True)
        YEAR = year

def label(month):
    return f"{YEAR}-{month}"
"""
SCRIPT = """
import helper
helper.use_year(2020)
print(dask.compute(*map(dask.delayed(helper.label), range(1, 5))))
"""


def story(project):
    text = HELPER.replace("os.makedirs(str(year), exist_ok=True)", "pass") if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
