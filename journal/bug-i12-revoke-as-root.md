# I12: `user revoke` as root revoked nobody

**Found by:** An independent tester.

**How it showed.** With a scheduler that has its own Unix user, the command succeeded, the analyst stayed, and after a restart no analyst was admitted.

**Cause.** The list was replaced by a file that only root could read.

**Fix.** Root edits the private folder as its owner.

**Test.** `test_what_root_edits_stays_the_schedulers`.

**Cost.** None.
