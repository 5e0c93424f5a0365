"""Tasks use the default of cached settings that also hold a random id for the run.

With --threads there is no id, but a task's threads ask for the settings together. The control has
neither.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
import functools, time, uuid
from concurrent.futures import ThreadPoolExecutor

@functools.cache
def settings():
    time.sleep(0.5)
    return {"threshold": 30, "run": RUN}

def work():
    with ThreadPoolExecutor(THREADS) as pool:
        return list(pool.map(lambda _: settings()["threshold"], range(4)))
"""
SCRIPT = """
import helper
helper.settings()["threshold"] = 35
print(dask.delayed(helper.work)().compute())
"""


def story(project):
    run, threads = ("1", "4") if "--threads" in sys.argv else ("uuid.uuid4().hex", "1")
    if CONTROL:
        run = threads = "1"
    project.write("helper.py", HELPER.replace("RUN", run).replace("THREADS", threads))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
