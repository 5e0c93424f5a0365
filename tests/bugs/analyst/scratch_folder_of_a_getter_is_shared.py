"""Tasks read each other's files in a scratch folder that a getter makes on first use.

The script tries its function on one station, and then every executor is given the script's folder.
Each task should read back what it wrote, or raise. In the control the script makes no such trial.
"""

from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
import os, time, uuid
_scratch = None
def scratch():
    global _scratch
    if _scratch is None:
        _scratch = f"scratch/{uuid.uuid4().hex}"
        os.makedirs(_scratch)
    return _scratch
def model(station, seconds):
    path = f"{scratch()}/input.txt"
    with open(path, "w") as file:
        file.write(str(station))
    time.sleep(seconds)
    with open(path) as file:
        return file.read()
"""
SCRIPT = """
import helper
TRIAL
print(dask.compute(*[dask.delayed(helper.model)(station, 1) for station in range(8)]))
"""


def story(project):
    project.write("helper.py", HELPER)
    return project.run(SCRIPT.replace("TRIAL", "" if CONTROL else "helper.model(0, 0)"))


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
