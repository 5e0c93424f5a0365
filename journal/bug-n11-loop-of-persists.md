# N11: a loop of persists ignored `--checkpoint-dir`

**Found by:** An independent tester.

**How it showed.** After 250 steps of `x = step(x).persist()` the folder was empty, so losing all workers repeated the loop from its start.

**Cause.** `policy/generations.py` only ever copied a generation to other workers, and each was retired before its own first cut.

**Fix.** A generation that is worth insuring is also saved, even on one worker, and even if it is too large for backups. One is saved at a time, so slow storage still finishes some. Each that is whole replaces those before it.

An independent tester found that one generation is no cut if the loop persists two arrays in turn. So each round saves all that is live of a client's loops, and replaces earlier ones only once it is whole.

**Test.** `tests/sim/test_insurance.py`, and `tests/bugs/core/loop_of_persists_ignores_checkpoint_dir.py`.

**Cost.** A generation or two stay in memory while they are being saved.
