# N35: ended graphs get a detached job refused

**Found by:** An independent tester.

**How it showed.** On a state disk of 600 MB, after six graphs of 40 MB had ended, a detached job of 40 MB was refused with over half of the disk free.

**Cause.** The fix of C11 reserves room for data that is yet to be filed (`state/room.py`), and counted that of graphs which had ended. Their data also stays on the disk until the next snapshot, which nothing hurried.

**Fix.** Only living graphs are counted. A new detached job that did not fit is refused only after snapshots have freed what they can, and have failed to take it in.

The same rule refused even a tiny job on a large disk with under 256 MB free. A graph of up to 1 MB now has to leave only 32 MB, and results of up to 1 MB only 64 MB.

**Test.** `test_ended_graphs_make_room_for_a_detached_job`, `test_a_small_detached_job_fits_on_a_large_disk_that_is_nearly_full` and `tests/bugs/operating/ended_graphs_use_up_the_states_room.py`.

**Cost.** A detached job that does not fit at once waits for up to three snapshots, also if it is then refused.
