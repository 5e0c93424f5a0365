# N35: ended graphs get a detached job refused

**Found by:** An independent tester.

**How it showed.** On a state disk of 600 MB, after six graphs of 40 MB had ended, a detached job of 40 MB was refused with over half of the disk free.

**Cause.** The fix of C11 reserves room for data that is yet to be filed (`state/room.py`), and counts that of graphs which have ended.

**Fix.** Open, and no fix has been tried. It should count only living graphs. Undoing C11 would let one upload stop the cluster.

**Test.** `tests/bugs/operating/ended_graphs_use_up_the_states_room.py`, expected to fail.

**Cost.** None that we know of.
