"""Tasks fail on a warning from their module's import, which came before the script's filter.

The script makes warnings errors after its imports. The control's import does not warn.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import numpy as np
WEIGHTS = 1 / np.arange(0, 3)

def work():
    return WEIGHTS[1]
"""
SCRIPT = """
import warnings, helper
warnings.simplefilter("error")
print(dask.delayed(helper.work)().compute())
"""


def story(project):
    text = HELPER.replace("(0, 3)", "(1, 3)") if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
