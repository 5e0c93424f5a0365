# H78: a whole graph waits for a run that is left to finish

**Found by:** The simulator, on seed -292, after [T92's fix](letting-runs-finish.md).

**How it showed.** A restart lost the assignment of a task of 70 s. Slots idled until that run had finished, though other tasks were ready.

**Cause.** A graph is fenced until its cancelled runs have stopped. That took 0.25 s while they were killed. The fix is kept, since a kill could destroy a file.

**Fix.** The worker answers such a cancellation twice: at once with the tasks that its executors still have, and again when those have ended. Only those tasks wait, with any behind them that must run again, and a root among them is cut out of its stretch. The simulator now excuses only them.

**Cost.** Tasks in one batch with the run wait for it too.

**Test.** `test_its_other_tasks_go_on_meanwhile` in `tests/sim/test_finishing.py`.
