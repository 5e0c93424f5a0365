"""A module's numba function cannot be compiled in a task, if it makes a set of a global array.

The array was made from a set. In the control it was made from a list.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import numba, numpy as np
FOREST = MEMBERS
CODES = np.array(list(FOREST))

@numba.njit
def count(cells):
    wanted = set(CODES)
    return sum([1 for x in cells if x in wanted])

def work():
    return count(np.arange(50))
"""
SCRIPT = """
import helper
print(dask.delayed(helper.work)().compute())
"""


def story(project):
    members = "[11, 25, 42, 107]" if CONTROL else "{11, 25, 42, 107}"
    project.write("helper.py", HELPER.replace("MEMBERS", members))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
