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
So a worker that only users' own readers met, with no retries, went on failing their graphs, [until others were asked to look](#users-own-readers).

The costs: a path whose folder exists nowhere is tried on up to four machines, or just over half of the workers, before it fails. A file on some workers' own disks
can idle up to half of the cluster for a minute. If most workers lack the mount, graphs fail as before.

Tried later on other jobs, netCDF and Parquet were read elsewhere, but `read_csv` failed three times of three. It reads through `dask.bytes`, which was not among the known readers, and now is.
A user's own `np.load` failed as often without retries, and never with one.

## Users' own readers

Without retries, one blind worker of four failed all five of these: a delayed `np.load` that is stored to Zarr, futures of `open_dataset`, relative paths from a working folder on the mount,
a function that skips outputs which exist, and even `from_zarr` to `to_zarr`, whose read is fused with a write.

| Option | Verdict |
|---|---|
| Run it again on the suspicion | No: a typing error is no fault, and would repeat effects |
| Watch whether the run has had an effect | [That cannot be seen](unknown-code-has-effects.md) |
| Have its next run look for the path before it starts | Not built: on a busy cluster the error would wait for a slot on each machine |
| Before the error is reported, have three other workers look for the path | Taken. If one sees it, this worker is at fault, and the run is repeated like a lost one. Otherwise it has run once |

The first version made all five right, and trusted [the records of begun files](../docs/guarantees.md#files-that-your-own-functions-write) for what the run had written. An independent tester then got half files with no error, from tasks that skip what exists:
they wrote a header and closed it, or left the closing to a finaliser. A kill seldom hits that moment, and this hit it every time.
So a run that has opened any file for writing needs a retry, as before, and the function above fails if it opens its output first.

The second version also refused code that named both a test for existence and something like `mkdir`. The tester got past that with an append, `subprocess` under another name, and a helper.
So the list is now of what is allowed: up to where it raised, each of the user's frames may have named only readers and the making of paths. Anything else needs a retry.
An audit hook would allow more, but would slow every task and miss compiled code. Steps that had returned before the failing one are repeated whole, as after any loss.

The other four jobs are right, in 0.4 to 2.0 s. The worker is set aside and named in every case, an `at_most_once` task's too.
A confined executor looks, since a task named the path. It takes no slot.

| A folder that exists nowhere | Before | An executor for each look | One that stays for 0.5 s (taken) |
|---|---|---|---|
| One future fails | 20 ms | 41 ms | 31 ms |
| A thousand fail | 0.7 s | 13.6 s | 1.6 s |

If a worker that is asked is silent, or its storage hangs, the error waits for up to 15 s.

Not covered: errors that name no path, such as that of `open_mfdataset` for a pattern; code that takes an empty folder for an answer; a mount point with stray files in the very folder;
and a new file that is to be written to the mount, since nobody sees that.
