# T224: the script's edit is undone with a lost run

**Found by** an independent tester.

**How it showed.** A task saved an array and went on. A second later the script changed one value through a memory map. The task was killed and ran again, the value had gone, and nothing was raised. A row that the script committed to the task's new database went too, with `SkippedFile`.

**Cause,** by reading. `_is_others` compares a closed file's inode and size, and its date only with the run's end. The guarantee is that undoing touches no file that somebody else has changed.

**In 2cd11efb.** Right.

**Fixed.** A closed file that has a later date than at its closing is somebody else's, so the run is not undone. An earlier date is the run's own, as `copy2` sets it.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
