# N72: a damaged history stays broken

**Found by:** An independent tester, as a lead.

**How it showed.** After `history.sqlite` was overwritten, `tidegraph jobs` and `usage` said "the history of jobs cannot be read", even for jobs that ran later. Detached jobs could still be submitted and collected.

**Cause.** `Archive` reported SQLite's error, and kept trying the same file.

**Fix.** Only beginning a new file would have made `usage` too low with no error, and one bad page would have hidden all the rest. So the file is renamed, its readable rows are copied, and the failed read or write is repeated.
Answers carry a warning for as long as the renamed file is there, which needs no record that a crash could lose. Only proof of damage counts, and not a full or missing disk. A scheduler does it at most once an hour, and otherwise gives the old error.

A file of 400 jobs was damaged in 600 seeded ways, and then written to and read once. No read failed.

| Damage, 150 times each | Over 90% of the jobs kept | None kept | The new job was missing too |
|---|---|---|---|
| A page of zeros | 141 | 9 | 0 |
| A page of noise | 144 | 6 | 0 |
| Cut off anywhere | 14 | 27 | 2 |
| Twenty flipped bits | 146 | 3 | 1 |

In one case of the last row nothing warned, and a job was changed or missing. SQLite has no checksums, and only reports have their own.

**Test.** `tests/bugs/operating/damaged_history_stays_broken.py`, and four in `tests/dashboard/test_history.py`.

**Cost.** Copying 30,000 small reports took 0.9 s, in the history's own thread.
