"""Tasks are refused a scratch database that each import makes for itself under a random name.

The control keeps it in memory.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import sqlite3, uuid
DB = sqlite3.connect(PLACE)
DB.execute("create table squares (k, v)")

def work(i):
    with DB:
        DB.execute("insert into squares values (?, ?)", (i, i * i))
    return DB.execute("select v from squares where k = ?", [i]).fetchone()
"""
SCRIPT = """
import helper
print(dask.compute(*map(dask.delayed(helper.work), range(8))))
"""


def story(project):
    place = '":memory:"' if CONTROL else 'f"cache_{uuid.uuid4().hex}.db"'
    project.write("helper.py", HELPER.replace("PLACE", place))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
