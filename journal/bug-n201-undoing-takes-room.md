# N201: undoing takes the room that a task needs

**Found by** an independent tester.

**How it showed.** On a disk of 16 MiB, a task that had written 10 MiB was killed, and its rerun raised `No space left on device`. With no fault at all, so did a task that removed 2 MiB to make room for 10, with 9 free.

**Cause,** by reading. What is set aside stays on that disk, and so do removed files until the run ends. An `OSError` for lack of room now has a note that says so. A write is not stopped, so the room cannot be freed just as it is needed.

**In 2cd11efb.** Right.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
