# K415: thousands of kept results fill the scheduler's core

**Found by:** An independent tester.

**How it showed.** With 3,000 small persisted arrays, an idle scheduler used most of a core.

**Cause.** Some twenty loops walk every graph at each tick. With 10,000 kept futures a walk took about 25 ms and a tick 0.6 s, on busy cores.

**Open.** Each graph's own chores now take turns, and the loops of each step look only at `Cluster.working`. That was enough for a drain of 3,000 futures (J403). Of 10,000, a drain saved 2,598 in its grace, on busy cores. Each pack also costs two syncs.

**What to try.** Give the loops of a tick a set of the graphs that are awake: those that are not at rest, and a hundred of the others in turn. A graph wakes when it is changed, stirred, unblocked or under repair.

**Script.** `tests/bugs/found_in_0_4/scale/kept_results_saturate_the_scheduler.py`, by hand.
