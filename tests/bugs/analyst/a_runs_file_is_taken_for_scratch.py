"""A run's own file is taken for scratch, and renamed in tasks.

A module names its output by a random id, and a task saves it and counts its lines. The file gets
another name, with no error. The control does not read it back.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import pathlib, uuid
ANOMALIES = pathlib.Path(f"anomalies-{uuid.uuid4().hex}.csv")
def save(text):
    ANOMALIES.write_text(text)
    return len(COUNTED.splitlines())
"""
SCRIPT = """
import helper
print(dask.delayed(helper.save)("1").compute(), helper.ANOMALIES.exists())
"""


def story(project):
    project.write(
        "helper.py", HELPER.replace("COUNTED", "text" if CONTROL else "ANOMALIES.read_text()")
    )
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
