# Files that a lost run had begun

**The problem.** `if not exists(out): write(out)` loses its worker in mid-write. The rerun skips the half file, and the graph succeeds. An independent tester showed it for CSV, Zarr and netCDF.

**The rule.** A run tells the scheduler before it creates or empties a file, and when that is whole, and waits until each is durable. The task's next run sets new files aside, and fails unless it writes the others again. `protocol/begun.py` has the messages.

## Options

Only the last was built. The others were ruled out by the cases given.

| Option | Why not |
|---|---|
| Write under another name, and rename on closing | Tasks flush a file and give its name to a program, and xarray opens its file again by name |
| A marker beside the file | It shows in listings, and a rerun does not know where to look unless every `stat` is hooked |
| Record, and only ever fail | It refuses the best practice, a unique name and a rename, since no rerun writes that name again. And a death would cost the graph |
| Remove new files | A timed-out task's log is what its user wants to read |
| Tell of the closing without waiting | `shutil.move` closes its copy and removes the source. With the link cut, the only copy would be set aside |
| An audit hook | It sees no closing and nothing in C, and it is called for every `id()` |
| The worker renames | It is not confined, and tasks name the paths. So an executor does it |
| Record, set aside what is new, and fail for the rest | Chosen |

## What must not be set aside

- The same path on another machine's own disk. A record has its host and disk, unless the file system is shared.
- A file that somebody mended while the cluster was down. The record's time advances only with the core's clock, and a later file is left, so skewed clocks give an error and no loss.
- A file or store that another task has added to. Appends are reported, with no wait.
- A bare Zarr array or a `memmap`, which may have been whole for hours. Nothing says when.

## Right programs that can now fail

Each takes a lost run too. A task that skips a bare Zarr array which its lost run had in fact finished. A task that reads a file which its lost run had emptied, even if it would have noticed the damage. A temporary array or `memmap` whose name is neither from `tempfile` nor unique by digits.

## What failed

Hooking `numpy.memmap.__new__` did nothing, since it is a static method, so `open` knows that caller instead. Replacing `_io.open` puts imports through the hook too, so a check must import nothing.

Zarr makes a store's folder as it opens the store, so an array at the root seemed to have been there before. An independent tester found nine of 27 ways of writing to be silently skipped for that.
The folder now has a record too. It does not stand for its arrays' records, or writing one array would excuse another. The price is that a task which made an empty group, and was lost, must write to it when it runs again.

The tester then found three more, all since a record was too coarse. An array in an empty folder had none. One that xarray added to the task's own new store shared the store's, which any other variable settled. And new attributes counted as writing it again.
Now every array that a run creates has its own record, unless its whole store would be set aside, and metadata settles none. So a task that was lost, and whose rerun only reopens what it had made and sets attributes, now fails.

## Cost

A local cluster of two workers with a state folder, on four cores of a machine whose load was about 65. Three alternating runs each.

| | Before | After |
|---|---|---|
| Create a file of 100 B, ms | 0.055, 0.040, 0.040 | 3.3, 2.4, 2.9 |
| ... of 100 MB, ms | 191, 247, 239 | 232, 179, 176 |
| Open a file to read it, µs | 7.7, 6.0, 7.6 | 8.1, 8.0, 6.0 |
| 100,000 tasks that write nothing, s | 1.38, 1.14, 1.26 | 1.38, 1.41, 1.24 |

A small file pays for two syncs of the state, which concurrent tasks share. Dask's own writers, and the chunks of a local Zarr store, do not.
