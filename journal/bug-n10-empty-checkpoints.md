# N10: a chain of large values gets empty checkpoints

**Found by:** An independent tester.

**How it showed.** A chain of steps passed on an array of 800 kB. `status` said that 1 s of 25 was at risk, but one death repeated it all. With `retries=1`, which turns inner values off, it did not.

**Cause.** Such values stay in their executor, so the scheduler holds none when it looks. `policy/cuts.py` takes that empty frontier for a safe cut, and lets the last real one go. This was confirmed.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/core/chain_of_large_values_has_empty_checkpoints.py`, expected to fail.
