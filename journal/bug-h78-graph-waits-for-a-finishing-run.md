# H78: a whole graph waits for a run that is left to finish

**Found by:** The simulator, on seed -292, after [T92's fix](letting-runs-finish.md).

**How it showed.** A restart lost the assignment of a task of 70 s. Slots idled until that run had finished, though other tasks were ready.

**Cause.** A graph is fenced until its cancelled runs have stopped. That took 0.25 s while they were killed. The fix is kept, since a kill could destroy a file.

**Open.** Only those runs' tasks should wait. But an inventory names a stray run only by its assignment, and a root cannot be taken out of its stretch. The simulator excuses idle slots for just as long as such a run executes.

**Test.** `test_its_other_tasks_go_on_meanwhile` in `tests/sim/test_finishing.py`, expected to fail.
