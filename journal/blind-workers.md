# A worker that lacks the data's mount

One worker of four with an empty mount point failed every graph, whatever its retries, since it fails fastest and so is always free.

| Option | Verdict |
|---|---|
| Keep only that graph off it, by giving it an environment of its own | Not built: every new graph would fail there first, environments would multiply, and `status` would name nobody once the graph had ended |
| Have the worker pause itself | No: it cannot tell a lacking mount from data that has been removed |
| Set it aside for four leases, and undo that if the task fails elsewhere too | Taken. It needs no change to placement |

The first version reran any such task. But unknown code is [presumed to have had effects](unknown-code-has-effects.md), and one that appends to a log and then
fails to open its input would have appended up to four times. Allowing only harmless graphs would leave out `from_zarr(...).map_blocks(own_function)`, which is the
usual job. So the executor looks at the traceback: a rerun is free if only a library's reader was under way. Anything else needs a retry of its own.

Setting a worker aside for two such failures in a row, with no rerun to check them by, was thought through and dropped: two typing errors would idle half of a small cluster.
So a worker that only users' own readers meet, with no retries, goes on failing their graphs until some other graph finds it out.

The costs: a path whose folder exists nowhere is tried on up to four machines, or just over half of the workers, before it fails. A file on some workers' own disks
can idle up to half of the cluster for a minute. If most workers lack the mount, graphs fail as before.

Tried later on other jobs, netCDF and Parquet were read elsewhere, but `read_csv` failed three times of three. It reads through `dask.bytes`, which was not among the known readers, and now is.
A user's own `np.load` failed as often without retries, and never with one.
