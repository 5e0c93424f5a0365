# N47: an upgrade repeats writes that return a value

**Found by:** An independent tester.

**How it showed.** Tasks appended a line each, and returned the path. After a clean drain to workers with other libraries, 13 of 20 lines were there twice.

**Cause.** Since the fix of K10, such a graph begins again unless it has had side effects. Those are known only of Dask's writers, `at_most_once` tasks and tasks that return `None`.

**Fix.** Open: no fix can keep every promise. Once the last worker with a graph's libraries has gone, the graph can go on, begin again, wait or fail. The first mixes two versions' answers, which is K10. The second repeats work after a drain. The others lose a job to an upgrade that is promised to be safe. Telling a task that writes from a pure one would not help, since a graph that writes goes on, and so has K10. Beginning again stays: one's own writes must be repeatable in any case, whereas nothing guards against an answer from two sets of libraries.

**Test.** `tests/bugs/core/upgrade_repeats_writes_that_return_a_path.py`, expected to fail.

**Cost.** None that we know of.
