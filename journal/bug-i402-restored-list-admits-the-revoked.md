# I402 and C431: the private folder or the state went, and the other did not help

**Found by:** An independent tester.

**How it showed.** A private folder that was put back admitted a revoked analyst, though the state was current (I402). A standby exited when the state folder was removed (C431).

**Cause.** The list of users was kept only in a mirror. A standby made its folders only when it began.

**Fix.** A state that is outside the private folder keeps the list as a mirror does. A standby makes the folders again before it takes the lock, and then starts as any scheduler does.

**Test.** `tests/faults/test_backups.py`, and the script of C431.

**Cost.** One more look at the list, four times a second.
