# J53: a clean restart of `up` lost what storage could have kept

**Found by:** An independent tester.

**How it showed.** `tidegraph up --checkpoint-dir` got SIGTERM and was started again. A confirmed job failed for its `at_most_once` result.

**Cause.** Its scheduler stopped first, and its workers then got SIGINT, so they never drained.

**Fix.** With checkpoint storage and a state, SIGTERM drains the workers before the scheduler stops. A second signal, or SIGINT, stops it at once. Without storage, the values of the only workers have nowhere to go, as before.

**Test.** `tests/bugs/operating/up_stops_without_a_drain.py`.

**Cost.** While its workers hold anything, such an `up` takes up to `--drain-grace` longer to stop.
