"""Tasks use a module's default mask, though the script has given its setter another.

The control's masks are small.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import numpy as np
SHAPE = 721, 1440
_mask = None

def set_mask(mask):
    global _mask
    _mask = mask

def get_mask():
    global _mask
    if _mask is None:
        _mask = np.ones(SHAPE)
    return _mask

def cells(row):
    return float(get_mask()[row].sum())
"""
SCRIPT = """
import helper
import numpy as np
helper.set_mask(np.zeros(helper.SHAPE))
print(dask.compute(*map(dask.delayed(helper.cells), range(4))))
"""


def story(project):
    text = HELPER.replace("721, 1440", "7, 14") if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
