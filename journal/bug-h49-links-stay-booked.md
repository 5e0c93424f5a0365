# H49: a holder's link stayed booked for thefts that were over

**Found by:** A soak beyond the seeds that CI runs.

**How it showed.** In the simulator (seed 9192), twelve of eighteen workers idled for five seconds beside a thousand ready tasks, whose inputs were on one worker.

**Cause.** Each theft is booked on the holder's link for as long as its fetch is expected to take. If fetches were quicker, the bookings ran ahead of the clock, here by 20 s, and no other machine could have a task until they had passed.

**Fix.** Once a tick, a link's bookings are cut to what the runs that still exist could need (`policy/moving.py`).

**Test.** `test_seeds_that_once_failed` in `tests/sim/test_old_seeds.py`. It has not been shown on real processes.

**Cost.** None that we know of.
