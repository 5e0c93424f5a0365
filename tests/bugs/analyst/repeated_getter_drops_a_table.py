"""Rows are lost, since each executor repeats a getter that the script has already run.

It makes a table afresh, and sets logging up. In the control it leaves logging alone.
With --local it drops the table through a local variable.
"""

import sys

from kit import CONTROL, main
from lab import Lab

HELPER = """
import logging, sqlite3
_path = None

def database():
    global _path
    if _path is None:
        logging.basicConfig()
        _path = "results.db"
        sqlite3.connect(_path, 30).executescript("drop table if exists t; create table t (x)")
    return _path

def work(i):
    with sqlite3.connect(database(), 30) as connection:
        connection.execute("insert into t values (?)", [i])
"""
SCRIPT = """
import sqlite3, helper
helper.work(1)
dask.delayed(helper.work)(2).compute()
print(sorted(sqlite3.connect("results.db").execute("select x from t")))
"""


def story(project):
    text = HELPER.replace("logging.basicConfig()", "pass") if CONTROL else HELPER
    if "--local" in sys.argv:
        text = text.replace("sqlite3.connect(_path, 30).", "db = sqlite3.connect(_path, 30); db.")
    project.write("helper.py", text)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
