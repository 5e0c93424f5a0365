# N11: a loop of persists ignored `--checkpoint-dir`

**Found by:** An independent tester.

**How it showed.** After 250 steps of `x = step(x).persist()` the folder was empty, so losing all workers repeated the loop from its start.

**Cause.** `policy/generations.py` only ever copied a generation to other workers, and each was retired before its own first cut.

**Fix.** A generation that is worth insuring is also saved, even on one worker, and even if it is too large for backups. One is saved at a time, so slow storage still finishes some. Each that is whole replaces those before it.

**Test.** `tests/sim/test_insurance.py`, and `tests/bugs/core/loop_of_persists_ignores_checkpoint_dir.py`.

**Cost.** One more generation stays in memory while it is being saved.
