# J73: a backup that was copied back in place passed for current

**Found by:** An independent tester.

**How it showed.** A cold backup was put back with `cp -a` over the cluster's folder, and the scheduler started before its mirror was mounted. It resumed the old state, and the mirror's jobs were deleted.

**Cause.** The note of [J44](bug-j44-mirror-stood-in-unnoticed.md) counts only in the file that it was written to. But every note went to one file, and so did the copy.

**Fix.** A start removes the note once it has used it, and each note is a new file (`state/home.py`).

**Test.** `tests/bugs/operating/mirror_mounted_late_after_a_copy_in_place.py`, also with `--killed`.

**Cost.** One more sync at a start. After a start that failed late, the next counts as one after a crash.
