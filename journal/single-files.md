# One writer for each file

## The problem

`to_netcdf` was refused, because its lock excludes only the threads of one process. The refusal came
too late: xarray empties the file and declares its variables *before* it builds a graph. So the
previous result was gone, and in its place was a *skeleton* that opened without complaint and read
as NaN. Iris and rioxarray work in the same order.

## Who writes

Only the last of these was built. The others were rejected on argument, and have no measurements.

| Option | Why not |
|---|---|
| A lock across the cluster | A frozen holder that is given up can still write later, and a killed one leaves HDF5 corrupt. Tasks wait in slots |
| One task that reads every chunk | A task's inputs must all fit in its worker's memory |
| A chain of writes, one for each chunk | The file is state outside the graph, so any death means starting again, and the cores would have to know that |
| The client writes everything | One process for all files, and no detached jobs. Kept for targets that only the client can reach |
| **Stage, assemble, commit** | Costs a second pass over the disk |

Each chunk is saved as a *piece* in a folder beside the file, by the worker that computed it. A piece
is named by its hash, so a stale run cannot overwrite a good one. One task copies the skeleton to a
name of its own and writes the pieces in. A third, marked `at_most_once`, renames it. These are all
ordinary tasks, so the cores did not change. Removing the folder fences whatever is still running.
In the tests, one slot with a limit of 400 MB writes a file of 800 MB without spilling.

## Keeping the previous file

No rewriting of a graph can save a file that was emptied before the graph existed. So the savers are
wrapped while a client is open (`client/file_savers.py`). This leans on other libraries' internals,
which we disliked; the alternative was to document that a failure destroys the file. If a function
moves, its wrapper is skipped: the new file is still right, and
`test_a_failure_leaves_the_previous_file_or_none` fails.

With `compute=False` the skeleton must appear at the path, since people use one as a template. The
previous file is kept aside, and is put back as soon as a graph claims the skeleton.

If no graph ever does, the previous file comes back when the process exits, and the skeleton is set aside
with a warning. Doing so when the client closes was rejected: the write may still be computed on another
scheduler, and would then go into the previous file. The price is that a template for a *later process*
must be renamed from `NAME.incomplete`.

A small child process removes the hidden folders if the client is killed. Without it, restarting a
notebook's kernel would leave an invisible copy of the data against the analyst's quota.

## Surprises

- SciPy writes only whole files from memory. The writer asks it where each variable lies and maps
  that range. Record variables are interleaved, so the client writes those files.
- SciPy wrote a file that netCDF4 could not read, from a dataset with a scalar and an unlimited
  dimension. That looked like our bug, but the synchronous scheduler's file is unreadable too.
- A delayed target that is passed to both `da.store` and a later `delayed` call comes back empty.
  That too is the serial answer: Dask clones the store's graph, target and all.
- Writing in the client also lifted the refusal of stores into memory, so 20 more of Dask's own
  tests pass.
