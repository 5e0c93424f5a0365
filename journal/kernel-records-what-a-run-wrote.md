# Let the kernel say what a run wrote, and undo a lost run whole

## The problem

A task that skips existing files is wrong if a lost run left one half written. The earlier design hooked Python's `open` and a dozen libraries, and guessed at the rest: from the words of
commands, from failed `stat` calls, from bytecode, and from a thread that looked at `/proc`. With real `cdo`, `ncap2` and `tar` killed at random moments, 30 of 100 kills gave a wrong result and no error.
No hook could tell a closed header from a finished file (T116), or a half-filled folder from a whole one (T165).

## The design

1. **Record first.** A seccomp filter stops each call that changes a path. A process beside the executor lets it go on once the scheduler has the change on disk.
2. **The task's next run undoes the lost one,** closed files too, so nobody has to know which were finished.
3. **That run owes those files, if it hears from outside:** by a connection, or from a file that has changed since. If it then does not write them again, it may have skipped them for a reason that undoing did not reach, and it fails.
4. **A run that does not run again keeps its files.** Those that were open count as half written, as before.

## Options, and why

| Question | Chosen | Rejected |
|---|---|---|
| How to be told | `SECCOMP_RET_TRACE` | A listener: a signal fails the waiting call with `EINTR`, which programs swallow. An overlay hides others' files and breaks locks |
| Who undoes | The next run, in its own executor | An errand at the loss. It has to guess whether the task will run again, and may not see the same disks |
| The record | An ordered log, played backwards | A table of paths with how each was. Renaming a folder changes the keys of everything in it |
| Whole or nothing | A trial on a picture of the disk | Moving files, and moving them back at the first obstacle. See below |
| A large new folder | A list in a file, written before each call and never synced | One record for the folder, as in the prototype. It sets aside what a script or a Dask writer has put there |
| Appends to an old file | Follow the thread for up to 128 calls, and count its bytes. Undo only if the file grew by just that | Cutting it back to its old size, which takes others' lines. Never undoing, which fails every task with a manifest |
| Which files are logs | Those that a `logging` handler opens | The suffix `.log`, which lost an archive whose manifest had it |
| Which names are temporary | Those whose place in the rerun's order of new names is taken by one that goes again | Names that look alike |
| Half files that stay | A second filter, for reads and tests of paths, installed only once there is one | Mode 000, which `stat` and root ignore |
| Dask's own writers | No filter until an executor is given other code. After that, paths in `.tidegraph` cost a stop and no message | Always filtering: a sixth more processor time for `to_zarr` in small chunks |
| A call that should fail since its path is there | Follow it, and record it if it succeeds after all | Answering `EEXIST` for the kernel, which gives other errors for some such paths |
| Files that others have seen | Jobs that begin later report their looks, in the folders that their user is filling | Reporting every look, which stops each `stat` in the cluster. Access times, which `relatime` and NFS blur |
| Where the rules are driven under faults | `tests/drivers`, with the real drivers and all three cores | The main simulator, which would have to copy the driver that joins the cores |
| Two runs, one path | The second waits for the first to end | Raising at once, which refuses a scratch file that works serially |

## What went wrong on the way

- **Taking an undoing back changed the files.** The first version moved files and moved them back at an obstacle. A rename changes a file's `ctime`, so a half-written Zarr array then looked as if its user had restored it,
  its record was dropped, and a rerun that patched one chunk succeeded. The tests of shards caught it.
- **Tidegraph's own copies of imported modules** were recorded as the task's, and undone.
- **A retry in the same process** would have found the process's caches pointing at files that had been set aside. So an executor ends after a run that changed files and raised.
- **Turns deadlocked with users' own locks,** as they had once before: a task keeps its turn at a manifest after unlocking, and the next holds the lock while it waits. The kernel cannot tell an update from a scratch file, since it does not see reads.
  The hook on `open` says that the file was read first, and the turn then ends with any lock that the run had.
