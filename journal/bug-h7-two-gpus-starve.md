# H7: a task that needed two GPUs starved

**Found by:** An independent tester.

**How it showed.** Each GPU that came free went to a task that needed one.

**Cause.** Nothing was ever held back.

**Fix.** `policy/reserving.py`: a graph that has been given no such task for 10 s reserves a suitable worker's resources, until it is given one.

**Test.** Its scripts are listed under `H7` in `tests/bugs/cases.toml`.

**Cost.** Reserved resources idle until enough are free.
