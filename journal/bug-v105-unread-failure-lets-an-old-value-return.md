# V105: an unread failure lets an old value return

**Found by:** An independent tester.

**How it showed.** A persisted task saved a random model. While its holders were paused for over a lease, its owner started `persist(weights * 2, wait=False)`, and did not read that. After they returned, the array had the old weights and the file had new ones. No call had raised.

**Cause.** `repair._park_for_imports` calls `note_heard` when any unreported graph of the owner fails, whether or not anybody is given its error.

**Fix.** A persisted graph's failure no longer counts as heard. A job's or a call's was [V117](bug-v117-unread-job-lets-an-old-value-return.md).

**Test.** `tests/bugs/core/unread_failure_lets_an_old_value_return.py`.
