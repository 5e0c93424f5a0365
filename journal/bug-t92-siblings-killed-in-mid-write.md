# T92: one bad input destroys other tasks' files

**Found by:** An independent tester.

**How it showed.** Tasks corrected netCDF files in place. One input was corrupt, and another year's only copy was left unreadable.

**Cause.** The runs of a failed graph got 0.25 s and then SIGKILL, whatever their effects. So did runs that were rolled back, or that a restarted scheduler did not know. A cancelled or timed-out run never ran its `finally`.

**Fix.** A run that may have effects finishes unless its user stops it, and its graph's failure is reported only then. A run that is stopped unwinds first. See [the decision](letting-runs-finish.md), and `core/scheduler/safety/stopping.py`.
The simulator had allowed these kills. Its witness now objects to any run with effects that is stopped unasked, to a failure that is reported before such runs end, and to effects that start beside a clean-up.

**Test.** `tests/bugs/analyst/one_bad_input_destroys_other_tasks_files.py`, `tests/client/test_stopping.py` and `tests/sim/test_finishing.py`.

**Cost.** An error comes as late as the longest running task of the user's own code, or a lease if its worker is silent. A task that ignores the interruption keeps its slot for 5 s more. The protocol and the state's format changed.
