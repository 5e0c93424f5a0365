"""A graph that writes one new CSV file twice fails at random, and blames mounts or an emptied folder.

Two partitions get one name, as from a name_function by year. A serial run returns, with one of them
in the file.
Promise: P1. The error is not the task's own, and names no true cause.
Cause: files.plan_files takes each write of a new file for repeatable, and does not put those of one
path in turn. A draft is named after its target, so the second task takes the first one's draft for
that of a lost run, and removes it.
Rule: writes of one path take turns, or the graph is refused for naming it twice.
Control: the partitions have two names.
"""

import kit

SCRIPT = """
import dask, dask.dataframe as dd, pandas as pd
if client is None:
    dask.config.set(scheduler="sync")
frame = dd.from_pandas(pd.DataFrame({"tas": range(20_000)}), 2)

def false_errors():
    found = set()
    for night in range(20):
        try:
            frame.to_csv(f"{night}/*.csv", name_function=lambda n: str(2000 + n * CONTROL))
        except OSError as error:
            found.add(str(error).partition(".csv ")[2])
    return sorted(found)

say("errors in twenty nights", false_errors)
"""

try:
    kit.compare({}, SCRIPT, allowed=kit.refused, workers=2)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise
