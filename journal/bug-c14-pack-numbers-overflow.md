# C14: after 32,768 restarts, a checkpoint would end the scheduler

**Found by:** An independent tester, by reading.

**How it showed.** In the simulator, with tickets begun at 2**31, the first saved pack raised `OverflowError` in the core. It was not shown on real processes.

**Cause.** Each restart skips 65,536 tickets, a pack is numbered by one, and its column had 32 bits.

**Fix.** The column has 64.

**Test.** `test_packs_may_have_large_numbers` in `tests/sim/test_old_seeds.py`.

**Cost.** Four more bytes a task, for graphs with values on storage.
