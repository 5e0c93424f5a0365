# K2: a finished result was only in memory

**Found by:** The documents.

**How it showed.** The documents admitted it. Killing both holders lost an unseeded result, and with `--checkpoint-seconds=0` killing one did.

**Cause.** See [J5](bug-j5-cutting-off-loses-results.md). The second copy was also tied to checkpoints.

**Fix.** The shelf of J5, and a second copy whatever `--checkpoint-seconds` is. When there is no disk, or no room on it, nothing more can be done, and the user is warned.

**Test.** `tests/faults/test_saved_results.py`, and `test_results_are_copied_even_without_checkpoints` in `tests/sim/test_keeping.py`.

**Cost.** As for J5.
