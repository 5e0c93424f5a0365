# I9: a power cut undid `user revoke`

**Found by:** An independent tester.

**How it showed.** After a revocation and a power cut, the analyst's credentials worked again.

**Cause.** `write_private` synced the new file, but not the folder in which it was renamed.

**Fix.** It syncs the folder, which covers `user add`, `user cap` and cluster files. Folders that are made on the way, the state's included, and the list of issued files are synced too.

**Test.** `test_a_change_to_the_users_is_synced_with_its_name`.

**Cost.** One more sync for each such file.
