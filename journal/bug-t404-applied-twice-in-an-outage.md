# T404: a run that dies in an outage, or on FUSE, is applied twice

**Found by** an independent tester.

**How it showed.** A line was doubled and a counter was 2.

**Cause.** A clock or an inode number made the run's own files look like another's. So it was not undone, and was repeated all the same.

**Fix.** [The rule for running again](when-a-writer-runs-again.md): any doubt counts as not undone, and that is no longer silent.

**Cost.** These runs are refused, where a better clock might have undone them.

**Test.** Its two scripts, by hand, and `test_an_update_is_not_made_twice` in `tests/faults/test_repeating.py`.
