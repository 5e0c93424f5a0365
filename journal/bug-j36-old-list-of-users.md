# J36: an old list of users deleted confirmed jobs

**Found by:** An independent tester.

**How it showed.** The cluster file's storage was rolled back under a running scheduler. Analysts who had been added since lost their jobs, from the mirror too. One who had been revoked was let in again, and the mirror's newer list was overwritten.

**Cause.** Whoever was missing from the list counted as revoked.

**Fix.** A revocation is now an entry in the list, and only that ends jobs. Lists can therefore be merged. A running scheduler merges each with all that it has seen and with the mirror's, and writes back what is lacking.

With no mirror, a list that is put back while the scheduler is stopped has nothing to catch up from. The missing analysts cannot connect, but their jobs are kept, and the administrator can collect them.

**Test.** `tests/bugs/operating/old_list_of_users_deletes_jobs.py`, and `test_an_old_list_of_users_revokes_nobody`.

**Cost.** The list grows by an entry for each revocation. Taking a name out of it by hand no longer revokes it.
