# N30: second copies got a task killed for memory

**Found by:** An independent tester.

**How it showed.** On two workers with full spill disks, an `at_most_once` task that allocated quickly failed as out of memory in two runs of five.

**Cause.** A worker said that it was full only after a second, and the scheduler took second copies off it only at its next tick. A task can pass the limit sooner.

**Fix.** A worker that is over its limit, cannot spill and may have backups says so at once, and kills nothing for half a second. The scheduler answers in the same step. It is still the scheduler that decides which copies may go.

**Test.** `tests/bugs/liveness/second_copies_get_a_task_killed_for_memory.py`. It is a race, and passed four runs of four.

**Cost.** Such a worker may be over its limit for half a second more.
