# I19: an analyst whom an earlier release had revoked was let in again

**Found by:** An independent tester.

**How it showed.** The operator revoked an analyst with the command from before the fix of J36, and the new scheduler put her back: from its mirror after an upgrade, or from memory if it was already running.

**Cause.** That command revokes by leaving a name out, which now means that the list is an old copy.

**Fix.** What a scheduler has seen of the list is kept under a new name, so that an earlier release's is not merged.

**The rest.** A new scheduler that has seen the analyst cannot tell the old command's list from a backup: they may be the same bytes. Taking it for a revocation would bring back J36, which deleted jobs. So the old command is stopped instead. It opens `users.lock` before it changes anything, and a starting scheduler puts a folder there. The real earlier command then exits with "Is a directory". The list itself is as it was, so an old scheduler still reads it.

**Test.** `test_whoever_an_earlier_release_has_revoked_stays_so`, in `tests/faults/test_state_mirror.py`, writes the files as that release did.

**Cost.** At the first start after an upgrade, the list cannot catch up from the mirror. Whoever goes back to an earlier release must remove that folder.
