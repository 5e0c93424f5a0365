# K415: thousands of kept results fill the scheduler's core

**Found by:** An independent tester.

**How it showed.** With 3,000 small persisted arrays, an idle scheduler used most of a core.

**Cause.** Some twenty loops walk every graph at each tick. With 10,000 kept futures a walk took about 25 ms and a tick 0.6 s, on busy cores.

**Fix.** A tick looks [only at the graphs that are awake](only-awake-graphs.md), and so does [the rest of the process](thousands-of-jobs.md). With 20,000 ended jobs an idle scheduler used 3.4% of a busy core.

**Open.** A drain of 10,000 futures has little time to spare on busy cores. [The measurements](thousands-of-jobs.md#a-drain-of-10000-futures) say what to try.

**Tests.** `tests/scheduler/test_many_graphs.py` and `test_many_jobs.py` count the visits. `tests/bugs/found_in_0_4/scale/kept_results_saturate_the_scheduler.py` is run by hand.