- **Marking every folder of a stopped run** made its finished files unreadable, since `realpath` looks at each folder on the way. Only a `stat` of the folder itself now meets that record.
- **An archive that is added to, with its progress noted on a server,** came out short after an undoing, and had been right before. Comparing sizes catches only late losses, and refuses ordinary logs.
  Now its bytes are compared, but only if the rerun has heard from outside.
- **Owing every file** failed a successful retry for not writing the first try's report of its error, and any rerun whose results have random names. A run that has heard nothing is just a serial run, so it owes nothing.
- **A field added to `GraphFailed`** changed the digests of an earlier release's logged steps, so a killed scheduler's state no longer replayed. The names travel in a message of their own.
- **A lock that was freed just as it was tried** was taken with no record, so its run's turn never ended, and tasks waited for each other. Three tasks with five updates each stuck in 6 of 10 tries, and afterwards in none of 120.
- **A death was dated before its programs had been killed.** One in a group of its own, as under `timeout`, then seemed to be somebody else: 1 of 15 kills of `cdo` raised. The worker now waits for the recorder to end.
- **A local file that a task let go in a cycle stayed empty,** since the collector had come to run only for remote ones.
- **A lost run is not alone.** An independent tester found seven silent faults in a few minutes, all with a database, a note elsewhere or another reader: T220 to T225, and V170. The prototype's catalogue had passed, since its tasks work by themselves.
- **A hope that was wrong:** that this would be shorter. It deleted about 2,500 lines of hooks and guesses, and added more: see the figures. Undoing safely beside other writers is most of that.

## The price

- Tasks' own marks are undone. About fifty of the tests' tasks count their runs or fail only once by means of a file, and all had to say so.
- A lost task that has a connection fails if its results have random names, unless it keeps them. Nothing tells that from skipping one and going on to the next.
- One that has a connection fails too if it adds to a file, and its next run does not add the same bytes: a log with times, or a new HDF5 file (N202).
- One that notes each finished file in a local database cannot be undone, and fails on skipping them, unless it keeps them.
- Tasks that skip existing files, and share a log that is not `logging`'s, fail after a death if another has added to it.
- After a timeout, or the loss of a whole script, an unclosed file is named and stays. It used to be set aside, so that the next script went on by itself.
- Each stop is two switches between processes. On a machine with several times more runnable processes than cores, a stop can take milliseconds.

## Figures

All are from real clusters on a busy machine, except the last row but one.

| What | Target | Figure | Verdict |
|---|---|---|---|
| 105 kills of `cdo`, `ncap2` and `tar`, 30 of them under `timeout` | None silently wrong | 104 right. One raised; after its fix, 56 more were all right. The prototype's count for the hooks was 34 right and 30 wrong, of 100 | Met |
| The prototype's catalogue of programs and kills | None silently wrong | All 399 kills were right, before the fixes of T220 to T227. So were 76 of them again afterwards | Met |
| Its random programs, each killed once | None silently wrong | All 533 were right | Met |
| Creating a small file | No slower than the hooks | 9.0 and 7.7 ms, against 11.5 and 8.4. Those are medians of 30 batches of 100 files, in turns, with the machine overloaded. The best batch took 3.5 against 4.3. Before the syncing thread lingered: 10.6 and 9.0 | Met under load. On a quieter machine it was 3.3 and 4.0 against 2.9, before that change |
| A new Zarr array of 10,000 chunks, over its unwatched time | 1.3 | 1.16: 22.7 s over 19.6. The prototype measured 2.6 for the hooks | Met, in one run |
| ARM64 | Works | A kill, an undoing, `keep_files` and two errors were right, under QEMU with Linux 6.1 | Met, in one run |
| 5,000 random programs, undone within one process | None wrong | None; 11 were not undone | Met |
| The source | 1,500 lines shorter | About 2,200 longer | **Missed** |

Each executor has one more process, of about 6 MB. The catalogue has not run on the hooks beside this code, so "no byte is lost that survived" rests on right answers alone.
Three tests failed once each on a crowded machine, with no log kept: the scripts of T156 and N129, and a death with a restart in `test_begun_files.py`. None has failed since, the last in 12 tries under load.
