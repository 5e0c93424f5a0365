# H104: restarts prolong a worker's being set aside

**Found by:** The long soak, at seed -17516. It has not been shown on real processes.

**How it showed.** A worker that had lacked a mount was still idle 86 s later.

**Cause.** Its minute was counted in ticks, and none are counted while workers return to a restarted scheduler.

**Fix.** It also ends by the clock.

**Test.** `tests/sim/test_old_seeds.py`.
