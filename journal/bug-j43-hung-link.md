# J43: a hung folder on the way to an issued file froze every worker

**Found by:** An independent tester.

**How it showed.** A file had been issued through a link in a home folder, which later hung. At the next `user add` every worker stood still, lost its lease, and with it values that could not be made again.

**Cause.** The fix of I16 looks for links on those paths as the policy is renewed, on the event loop. The thread that tries every path first (J24) did not try them.

**Fix.** One method now tries all that a new policy will look at, and whatever renews the policy of a working worker because a path has changed waits for it. That includes a change to checkpoint storage or the mirror, which did not.

**Test.** `tests/bugs/operating/hung_home_link_freezes_every_worker.py`.

**Cost.** As for J24: while such a path hangs, new paths are not hidden from running executors, and a worker that joins waits for it.
