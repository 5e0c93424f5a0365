# H42: a restart used up the wait for a second copy

**Found by:** A soak beyond the seeds that CI runs.

**How it showed.** In the simulator (seed -17380), a persisted value was finished while a new scheduler waited a lease for a frozen worker. When copying could begin, the wait for its second copy was already over.

**Cause.** That wait lasts a lease, and its clock ran while no copy could be ordered. The value could then be read with one copy, which is K12.

**Fix.** The clock stands still while workers are returning (`safety/doubling.py`).

**Test.** `test_seeds_that_once_failed` in `tests/sim/test_old_seeds.py`.

**Cost.** None that we know of.
