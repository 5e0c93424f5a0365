# V190: a file that was read is drawn again, with no error

**Found by** reasoning about the fix of V171.

**How it showed.** A task made a random split if that was missing, and had `cat` read it. The script read it too. After a loss the file held another split, and nothing was raised.

**Cause.** Only [the access time](undoing-behind-a-veil.md) tells of the script's read. To raise without it would refuse every rerun of `cdo`, which writes the time into its history. No evidence can tell in these cases:

- The disk keeps no access times, or NFS served the read from the cache of the machine that wrote the file.
- A program or compiled code of the task's read it on an unconfined worker. Confined ones stop such reads anyway, and add `O_NOATIME`. Stopping them everywhere would mend this, at a cost to every read.
- The file was last opened without being emptied. It may be a log with times, or a header that was then filled, and such opens read it themselves.

**In 2cd11efb.** Right, by reading: closed files stayed, and the rerun skipped them.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
