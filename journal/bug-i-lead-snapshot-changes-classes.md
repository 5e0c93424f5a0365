# A log's snapshot could change the cores' classes

**Found by:** An independent tester, as a lead from reading the code.

**How it showed.** A snapshot made by hand set an attribute on a core's class, on `Counter`, on a member of an enum and on a function of the loader. That could falsify whatever the same process read next. We found no way from there to running code.

**Cause.** The loader limited what a snapshot could name, but pickle sets attributes on whatever has been named.

**Fix.** Logs are read by pickle's Python version, which can be told to refuse that. The scheduler's own state is trusted, and is still read by the fast one.

**Test.** `test_a_snapshot_changes_nothing_that_it_did_not_make`, in `tests/scheduler/test_saved_state.py`.

**Cost.** `why`, `replay` and `timeline` load a snapshot more slowly.
