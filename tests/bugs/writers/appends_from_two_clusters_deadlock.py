"""Scripts on two clusters (say, each with a LocalCluster) append to one Parquet data set, and hang for ever.

A has the enclosing claim of `to_parquet(append=True)`. B, of the other cluster, asked earlier but had withdrawn
for a third writer. It comes back, finds A younger, and waits with its fence in place. A's graph then takes
its own claim, which is younger than B's, and so yields to B. No fault is needed. The control has one cluster.
"""

import os
import subprocess
import sys
import time

import dask.dataframe as dd
import pandas as pd
import kit
from kit.writers import Cluster, main

APPENDS, SILENCE = 25, 40


def append(path):
    dd.from_pandas(pd.DataFrame({"a": [1, 2]}), 1).to_parquet(path, append=True, write_index=False)


def check(folder):
    os.mkdir(path := os.path.join(folder, "data"))
    with Cluster(f"{folder}/1", 1, cwd=folder) as one, Cluster(f"{folder}/2", 1, cwd=folder) as two:
        files = [one.file, one.file if kit.CONTROL else two.file] * 2
        scripts = [subprocess.Popen([sys.executable, __file__, "--script", x, path]) for x in files]
        try:
            count, since = 0, time.monotonic()
            while any(script.poll() is None for script in scripts):
                if (now := sum(x.startswith("part") for x in os.listdir(path))) != count:
                    count, since = now, time.monotonic()
                if count and time.monotonic() - since > SILENCE:
                    return f"nothing has been appended for {SILENCE} s, after {count} of {4 * APPENDS}"
                time.sleep(0.2)
            if any(script.returncode for script in scripts):
                raise kit.HarnessError("a script failed")
            if (rows := len(pd.read_parquet(path))) != 8 * APPENDS:
                return f"{rows} rows of {8 * APPENDS}"
        finally:
            for script in scripts:
                script.kill()


if __name__ == "__main__":
    if "--script" in sys.argv:
        import faulthandler

        from tidegraph import Client

        if os.environ.get("STACKS"):
            faulthandler.dump_traceback_later(30)
        with Client(sys.argv[2], progress=False):
            for _ in range(APPENDS):
                append(sys.argv[3])
    else:
        main(check)
