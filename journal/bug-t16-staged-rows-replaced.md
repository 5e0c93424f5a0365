# T16: a thawed worker replaced its replacement's staged rows

**Found by:** An independent tester.

**How it showed.** A file held the lost draw of random data, and the graph's other results the new one.

**Cause.** A staged task's listing was replaced with no look at the lease.

**Fix.** It is replaced as a target is: out of a folder that a later run takes away, after a check of the lease.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_a_run_that_was_given_up_cannot_replace_a_listing`.

**Cost.** A `mkdir` and an `rmdir` for each partition.

## Its script failed on a loaded machine

With twelve busy processes for one core, it could not tell, in 12 runs of 12. Its write paused for one second, and the freeze came later: in the run that we timed, after 1.7 s, when the listing was already there. So no replacement ever ran. The write now waits for the freeze. Under the same load, six runs of ten thaws each then passed.
