"""A module's SQLite cursor has the columns of another query, in tasks and in the script itself.

The control reads the columns during the import.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import sqlite3
CURSOR = sqlite3.connect("stations.db").cursor()
CURSOR.execute("select 1 as station, 2 as lat, 3 as lon")
AT_IMPORT = CURSOR.description

def columns():
    return [x[0] for x in DESCRIPTION]
"""
SCRIPT = """
import helper
print(helper.columns(), dask.delayed(helper.columns)().compute())
"""


def story(project):
    description = "AT_IMPORT" if CONTROL else "CURSOR.description"
    project.write("helper.py", HELPER.replace("DESCRIPTION", description))
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
