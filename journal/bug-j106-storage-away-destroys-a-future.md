# J106: late storage destroys a future that is asked for

**Found by:** An independent tester.

**How it showed.** After a full drain, the first worker back lacked the checkpoint folder, and a call read a saved future. After two leases the future failed for good, though its pack was intact.

**Cause.** `trials.begin` leaves out graphs of separate calls, so their packs are given up without a trial.

**Fix.** The pack is kept, and tried at each tick for as long as the future lives. The early read still fails, and the future [has its value again](taking-values-back.md) once a worker has read the pack.

**Test.** `tests/bugs/operating/storage_away_destroys_a_future.py`.
