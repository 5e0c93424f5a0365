# N11: a loop of persists ignores `--checkpoint-dir`

**Found by:** An independent tester.

**How it showed.** After 250 steps of `x = step(x).persist()` the folder was empty, so losing all workers repeats the loop from its start.

**Cause.** `policy/generations.py` only ever copies a generation to other workers. This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/core/loop_of_persists_ignores_checkpoint_dir.py`, expected to fail.
