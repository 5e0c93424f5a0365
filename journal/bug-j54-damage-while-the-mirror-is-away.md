# J54: damaged results were written off while the mirror was not mounted

**Found by:** An independent tester.

**How it showed.** The state's copy of a job's results was damaged, and the job was collected before the mirror's storage was mounted. It failed, though the mirror's copy was sound.

**Cause.** A file that was missing from the bare mount point counted as missing for good. And a mirror that came back was filled from the state, unchecked, and then removed its own older folder.

**Fix.** Damage is not reported while the mirror cannot be read, or has a copy that it has yet to take over. One that comes back keeps its own results, and both copies are then checked.

**Test.** `tests/bugs/operating/mirror_mounted_late_cannot_mend_results.py`, and `test_a_mirror_that_comes_back_keeps_the_sound_copy_of_damaged_results`.

**Cost.** A job with damaged results is not run again until its mirror is back, or is left out at a restart. All results are read whenever a mirror recovers.
