# V736: a retry repeats a cone's finished loads

An independent tester found it in [cones](cones.md), before they were released. One load raised, and after `job.retry()` a manifest to which each load appends had 38 rows twice.

**Cause.** A run that has raised is run again only because its user asks, and that counted as leave to repeat all of it. But a cone is one run, and its user asked only for the load that failed.

**Fix.** A run that raises after a finished member has changed a path now counts as lost. So its files are undone before the retry, or the retry fails with `UnrepeatableRun`.

**Cost.** Loads that append to one file cannot be retried, unless the job has `keep_going` or `retries`, which give each its own cone. What a finished load has sent to a server is sent again, as after a death.

**Test.** `test_a_retry_does_not_silently_repeat_what_a_cones_finished_loads_appended`.
