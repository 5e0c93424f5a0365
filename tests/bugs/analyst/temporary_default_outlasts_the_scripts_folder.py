"""Tasks save in a module's default temporary folder, though the script has named another.

The control's default is a fixed name.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import pathlib, tempfile
OUT = tempfile.mkdtemp(dir=".")

def save(i):
    pathlib.Path(OUT, f"{i}.txt").write_text("done")
"""
SCRIPT = """
import helper
os.mkdir("results")
helper.OUT = "results"
dask.compute(*map(dask.delayed(helper.save), range(4)))
print(sorted(os.listdir("results")))
"""


def story(project):
    text = HELPER.replace('tempfile.mkdtemp(dir=".")', '"default"') if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
