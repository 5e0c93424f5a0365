# N10: a chain of large values got empty checkpoints

**Found by:** An independent tester.

**How it showed.** A chain of steps passed on an array of 800 kB. `status` said that 1 s of 25 was at risk, but one death repeated it all.

**Cause.** Such inner values stay in their executor, so the scheduler held none when it looked. `policy/cuts.py` took that empty frontier for a safe cut, and let the last real one go.

**Fix.** The frontier now includes the values that are needed but not held. Those that are cheap to remake bring in the safe values behind them, as large ones always did. While one is worth copying, the graph makes no more inner values, and the cut waits for it. *At risk* includes the work behind whatever a cut left out.

**Test.** `tests/sim/test_insurance.py`, and `tests/bugs/core/chain_of_large_values_has_empty_checkpoints.py`.

**Cost.** For a second or so before each such cut, large values are stored and not passed on.
