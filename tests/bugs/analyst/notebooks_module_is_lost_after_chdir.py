"""After a notebook changes folder, tasks cannot find the module that it imported from the first.

IPython and the interactive Python have "" in ``sys.path``, as this script's analysis does. With
--relative the module came through ``sys.path.append("src")``. The function should run, as it does
serially. The control stays in its folder.
"""

import sys

from kit import CONTROL, main
from lab import Lab

SCRIPT = """
sys.path[0] = ""
sys.path.append("src")
import helper
os.chdir(sys.argv[1])
print(dask.delayed(helper.double)(21).compute())
"""


def story(project):
    for name in "src", "data":
        (project.folder / name).mkdir()
    where = "src/helper.py" if "--relative" in sys.argv else "helper.py"
    project.write(where, "def double(x):\n    return 2 * x\n")
    return project.run(SCRIPT, "." if CONTROL else "data")


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
