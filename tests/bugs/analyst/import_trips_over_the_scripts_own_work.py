"""A task fails because its module's import is repeated on files that the script has since changed.

The module reads the stations of last night's table, and the script writes tonight's in its place.
The executor's import finds the folder emptied, so the graph fails and neither table is left. With
--guard, the module refuses to reuse an output folder, and then makes it. Both should end as a
serial run does. In the control the script does those things, and the module has only the function.
"""

import sys

import pandas as pd
from kit import CONTROL, main
from lab import Lab

READ = """
import pandas as pd
KNOWN = sorted(pd.read_parquet("table").station)
"""
GUARD = """
import os, sys
if os.path.exists("figures"):
    sys.exit("will not overwrite figures")
os.makedirs("figures")
"""
FUNCTION = """
def flag(part):
    return part.assign(hot=part.tas > 30)
"""
SCRIPT = """
import dask.dataframe as dd, pandas as pd, helper
tonight = dd.from_pandas(pd.DataFrame({"station": [1, 2], "tas": [25, 35]}), npartitions=2)
tonight.map_partitions(helper.flag).to_parquet("table", overwrite=True)
print(pd.read_parquet("table").hot.tolist())
"""


def story(project):
    (project.folder / "table").mkdir()
    pd.DataFrame({"station": [1]}).to_parquet(project.folder / "table/part.0.parquet")
    top = GUARD if "--guard" in sys.argv else READ
    project.write("helper.py", FUNCTION if CONTROL else top + FUNCTION)
    said = project.run(top + SCRIPT if CONTROL else SCRIPT)
    return said, sorted(x.name for x in project.folder.glob("table/*.parquet"))


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)
