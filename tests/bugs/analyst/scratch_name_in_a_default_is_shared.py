"""Tasks read each other's scratch file, though its name has the process's id.

The name is a dataclass's default. With --cached a cached getter keeps one from ``mktemp``. The
control names the file on each call.
"""

import sys

from kit import CONTROL, main
from lab import Lab

HELPER = """
import dataclasses, functools, os, pathlib, tempfile, time

@dataclasses.dataclass
class Config:
    scratch: str = f"scratch_{os.getpid()}.txt"

@functools.cache
def paths():
    return {"scratch": tempfile.mktemp(dir=".")}

def work(i):
    path = pathlib.Path(NAME)
    path.write_text(str(i))
    time.sleep(0.7)
    return path.read_text()
"""
SCRIPT = """
import helper
helper.work(0)
print(dask.compute(*map(dask.delayed(helper.work), range(8))))
"""


def story(project):
    name = 'paths()["scratch"]' if "--cached" in sys.argv else "Config().scratch"
    project.write("helper.py", HELPER.replace("NAME", "str(os.getpid())" if CONTROL else name))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
