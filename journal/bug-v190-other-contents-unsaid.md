# V190: a file that was read is drawn again, with no error

**Found by** reasoning about the fix of V171.

**How it showed.** A task made a random split if that was missing, and had `cat` read it. The script read it too. After a loss the file held another split, and nothing was raised.

**Cause.** Only [the access time](undoing-behind-a-veil.md) tells of the script's read, and here it may be the task's own. To raise all the same would refuse a task that opens what `cdo` has written, since that has the time in its history. A disk without access times tells nothing, and a file that is added to is not compared.

**In 2cd11efb.** Right, by reading: closed files stayed, and the rerun skipped them.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
