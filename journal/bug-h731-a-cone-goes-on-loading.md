# H731: a cone goes on loading after an error or a cancellation

An independent tester found it in [cones](cones.md), before they were released. After a load had raised, 57 more loads of a second began, and the error came 18 s late. Cancelling took 15 s.

**Cause.** A run that has written a file is left to finish, and a cone of sixteen loads is one run.

**Fix.** The worker sets a word in the executor's journal when all that is left of a batch is cancelled, or its graph is failing. Before each load, a cone waits for its lease and then raises if that word is set. A cancelled run's end is ignored, and so is a second failure.
`Halt` now says whether its graph is failing. One that is only paused must finish its cones, or their loads would run twice with no error before them.

**Not chosen.** Allowing several loads only for known code, or with `side_effects=False`, would need no signal. But it would leave a task for each small chunk of most analysts' graphs.

**Cost.** A retry runs the finished loads of an unfinished cone again, [once their files are undone](bug-v736-a-retry-repeats-finished-loads.md).

**Test.** `test_a_cone_starts_no_further_load_once_its_job_is_stopping`.
