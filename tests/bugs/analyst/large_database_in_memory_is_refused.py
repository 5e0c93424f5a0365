"""Tasks are refused a module's 40 MB database, once the script has used its scratch table.

Each import builds it in memory. The control's is small.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import sqlite3
DB = sqlite3.connect(":memory:")
DB.executescript("create table wanted (x); create table data as select zeroblob(40000000)")

def work(i):
    with DB:
        DB.execute("delete from wanted")
        DB.execute("insert into wanted values (?)", [i])
    return DB.execute("select x from wanted").fetchall()
"""
SCRIPT = """
import helper
print(helper.work(1), dask.delayed(helper.work)(2).compute())
"""


def story(project):
    text = HELPER.replace("40000000", "400") if CONTROL else HELPER
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
