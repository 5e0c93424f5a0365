# T240: a plain folder of the script's machine looks missing

**Found by:** Reading, while closing T91. It is no regression.

**Cause.** A graph names only its client's disks, NFS exports, and working and home folders. Nothing says that any other folder was meant to be shared, nor a disk where the worker has one of its own. Without tracing, only Python's looks are judged, unless the folder is served. [The rules for files out of reach](files-out-of-reach.md) say why.

**Trying the entry's clauses** found three more silent cases, which it had denied:

| Case | Now |
|---|---|
| A disk of the script's, where the worker has no folder at all | Fixed. Such a disk counted only if the worker had a folder to mount it on. The price is that own code's looks are stopped on such workers, until the scheduler has `--shared` |
| A working or home folder, where the worker has one of that name | Listed. Nearly every two homes differ |
| A hidden name at the top of any of them | Listed. Libraries try those for their settings |

**Why no rule mends the rest.** Two tasks test a path that the script's machine has and the worker lacks, and go on without it. In one it is `/data/days`, and the task must raise. In the other it is `/opt/cuda` or a local cache, which the task rightly does without. They make the same call, and the machines differ in the same way. Only the name could tell them apart, or an operator's `--shared`. 2cd11efb was silent for both.

**An attempt to refute that** partly succeeded. Importing twelve usual libraries missed 11 paths outside their environment, and ten were hidden names, settings or the system's, which are spared already. So libraries would not be stopped. And the two examples differ in that the worker has `/opt`, and no `/data`. A graph now names the folders at the top of its client's root, other than the system's, and a task raises below one that its worker lacks altogether.

What survives is a folder deeper down. Only the client could say that it has one, a detached job has no client, and an analyst's own test for a scratch folder rightly does without.

**Tests.** `test_nor_is_a_top_folder_that_the_worker_lacks` shows the fix. `test_nor_is_any_other_folder_of_it`, in `tests/faults/test_unreachable_files.py`, is expected to fail.
