# H90: a stream of small graphs holds back their user's large one

**Found by:** CI's chaos run.

**How it showed.** A graph of 100,000 instant tasks went on for 66 s after the last fault. The same run has also passed, with 30 s.

**Cause.** A replay showed a full cluster, and about 22 graphs of one user with work at any time. Three scripts each kept seven small ones going. The large graph had its equal share, 0.43 of 14 slots, and needed 28 s of slot time.
Orders that overtake a sync were suspected, wrongly. Nor had its tasks become dearer: alone on one slot it took 8.9 s, against 8.8 s on af1c33f2.

**Fix.** A graph's weight among its user's graphs is its age over 10 s, up to a third of the number of that user's younger graphs, and at least 1. So nothing changes beside three or fewer, and nothing between users.

Sharing by client was rejected, since a large map is many graphs and would have lost. So was plain ageing, which would let one night job slow all its user's interactive work.

**Cost.** Such a stream gives about a quarter of its user's share to each older graph.

**Test.** `test_a_stream_of_its_users_small_graphs_does_not_hold_back_a_large_one`, in `tests/sim/test_busy_clusters.py`.
