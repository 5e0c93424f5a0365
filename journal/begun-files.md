# Files that a lost run had begun

**The problem.** `if not exists(out): write(out)` loses its worker in mid-write. The rerun skips the half file, and the graph succeeds. An independent tester showed it for CSV, Zarr and netCDF.

**The rule.** A run tells the scheduler before it creates or empties a file, and when that is whole, and waits until each is durable. A record belongs to its path, and lasts until the file is whole, gone or set aside. A task that meets the path waits, finds it gone, or fails unless it writes it again. `core/begun.py` has the rule, and `protocol/begun.py` the messages.

The first design, below, gave a record only to its task's next run. [The second](#the-second-design) replaced that.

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

## The second design

Testers found eight ways past the first (T97 to T104), and the audit showed that its exclusions were the same bug. Four dropped a record by a timer or a case, two mistook a closing, and the rest had no record.

| Question | Chosen | Ruled out |
|---|---|---|
| Who sets a file aside | An errand, as soon as its run is lost. It reports what remains | The heir too: two parties raced to rename |
| How another task learns of a record | It is given its user's troubled paths as it starts, and asks when it meets one | Failing all that user's tasks. Looking at each path as it starts, since one hung mount would stop them all |
| Who waits before starting | Everybody, but only for new files of runs that are lost or cancelled | Also for silent workers and clients: each pause would stall the user. Only those that meet the path wait for these |
| When a named record ends | When the file is removed, replaced or touched | On naming it: `retries=` swallows that error, and a graph shows only its first. A bucket's record does end so, but for retries, since we cannot see it mended |
| A file that an exception closed | It stays, and is named, unless that exception ends the run | Whole: a download that is retried in a loop is not. Set aside: that was T99 |
| Programs and C code | Guess from what the task finds missing, and from a command's words | Failing every lost run of unknown code: a death would cost most graphs. `ptrace`, `fanotify` or a preloaded library: they need rights or a compiler. `inotify`: it cannot say who wrote |
| Moving a guessed file | Never | It may be another's, or the only copy |
| A closed header | It counts as whole until the first append, so [T116](bug-t116-unseen-writers.md) stays open | A search of the task's bytecode, which was built and withdrawn. Holding every closed file until its run returns: it refuses each task that skips the files it had finished |

A task's own exception still leaves its files in place, as in a serial run, and a note on the error names them. If another error came first, nobody sees that note, so its files count as a lost run's.

`tests/scheduler/test_begun_core.py` plays generated histories of deaths, silences, cancellations and restarts against a model of the disk.

### Wrong guesses

- To take any file that was closed by the instruction which raised for unfinished. In a loop of `shutil.move` or `to_csv`, that is the previous, whole file. It must have been opened by another instruction of the same call, and be that one's latest.
- That a new, unclosed file holds nothing which its task cannot make again. See T123 and T124.
- To sync the state for a guess, though nobody waits for it. Tasks that polled for a file then kept the scheduler syncing. So a guess is lost if the scheduler's machine dies within a moment of it.
- To read an array's chunks under the watcher's lock. Zarr reads on another thread, whose hooks wait for that lock.
- That a graph which is submitted just after an executor has died is protected. The model showed that it is only once the scheduler has heard. Until then it races a writer, as it would with no fault.

### What still escapes

- C code whose task skips by a listing or a database, and never asks for the path. A program whose output is neither looked for nor in its command.
- A file that one program finishes and another then adds to, and a header that awaits its first row.
- Remote storage other than through fsspec and Zarr.
- A rerun that appends to its half file: nothing says whether it resumes or repeats.
