"""Tasks lack what a module's function has kept, if that function also configures a library.

The script calls ``setup_logging()``, and tasks use the global it filled. With --table the script
converts a table whose getter also silences warnings. The control configures nothing.
"""

import sys

from kit import CONTROL, main
from lab import Lab

LOGGER = """
import logging
log = None

def setup():
    global log
    if log is None:
        log = logging.getLogger("lab")
        log.addHandler(logging.StreamHandler())  # configures

def work():
    return log.name
"""
TABLE = """
import warnings
import numpy as np
_table = None

def table():
    global _table
    if _table is None:
        warnings.filterwarnings("ignore", category=FutureWarning)  # configures
        _table = np.array([280, 290])
    return _table

def setup():
    table()[:] -= 273

def work():
    return table().tolist()
"""
SCRIPT = """
import helper
helper.setup()
print(dask.delayed(helper.work)().compute())
"""


def story(project):
    lines = (TABLE if "--table" in sys.argv else LOGGER).splitlines()
    project.write("helper.py", "\n".join(x for x in lines if not (CONTROL and "configures" in x)))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
