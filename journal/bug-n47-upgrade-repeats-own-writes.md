# N47: an upgrade repeats writes that return a value

**Found by:** An independent tester.

**How it showed.** Tasks appended a line each, and returned the path. After a clean drain to workers with other libraries, 13 of 20 lines were there twice.

**Cause.** Since the fix of K10, such a graph begins again unless it has had side effects. Those are known only of Dask's writers, `at_most_once` tasks and tasks that return `None`.

**Fix.** Open. Nothing tells such a task from a pure one. The fix of K10 was kept, since one's own writes must be repeatable in any case, whereas nothing guards against an answer from two sets of libraries. But this drain does recompute.

**Test.** `tests/bugs/core/upgrade_repeats_writes_that_return_a_path.py`, expected to fail.

**Cost.** None that we know of.
