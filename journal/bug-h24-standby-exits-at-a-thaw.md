# H24: a standby exited if the scheduler thawed at the last moment

**Found by:** An independent tester.

**How it showed.** The next crash then had no failover.

**Cause.** After deciding to take over, it asked once more whether the scheduler answered, and took that for an error.

**Fix.** It no longer asks: see [J18](bug-j18-two-standbys.md).

**Test.** `test_a_thaw_at_the_last_moment_leaves_a_scheduler_for_the_next_crash`.

**Cost.** None.
