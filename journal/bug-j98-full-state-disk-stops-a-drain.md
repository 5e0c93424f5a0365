# J98: a full state disk made a drain lose a dataset (partly open)

**Found by:** An independent tester.

**How it showed.** The scheduler stood still though its mirror had room, so draining workers were told to save nothing.

**Cause.** A dataset counted as a detached job, for which the state never moves to its mirror.

**Fix.** With only datasets at stake, the state moves to its `--state-mirror`, and work and drains go on.

**Still open** without a `--state-mirror`, or beside a real detached job. A drain needs steps, and a scheduler that cannot log them must either stand still or disown its state, which would lose every dataset at the next restart. Workers would have to save their values unasked. That was not built.

**Test.** `tests/bugs/operating/full_state_disk_makes_a_drain_lose_a_dataset.py`. With `--no-mirror` it is expected to fail.

**Cost.** While the mirror stands in, a dataset's record has one copy.
