# I13: after a restart, tasks could read and rewrite others' saved results

**Found by:** An independent tester.

**How it showed.** The scheduler restarted while its checkpoint storage was away, or with another `--checkpoint-dir`. One analyst's task then rewrote another's saved result, which was collected with no error.

**Cause.** Workers hid only the folder that worked just then, though results were still served from the old one. Their checksums needed no key.

**Fix.** Results are signed with the scheduler's key, block by block, so a changed file is a damaged one. Workers are told of the folder that was asked for, and of every one that has a job's results, and never stop hiding one.

Storage that is no longer written to must not hold workers up, or an operator could not get away from a dead one. So after 5 s without an answer an executor starts without hiding it, and the worker hides it once it answers (`confinement/shelter.py`).

**Test.** `tests/bugs/operating/detached_results_are_open_to_other_analysts.py`, both ways, and `test_storage_that_is_no_longer_used_holds_up_no_worker`.

**Cost.** Results are hashed with SHA-256 as they are saved and read, which is slower than before. Their files have a new format, so the state's version is 2, and `Welcome` has a new field. Former storage that comes back from a hang can be read for about a second, and without a mount namespace until the running tasks end.
