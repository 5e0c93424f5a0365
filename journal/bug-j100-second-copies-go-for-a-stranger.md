# J100: another user's oversized job deletes a dataset's second copies

**Found by:** An independent tester.

**How it showed.** A job that could not fit filled a worker. A dataset of 2 MB lost its second copies there, and one kill then lost it.

**Cause.** A full worker gave up every second copy at once, however small and whoever's.

**Fix.** A user's second copies go only if they take a hundredth of that worker's memory. A dataset's go only for its owner's or readers' work (`keeping.may_lose_second_copies`).
Keeping every persisted value's from strangers was tried first. It brought back N30, in which another user's task is killed for memory beside them.
A twentieth was tried next. It refused the job in K12's script, which fits only once 40 MB have gone from workers of 1 GB.

**Test.** `tests/bugs/core/neighbours_job_takes_a_datasets_second_copy.py`.

**Cost.** A job can now fail for want of room that datasets' second copies take. A cap on memory bounds that.
