"""Tasks skip a set-up that the script has done, since they are given its flag.

The flag is in a cached getter's dictionary, and log lines are lost. With --status it is in an
object whose method keeps the status that a C library returns. That library cannot be sent, so tasks
must be refused, unless with --hook the module makes it again. The control's script does no work.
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


HOOK = """
def __tidegraph_setup__():
    MODEL.__init__()
"""


def story(project):
    source = STATUS + HOOK * ("--hook" in sys.argv) if "--status" in sys.argv else CACHED
    project.write("helper.py", source)
    return project.run(SCRIPT, CONTROL)


def check():
    with Lab() as lab:
        difference = lab.compare(story)
        is_refused = "MODEL holds a CDLL" in str(difference) and "--hook" not in sys.argv
        return not is_refused and difference


main(check)
