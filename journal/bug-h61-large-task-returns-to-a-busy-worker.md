# H61: a task that needed a large worker kept returning to a busy one

**Found by:** The simulator, after 122 million transitions.

**How it showed.** A task had outgrown the small workers. It was taken back from a busy large one and given to it again, while another large one stood idle. It has not been shown on real processes.

**Cause.** The round of idle workers ends with the first that takes nothing, and that was a small one.

**Fix.** After a hand-back, idle workers that are large enough are asked next (`policy/balance.py`).

**Test.** Seed 20867 in `tests/sim/test_old_seeds.py`.

**Cost.** None that we know of.
