# J98: a full state disk made a drain lose a dataset

**Found by:** An independent tester.

**How it showed.** The scheduler stood still though its mirror had room, so draining workers were told to save nothing.

**Cause.** A dataset counted as a detached job, for which the state never moves to its mirror.

**Fix.** With only datasets at stake, the state moves to its `--state-mirror`, and work and drains go on.

Without a `--state-mirror`, or beside a detached job, the scheduler still stands still. But while a worker drains it takes steps in memory, and sends only pings and the orders that make copies (`Overtaking.rescue`). Everything else waits for the disk, so the state there stays sound, and the next snapshot records where the values went.
Having workers save their values unasked was weighed. They know neither which are kept nor who could take them.

A scheduler that also ends before its disk is mended does not know of those copies, as if it had been down during the drain. The values are then made again or fail loudly.

**Test.** `tests/bugs/operating/full_state_disk_makes_a_drain_lose_a_dataset.py`, also with `--no-mirror`, and `test_a_drain_saves_values_while_the_scheduler_stands_still`.

**Cost.** While the mirror stands in, a dataset's record has one copy. A drain during a standstill lasts its whole grace.
