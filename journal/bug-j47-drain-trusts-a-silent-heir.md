# J47: a drain saved nothing while the other copy was on a silent worker

**Found by:** An independent tester.

**How it showed.** One machine vanished, and the other drained for 12 s beside working storage. A finished future was lost.

**Cause.** J37's fix counted a copy on any worker that was not leaving. And with no third worker to take a copy, the draining one left at once, before the other was known to be silent.

**Fix.** A copy counts only if its worker answers (`policy/replication.py`). If only one worker is staying, a draining one first saves what cannot be replaced, unless three saves in a row have failed (`safety/keeping.py`).

**Test.** `tests/bugs/core/drain_trusts_a_silent_heir.py`.

**Cost.** With storage, a drain that leaves one worker takes as long as writing those values, or its whole grace if the storage hangs.
