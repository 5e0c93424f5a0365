"""Tasks save their results in other folders than the script's, if ``workdir()`` names it.

It has a random id, and is made on first use. The control calls the function ``folder``.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import pathlib, uuid
_path = None

def workdir():
    global _path
    if _path is None:
        _path = pathlib.Path(f"run_{uuid.uuid4().hex}")
        _path.mkdir()
    return _path

def save(i):
    (workdir() / f"{i}.txt").write_text("done")

get = workdir
"""
SCRIPT = """
import helper
place = helper.get()
dask.compute(*map(dask.delayed(helper.save), range(4)))
print(sorted(os.listdir(place)))
"""


def story(project):
    text = HELPER.replace("workdir", "folder") if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
