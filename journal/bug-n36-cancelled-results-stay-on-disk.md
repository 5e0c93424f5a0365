# N36: cancelling or revoking left a job's results on disk

**Found by:** An independent tester.

**How it showed.** After `tidegraph cancel` or `user revoke`, a detached job's file stayed for its whole `keep`, and no command could free the room.

**Cause.** Files went only when the record of the failure was forgotten.

**Fix.** A failed detached job's shelf and checkpoints are deleted as soon as its failure is synced. A revoked analyst's records are forgotten too.

**Test.** `tests/bugs/operating/cancel_and_revoke_leave_results_on_disk.py`.

**Cost.** None that we know of.
