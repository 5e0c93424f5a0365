# T224: the script's edit is undone with a lost run

**Found by** an independent tester.

**How it showed.** A task saved an array and went on. A second later the script changed one value through a memory map. The task was killed and ran again, the value had gone, and nothing was raised. A row that the script committed to the task's new database went too, with `SkippedFile`.

**Cause,** by reading. `_is_others` compares a closed file's inode and size, and its date only with the run's end. The guarantee is that undoing touches no file that somebody else has changed.

**In 2cd11efb.** Right.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
