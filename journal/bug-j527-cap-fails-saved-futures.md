# J527: a memory cap fails finished futures in a drain

**Found by:** An independent tester.

**How it showed.** A user was over their cap as the pool was replaced. Their finished futures failed with the cap's error, though the checkpoint had them.

**Cause.** `keeping._unfinished_calls` took every call that was not `DONE` for unfinished, also one that was to be restored.

**Fix.** Those are left out.

**Test.** `test_a_cap_fails_no_future_that_waits_to_be_restored`.
