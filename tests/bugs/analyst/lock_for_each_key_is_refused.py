"""Tasks are refused a lock in a module's ``defaultdict``, once the script has used it.

The control's locks are made on import.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import collections, threading
LOCKS = collections.defaultdict(threading.Lock)

def square(i):
    with LOCKS[i]:
        return i * i
"""
SCRIPT = """
import helper
print(helper.square(0))
print(dask.compute(*map(dask.delayed(helper.square), range(4))))
"""


def story(project):
    text = (
        HELPER.replace(
            "collections.defaultdict(threading.Lock)", "[threading.Lock() for _ in range(4)]"
        )
        if CONTROL
        else HELPER
    )
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
