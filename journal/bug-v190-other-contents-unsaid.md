# V190: a file that was read is drawn again, with no error

**Found by** reasoning about the fix of V171.

**How it showed.** A task made a random split if that was missing, and had `cat` read it. The script read it too. After a loss the file held another split, and nothing was raised.

**Cause.** Only [the access time](undoing-behind-a-veil.md) tells of the script's read, and the task's own reads set that too. So a rerun that read its file back voided the evidence.

## What is fixed

**No run sets the access time of a file that it has written, so a newer one is another's.** That replaced the voiding, and a hook that knew a run's files by the names given to Python's `open`.
A file that is added to was excused altogether, since it may be a log. Now the rerun tells: it is disputed if the rerun found that very path missing, and leaves it where the lost run had.

Trying the entry's clauses showed that it was too narrow. On confined workers too, these were silent: a file that was renamed into place and read, one that a program wrote and Python read, one that was read by `os.open`, and xarray's netCDF. So was an old file that was rewritten in place and read after the loss, since copying it had used up the one access time that `relatime` gives.

| Way to stop the reads | Outcome |
|---|---|
| From the first task of own code, as on a confined worker | Built, and dropped. Tasks that only read paid: 2.6 to 2.8 ms to load a small netCDF file against 2.1 to 2.3, and 60 µs to list a folder against 10 |
| Once a run has written, or starts a process (chosen) | Readers pay nothing on a fresh executor. After a run's first write, each `open` takes 0.1 ms against 0.01. It leaves [N280](bug-n280-own-read-passes-for-anothers.md) |

Those are one or two runs of a `LocalCluster`, on three cores of a busy machine.

## Why no rule mends the rest

Each row has two programs that make the same calls and leave the same evidence. Their bytes differ from run to run in both.

| Case | Must raise | Must succeed | 2cd11efb, by reading |
|---|---|---|---|
| No access time | A split that is drawn if it is missing, and that the script has read | `cdo` or `gzip`, run if the output is missing, which nobody has read | Right in both: closed files stayed |
| Lost before the file is seen to be closed, which may take 0.5 s | The same split, read in that time | A file that was still being written, and that somebody peeked at | Right for Python's files |
| Written without a test | A split that is always drawn, and that the script has read | A file with a time or a pid, which the script polls | Silent |
| The rerun adds more | Drawn rows, of which the script has used the first | A log with times, which its user follows | Silent, if the task does not skip it |

A rule that raises for the first column refuses the second. Written twice, 2.5 s apart, gzip, zip, tar, pandas' compressed CSV and PyTables gave other bytes. netCDF4, h5py, `npz` and Parquet gave the same. `cdo` and `nco` put the time in their history. So on a disk without access times, raising would fail every such loop that is killed.

**Keeping the first contents** moves the fault. The rerun has its own draw in memory, and returns it or writes it elsewhere, so its results would contradict the file though nobody else had read it. Nothing tells that from a time stamp either.

**2cd11efb was right in the first two rows** because it took each closed file for whole. That made it silent for a header that was yet to be filled (T116), which needs neither a draw nor a reader. Until the rerun ends, a closed header and a finished split look the same.
Once it has ended, one knows which files were finished, so a third run could keep just those. That was not built. It would do a rerun's work and its effects twice, and be wrong for two files from one draw of which only one was finished.

A second loss forgets that an added-to file is in doubt. That could be mended by a note in the veil.

**Tests.** `tests/bugs/test_undone_neighbours.py` has the first and third rows as expected failures. The fixed cases are there and in `tests/faults/test_veiled_files.py`.

## The fix in 0.5.0

Other bytes now raise whether or not the rerun had found the file missing, and also if it is added to. An access time clears a file only on a machine's own disk that is not mounted `noatime`. An unclosed file that was read must begin with the same bytes. So on shared storage a killed loop of `cdo` fails unless it keeps its files.
What remains is a reader with `O_NOATIME`, and a file not yet seen to be closed on a disk without those times. Both would need every killed `cdo` refused on every disk.

**inotify was tried** for both, in a small spike. It does report a read with `O_NOATIME`. But its events name no process and equal ones merge, so the run's own open and another's came as one. It also sees nothing of other machines, or after the recorder's death. And it reports a close at once, but a crash closes files too.
