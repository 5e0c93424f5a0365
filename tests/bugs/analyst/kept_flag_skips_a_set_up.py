"""Tasks skip a set-up that the script has done, since they are given its flag.

The flag is in a cached getter's dictionary, and log lines are lost. With --status it is in an
object whose method keeps the status that a C library returns. The control's script does no work.
"""

import sys

from kit import CONTROL, main
from lab import Lab

CACHED = """
import functools, logging

@functools.cache
def state():
    return {"ready": False}

def work(word):
    own, log = state(), logging.getLogger("lab")
    if not own["ready"]:
        log.addHandler(logging.FileHandler("run.log"))
        own["ready"] = True
    log.warning(word)
    return word in open("run.log").read()
"""
STATUS = """
import ctypes

class Model:
    def __init__(self):
        self.lib, self.ready = ctypes.CDLL("libc.so.6"), False
        self.lib.getenv.restype = ctypes.c_char_p

    def run(self):
        if not self.ready:
            self.status = self.lib.setenv(b"SCHEME", b"wet", 1)
            self.ready = True
        return self.lib.getenv(b"SCHEME")

MODEL = Model()

def work(word):
    return MODEL.run()
"""
SCRIPT = """
import helper
if sys.argv[1] == "False":
    helper.work("script")
print(dask.delayed(helper.work)("task").compute())
"""


def story(project):
    project.write("helper.py", STATUS if "--status" in sys.argv else CACHED)
    return project.run(SCRIPT, CONTROL)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
