"""Tasks use a module's default region, if ``init`` sets it as it opens a connection.

The control keeps the database's name instead.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import sqlite3
REGION = "global"
DB = None

def init(region):
    global REGION, DB
    if DB is None:
        DB = sqlite3.connect("runs.db")
        REGION = region

def label(month):
    return f"{REGION}-{month}"
"""
SCRIPT = """
import helper
helper.init("europe")
print(dask.compute(*map(dask.delayed(helper.label), range(1, 5))))
"""


def story(project):
    text = HELPER.replace('sqlite3.connect("runs.db")', '"runs.db"') if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
