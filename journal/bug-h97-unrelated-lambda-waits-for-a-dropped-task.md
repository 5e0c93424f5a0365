# H97: an unrelated lambda waits for a dropped task

**Found by:** An independent tester. It was never released.

**How it showed.** A script dropped unfinished data whose task was a lambda. `client.submit(lambda: 1)` then waited for as long as that task ran.

**Cause.** T147's fix took two graphs to be alike if their keys shared any word, such as `lambda`.

**Fix.** Repeats are known by the analyst's own functions, and lambdas by the names that they use.

**Test.** `tests/bugs/client/unrelated_lambda_waits_for_a_dropped_task.py`.
