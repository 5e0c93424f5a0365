# J412: a backup that was unpacked over the mirror ended it unnoticed

**Found by:** An independent tester.

**How it showed.** `status` showed nothing, and when the state was lost, every job was.

**Cause.** The mirror wrote on to a log that had lost its name, and checked only that the name existed. The state's own log had no check at all.

**Fix.** After each sync, both logs must still be the files of those names, and be no shorter than what was written. Otherwise that copy is failing, and the next snapshot makes it whole.

**Test.** `tests/faults/test_backups.py`, for each copy, with the file replaced and overwritten in place.

**Cost.** Three more `stat` calls for a sync, on its thread.
