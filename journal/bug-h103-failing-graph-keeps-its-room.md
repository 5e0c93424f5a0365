# H103: a failing graph keeps its room until its runs end

**Found by:** The long soak, at seeds 10096, 19735 and 23916. It has not been shown on real processes.

**How it showed.** A `keep_going` graph that was stopped for its user's cap kept all its values while one long run finished. And a large graph was admitted beyond the scheduler's budget meanwhile.

**Cause.** Letting runs finish put a wait between a failure and its suspension. Values were freed only after it, and admission took the graph for one that would never make way.

**Fix.** It makes way from when it is halted, as a suspended graph does, and admission waits for it.

**Test.** `tests/sim/test_old_seeds.py`.
