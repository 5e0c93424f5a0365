"""Computing a module's pure function deletes rows that the script has committed to SQLite.

The module begins its table afresh on import, and each executor's import does so again. With --cp it
copies a template over its report with that program, and the script's line is lost. The control's
module makes only what is missing.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

TABLE = """
import sqlite3
def ask(query):
    with sqlite3.connect("results.db") as database:
        return database.execute(query).fetchall()
if AFRESH:
    ask("drop table if exists results")
ask("create table if not exists results(value)")
def add():
    ask("insert into results values (42)")
def read():
    return ask("select * from results")
"""
REPORT = """
import pathlib, subprocess
REPORT = pathlib.Path("report.txt")
if AFRESH or not REPORT.exists():
    subprocess.run(["cp", "template.txt", "report.txt"], check=True)
def add():
    REPORT.write_text(read() + "42")
def read():
    return REPORT.read_text()
"""
PURE = """
def double(x):
    return 2 * x
"""
SCRIPT = """
import results
results.add()
print(dask.delayed(results.double)(2).compute(), results.read())
"""


def story(project):
    module = REPORT if "--cp" in sys.argv else TABLE
    project.write("template.txt", "results: ")
    project.write("results.py", f"AFRESH = {not CONTROL}{module}{PURE}")
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)
