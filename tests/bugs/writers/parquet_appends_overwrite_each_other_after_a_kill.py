"""After one client is killed in a Parquet append, every later append overwrites rows of the one before it.

The killed append leaves some of its files, with a hole in their numbers. Each append is numbered from the *count* of files,
so from then on it starts below the highest number in use. The rerun returns, and so do the appends of days 2 and 3;
each replaces the last file of the day before, with no error. The control does not kill the client.
"""

import glob
import os
import subprocess
import sys
import time

import pandas as pd
import kit
from kit.writers import Cluster, main

DAY = """
import time, dask.dataframe as dd, pandas as pd
def day(n, slow=0):
    def part(i):
        time.sleep(slow * (i == 0))
        return pd.DataFrame({"day": n, "row": range(i * 100, i * 100 + 100)})
    return dd.from_map(part, range(4), meta=part(1).head(0))
"""
exec(DAY)


def check(folder):
    path = f"{folder}/table"
    with Cluster(folder, 2) as cluster, cluster.client():
        day(0).to_parquet(path, write_index=False)
        script = DAY + f"import tidegraph; c = tidegraph.Client({cluster.file!r}, progress=False)\n"
        script += f"day(-1, slow={3 if kit.CONTROL else 30}).to_parquet({path!r}, append=True, write_index=False)"
        victim = subprocess.Popen([sys.executable, "-c", script])
        try:
            kit.until(lambda: len(glob.glob(f"{path}/*.parquet")) > 4, what="some of its files")
            time.sleep(1)
            if kit.CONTROL and victim.wait(60):
                raise kit.HarnessError("the append failed")
        finally:
            victim.kill(), victim.wait()
        print("it left", sorted(map(os.path.basename, glob.glob(f"{path}/*.parquet"))))
        for n in (1, 2, 3):
            day(n).to_parquet(path, append=True, write_index=False)
    rows = pd.read_parquet(path).groupby("day").size()
    rows = {n: int(rows.get(n, 0)) for n in range(4)}
    return set(rows.values()) != {400} and f"each day's append of 400 rows returned, but the table has {rows}"


if __name__ == "__main__":
    main(check)
