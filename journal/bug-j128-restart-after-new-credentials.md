# J128: the next restart after new credentials loses every job

**Found by:** An independent tester, in the fix for J118.

**How it showed.** Jobs and datasets outlasted a change of credentials. The next ordinary restart set the state aside as another cluster's, and they were gone.

**Cause.** `process._next_cluster` drops what the previous file had inherited. `renewal.inherit` sees the same signing key and adds nothing, and `settle` then overwrites the private folder's seals.

**Fix.** A start carries that over. J118's test had restarted only once.

**Test.** `tests/bugs/operating/restart_after_new_credentials_loses_jobs.py`.
