# H95: an unwinding run hides a queued task

**Found by:** The soak, at seed 2803.

**How it showed.** A task waited behind a cancelled run's clean-up, which may take 5 s, while another worker idled.

**Cause.** The scheduler counted a slot for a run that was left to finish, but not for one that was unwinding.

**Fix.** It counts both.

**Test.** `tests/sim/test_old_seeds.py`.
