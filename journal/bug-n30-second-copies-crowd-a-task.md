# N30: second copies get a task killed for memory

**Found by:** An independent tester.

**How it showed.** On two workers with full spill disks, an `at_most_once` task that allocated quickly failed as out of memory in two runs of five.

**Cause.** The fix of K12 keeps second copies, which a worker gives up only after it has been full for a second. A task can pass the limit sooner.

**Fix.** Open, and no fix has been tried. A worker could drop second copies before it kills anything.

**Test.** `tests/bugs/liveness/second_copies_get_a_task_killed_for_memory.py`, expected to fail. It is a race, so it may also pass.

**Cost.** None that we know of.
