# K19: tiny spills pass for a slow disk

**Found by** chaos, seed 1, in CI. A minute after the last fault, a healthy worker of four slots idled to the end of the run, while 37,000 tasks were ready.

**Cause.** The scheduler's log showed it isolated for its disk, which lasts eight leases. Its own log showed why. Its memory stayed above the level for spilling, so each small value was spilled as it was made. Every write took 10 to 80 ms and held a few kB, and one was under way at every ping. A disk's lag grew by the time for which it was busy, and shrank only by its bytes. So a disk that is given nothing large could never keep up.

**Fix.** A finished write is worth its bytes at the least rate, or 0.1 s if that is more. A disk that takes half a second over tiny writes is still found slow.

**Test.** `test_a_disk_that_is_always_busy_with_tiny_spills_is_judged_by_their_time`.
