# N73: a closed graph gave up values that a late importer needed

**Found by:** The simulator.

**How it showed.** Seed -29972 failed after 170 million transitions: the last copy of a value was released while it was needed. It was seen only in the simulator.

**Cause.** A graph was submitted that read an unfinished output of a closed one, and then waited to be admitted. Its claim was noted, but the output's work was taken up again only once it started. Meanwhile that work's inputs were released, and would have been computed again. No result that a user had been given was at stake.

**Fix.** A claim on a closed graph takes its output up again at once (`safety/lifecycle.py`).

**Test.** That seed, in `tests/sim/test_old_seeds.py`. The check is unchanged.

**Cost.** That work may run before its reader has been admitted.
