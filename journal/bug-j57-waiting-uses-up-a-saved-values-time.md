# J57: waiting for a future used up the time that its saved copy was kept for

**Found by:** An independent tester.

**How it showed.** A user waited 33 s for a drained future while there was no worker. A small worker came 2 s before the large one, and the saved copy was given up at once.

**Cause.** The fix of J55 began its two leases when the user asked, even if there was no worker to try.

**Fix.** That somebody has asked is noted apart from the clock, which starts at the first failure (`safety/storage.py`).

**Test.** `tests/bugs/core/waiting_uses_up_a_saved_values_time.py`.

**Cost.** None that we know of.
