# T225: a line that is added in an outage is added twice

**Found by** an independent tester.

**How it showed.** A task appended each input's name to an old log, and then removed that input. The scheduler was killed, and then the worker. In 11 of 12 runs one name was there twice, and nothing was raised. When only the worker was killed, that happened in 1 of 37.

**Cause,** by reading. A further append to the same file does not wait for the scheduler, but the removal does. So in an outage the task always stops between the two. The record then has too few bytes, the run cannot be undone, and the rerun pays for the file by adding to it.

**In 2cd11efb.** Right in 6 of 6 runs, since nothing waited between the two steps.

**Fixed.** An append to an old file is announced first, with its length and digest, and waits. Only the first eight after each other wait do, so a run that only appends is not slowed. `writev` and writes of over 1 MiB are still reported afterwards.

**Tests.** `tests/bugs/test_undone_neighbours.py`.
