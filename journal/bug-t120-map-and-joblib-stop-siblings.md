# T120: an executor's `map` and joblib stop running siblings

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** After one call's error, a file that another was rewriting had 3 of its 20 lines.

**Cause.** Both cancel the other calls, which counted as the user's own cancellation.

**Fix.** After a call's error, the executor *withdraws* calls. The scheduler cancels those that have not started, and the error is raised once the rest have finished.

**Test.** `tests/bugs/client/executors_map_cuts_other_calls_short.py`.

**Cost.** The error comes as late as the longest running call.
