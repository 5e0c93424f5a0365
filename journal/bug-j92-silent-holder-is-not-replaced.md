# J92: a silent holder's copy is not replaced

**Found by:** An independent tester, whose checker excused a lost dataset only if there had been no time to copy it.

**How it showed.** One of three machines fell silent, another was killed 8 s later, and a dataset of 2 MB was lost.

**Cause.** A copy on a silent worker counted until its lease ended, and only a value's main holder could supply another.

**Fix.** After three missed pings the sound copy becomes the main one, and a third is made where there is ample room. It is dropped if the silent worker returns.

**Test.** `tests/bugs/core/silent_holders_copy_is_not_replaced.py`.

**Cost.** A pause of over 4 s moves that worker's persisted data once.
