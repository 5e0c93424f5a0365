# J106: late storage destroys a future that is asked for

**Found by:** An independent tester.

**How it showed.** After a full drain, the first worker back lacked the checkpoint folder, and a call read a saved future. After two leases the future failed for good, though its pack was intact.

**Cause.** `trials.begin` leaves out graphs of separate calls, so their packs are given up without a trial.

**Fix.** None yet.

**Test.** `tests/bugs/operating/storage_away_destroys_a_future.py`.
