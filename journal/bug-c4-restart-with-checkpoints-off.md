# C4: a restart with checkpoints off crashed the scheduler

**Found by:** An independent tester.

**How it showed.** With `--checkpoint-seconds 0`, every start ended in `ZeroDivisionError`.

**Cause.** A resumed graph was still due for a cut, which divides by that setting.

**Fix.** A graph that is due lets its cuts go, if they have been turned off.

**Test.** In `tests/sim/test_keeping.py`: `test_checkpoints_can_be_turned_off_at_a_restart`. The script is in `tests/bugs/`.

**Cost.** None that we know of.
