"""A task that runs a program on out/*.csv reads last night's files while tonight's are written.

The script has submitted the write first. With the file's exact name the task is refused, but with a
pattern, or with a folder, it neither waits nor fails. Nor does a task that works out a path for
Arrow's JSON reader or memory_map.
Promises: P45, P1. A process's graphs wait for its earlier writes, and a task that works out such a
path for itself fails. writers.md excepts "other libraries and processes", which may be read to
cover a task's own program.
Cause: early_reads compares a command's words with exact targets, and lists Arrow's
readers by name. The client takes "cat out/*.csv" for one path.
Rule: judge the opens that the tracer sees, or at least patterns and folders.
Control: the script waits for the write first.
"""

import kit

SCRIPT = """
import subprocess, time, dask, dask.dataframe as dd, pandas as pd, pyarrow.json
if client is None:
    dask.config.set(scheduler="sync")

def slowly(part):
    time.sleep(4)
    return part

def shell(command, **options):
    return subprocess.check_output(command, shell=True, text=True, **options).split()

def arrow(year):
    return pyarrow.json.read_json(f"json{year}/0.json").to_pydict()

def frame(value):
    return dd.from_pandas(pd.DataFrame({"tas": [value]}), 1)

def after_write(label, writer, path, read, **options):
    getattr(frame(1), writer)(path, **options)
    write = getattr(frame(5).map_partitions(slowly, meta={"tas": int}), writer)
    write = write(path, compute=False, **options)
    job = client.submit(write) if client else dask.compute(write)
    if client and CONTROL:
        job.result()
    show(label, read)
    if client:
        job.result()

after_write("exact name", "to_csv", "out/*.csv", lambda: shell("cat out/0.csv"), index=False)
after_write("pattern", "to_csv", "out/*.csv", lambda: shell("cat out/*.csv"), index=False)
after_write("folder", "to_csv", "out/*.csv", lambda: shell("grep -rh . out"), index=False)
after_write("arrow", "to_json", "json2000/*.json", lambda: arrow(2000))
"""

try:
    kit.compare({}, SCRIPT, allowed=lambda came: "still writing" in came, workers=2)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise
