"""Some readers of Arrow's Parquet, NumPy and Dask give last night's file while tonight's is written.

After client.submit of a write, pandas.read_parquet waits and gives the new rows, but
pyarrow.parquet.read_metadata and read_schema describe the old file. So do numpy.memmap,
numpy.fromfile, and a frame that is computed with scheduler="threads".
Promise: P45. writers.md says that the readers of Dask, Arrow's Parquet and NumPy wait.
Cause: file_savers._hooks lists readers by name, and lacks these. read_metadata and read_schema give
ParquetFile an open file, which _opening_handle passes over. Executors' early_reads does list them.
Rule: wait where a file is opened, or list every reader of these libraries.
Control: the script waits for the job first.
"""

import kit

SCRIPT = """
import time, dask, dask.dataframe as dd, numpy as np, pandas as pd, pyarrow.parquet as pq
if client is None:
    dask.config.set(scheduler="sync")

def slowly(part):
    time.sleep(2)
    return part

def read_after_write(label, writer, path, read, opened=lambda: None):
    old = dd.from_pandas(pd.DataFrame({"tas": [1]}), 1)
    getattr(old, writer)(path)
    earlier = opened()
    new = dd.from_pandas(pd.DataFrame({"tas": [5, 5, 5], "pr": 0}), 1)
    write = getattr(new.map_partitions(slowly, meta=new._meta), writer)(path, compute=False)
    job = client.submit(write) if client else dask.compute(write)
    if client and CONTROL:
        job.result()
    say(label, read, earlier)
    if client:
        job.result()

part = "p/part.0.parquet"
read_after_write("pandas", "to_parquet", "p", lambda _: len(pd.read_parquet(part)))
read_after_write("read_metadata", "to_parquet", "p", lambda _: pq.read_metadata(part).num_rows)
read_after_write("read_schema", "to_parquet", "p", lambda _: pq.read_schema(part).names)
read_after_write("memmap", "to_csv", "*.csv", lambda _: np.memmap("0.csv", mode="r").size)
read_after_write("fromfile", "to_csv", "*.csv", lambda _: np.fromfile("0.csv", "u1").size)
read_after_write(
    "threads", "to_parquet", "p",
    lambda frame: int(frame.tas.sum().compute(scheduler="threads")), lambda: dd.read_parquet("p"),
)
"""

try:
    kit.compare({}, SCRIPT)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise
