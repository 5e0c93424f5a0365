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
So a worker that only users' own readers met, with no retries, was never found out, [until others were asked to look](#users-own-readers).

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
| Before the error is reported, have three other workers look for the path | Taken. If one sees it, this worker is at fault, and is set aside with no rerun to check it by |

The first version made all five right, and trusted [the records of begun files](../docs/files.md) for what the run had written. An independent tester then got half files with no error, from tasks that skip what exists:
they wrote a header and closed it, or left the closing to a finaliser. A kill seldom hits that moment, and this hit it every time.

The second version refused a run that had opened a file for writing, and code that named both a test for existence and something like `mkdir`. The tester got past that with an append, `subprocess` under another name, and a helper.
A third, which was not merged, allowed only frames whose bytecode had named nothing but readers and paths. It made the tester's cases loud and kept two of the own readers right, but it too judges by names.

**So a user's own function is still never rerun without a retry or `side_effects=False`, and four of the five jobs still failed, until workers [looked first](#looking-before-a-task-starts).** Only a library's read is, now also where it is fused with a write: `from_zarr` to `to_zarr` is right.
What the others gain is that later graphs keep off that worker, for four leases at a time.
The worker is set aside and named in every case, an `at_most_once` task's too.
A confined executor looks, since a task named the path. It takes no slot.

| A folder that exists nowhere | Before | An executor for each look | One that stays for 0.5 s (taken) |
|---|---|---|---|
| One future fails | 20 ms | 41 ms | 31 ms |
| A thousand fail | 0.7 s | 13.6 s | 1.6 s |

Not covered after a failure: errors that name no path, such as that of `open_mfdataset` for a pattern; code that takes an empty folder for an answer; a mount point with stray files in the very folder;
and a new file that is to be written to the mount, since nobody sees that.

## A witness that is lost

The error waited 15 s if a worker that had been asked was frozen, or was killed before it answered.

| Option | Verdict |
|---|---|
| Wait only a moment after the first denial | No: under load, the one that sees the path may be the slowest |
| Have the scheduler remember each question, and answer for whoever leaves | Not built: it needs state and a timer there, and a restart would still lose the question |
| Ask again every 0.5 s, and count who has denied it | Taken. The scheduler chooses among the responsive each time, and a witness ignores a question that it already has |

The error now comes after 0.5 s if the witness is killed. If it is frozen, that takes 3.5 s, by when it counts as silent. Storage that hangs on a witness still costs 15 s.

## Looking before a task starts

This has been [replaced](declared-folders.md).

A task that has not started can move whatever its code does. A wrong guess about its paths then costs time, or leaves things as they were, and cannot repeat an effect.

| Option | Verdict |
|---|---|
| The client lists the folders that a graph names and that it sees | Not built: every call would pay for the search, a laptop does not see the cluster's mounts, and a hung one would hold the client up |
| Every executor looks at every path that its tasks name | Not built: an absent or empty folder for outputs is usual, so healthy clusters would keep asking, and naming a hung path would hang the task |
| Set aside any worker whose mounts differ | Not built: it would idle cloud workers that lack a home folder which no task uses |
| Compare mounts, and search tasks only on a worker that differs | Taken. Where mounts agree, nothing is searched, touched or asked |

Four things must all hold for a task to move:

1. Most other workers share some storage where this one has something local. That is a network's file system, or a disk under the same kernel. So nodes' own `/scratch`, a minority's mount and an automounter's folders raise no doubt.
2. The task names a path there. Its pickles are loaded with inert stand-ins, and links are followed, but never into remote storage. Names of source files do not count. Nor does the working folder, but only what is named in it.
3. Another worker lists that entry and this one lacks it, or this one's mount point is empty. So the file server itself, or a node with a copy, goes on working, and stray files in the mount point hide only their own names.
4. Most of the other workers that suit the task are not blind. Otherwise it starts where it is, so a mere name never fails a graph.

Twenty-six other jobs were each run with a fresh blind worker beside three sound ones, with no retries: methods, helpers, bags, `from_map`, `apply_ufunc`, overlaps, templates, scattered paths, and six kinds of relative path.
Five were silently wrong at first. Four are mended: an instance of a class that travels by value, and text in NumPy's scalars, its arrays and a frame's column. A pattern above the mount point, such as `/m*/x`, is still missed.
One job never reached the blind worker, so a test has its kind. Also right: two blind of four, five of eleven, an unmount between jobs, two restarts, and the only witness frozen for 7 s.

Two mistakes showed in the tests. Of two workers each doubts the other, so leaving doubters out as witnesses left none. And an old listing, kept for the words that any task has, was used for a real path too.

| Three workers, on a busy machine; the range of alternate runs | Before | Mounts agree | One lacks the working folder, which no task uses |
|---|---|---|---|
| A tiny call, median ms, eight runs | 4.1-7.9 | 4.6-6.7 | 3.8-8.1 |
| The same, held to that worker | 3.8-8.7 | 4.1-7.5 | 3.9-8.8 |
| 30,000 tasks with a string each, s, three runs | 0.28-0.35 | 0.25-0.36 | 0.33-0.43 |
| An anomaly of 1,600 chunks, s | 0.52-0.59 | 0.57-0.65 | 0.49-0.57 |

In the last column, each run asked one question, and nobody was set aside. A join with 26 mounts costs the scheduler 106 µs among 100 workers, and 135 µs among 10,000.

The costs: a string that only happens to match a name in a missing working folder keeps its graph off that worker. If the mount hangs on the others, a task that names it waits 15 s on the worker that lacks it, though it may never touch it. Each executor pays that once in five minutes.

**At first such a worker was set aside for everyone.** An independent tester then idled healthy ones. A GPU node had its own `/scratch` where the others had NFS, and one user's temporary folders there made another's GPU calls take 60 s each.
Sparing only workers with resources would still have idled a pool that lacks a home folder. Now only the graph that was refused keeps away, from all doubted workers at once, by the environments that pinned graphs use. It returns to them if it has no other worker for some task.

Not covered, and so as before, which for `glob` and `exists` means silently (T91):

- a path from a file, an installed package, an import inside the function, or a large input, and one that first appears after a list's 256th item;
- a blind worker that is alone, is in the majority, or is the only one that suits the task;
- a mount that is missing inside another remote mount, or went within the last second or two;
- a new file with a relative name, directly in the working folder.

We also weighed failing a task afterwards, if its `stat` or listing had missed something that others have. But libraries look for optional files in a home folder, so that would fail right programs on every worker that has none.
