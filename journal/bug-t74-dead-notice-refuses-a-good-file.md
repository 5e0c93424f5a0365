# T74: a dead writer's notice refuses a good file (open)

**Found by:** An independent tester.

**How it showed.** A client and its children were killed inside a lazy netCDF save. A good copy that was then moved to the path was refused as half written. So was `mode="a"` after the path had been removed. Nothing is lost, and the error names the way out.

**Cause.** The fix of [T70](bug-t70-power-cut-at-a-lazy-save.md) posts a notice for every lazy save, and a file passes for its writer's work by its time of writing alone.

**Fix.** None has been tried, for lack of time. The file's `st_ctime` would tell one that was moved there more than a few seconds later.

**Test.** `tests/bugs/writers/dead_notice_refuses_a_good_file.py`, which is expected to fail.

**Cost.** None.
