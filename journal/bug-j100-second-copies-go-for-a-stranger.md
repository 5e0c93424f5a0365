# J100: another user's oversized job deletes a dataset's second copies

**Found by:** An independent tester.

**How it showed.** A job that could not fit filled a worker. A dataset of 2 MB lost its second copies there, and one kill then lost it.

**Cause.** A full worker gave up every second copy at once, however small and whoever's.

**Fix.** A user's second copies go only if they take a twentieth of that worker's memory, and some unfinished graph is theirs or reads their data, or none has work (`keeping.may_lose_second_copies`).

**Test.** `tests/bugs/core/neighbours_job_takes_a_datasets_second_copy.py`.

**Cost.** A job can now fail for want of room that others' second copies take. A cap on memory bounds that.
