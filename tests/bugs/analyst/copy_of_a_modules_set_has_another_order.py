"""A task's copy of a module's set has another order than the set, so labels meet the wrong values.

In plain Python this set and its copy have one order, whatever the hash seed. The script's seed is
fixed, and not the workers'. The control's is the workers'.
"""

from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
NAMES = {f"v{i}" for i in range(12)}
COLUMNS = [name.upper() for name in NAMES]
def mislabelled():
    return sum(name.upper() != column for name, column in zip(NAMES.copy(), COLUMNS))
"""
SCRIPT = """
import helper
print(dask.delayed(helper.mislabelled)().compute())
"""


def story(project):
    project.env["PYTHONHASHSEED"] = "0" if CONTROL else "1"
    project.write("helper.py", HELPER)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
