# T70: a power cut at a lazy save hid the old file for good

**Found by:** An independent tester.

**How it showed.** After `to_netcdf(compute=False)` and a power cut, the path was empty and no client put the old file back. If the machine died inside that call, a client read NaN with no error.

**Cause.** Neither the skeleton nor the text of its notice ([K4](bug-k4-files-written-in-place.md)) was synced. And the notice was posted only once the skeleton had been made.

**Fix.** Both are synced, the skeleton first. A notice goes up before the old file is moved, as for a file that is written in place. After a death inside the call, a client that opens the path or adds to it therefore raises, and names the old file. It is not put back unasked, for K4's reasons. A notice is still missing for an instant as one is changed for the next, and as a graph takes the skeleton.

**Test.** `tests/bugs/writers/power_cut_at_a_lazy_save_hides_the_old_file.py`, and `test_a_skeleton_that_a_dead_machine_was_making_is_refused` in `tests/client/test_changed_targets.py`. The script's `--during` wants the old file back, and so still fails, as K4 says.

**Cost.** About four more syncs for each lazy save.
