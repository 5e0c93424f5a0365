# V736: a retry repeats a cone's finished loads

An independent tester found it in [cones](cones.md), before they were released. One load raised, and after `job.retry()` a manifest to which each load appends had 38 rows twice.

**Cause.** A run that has raised is run again only because its user asks, and that counted as leave to repeat all of it. But a cone is one run, and its user asked only for the load that failed.

**Fix.** A run that raises after a finished member has changed a path now counts as lost. So its files are undone before the retry, or the retry fails with `UnrepeatableRun`.

**Still open.** What a finished load has sent to a server is sent again, which keeps the name V736. And loads that append to one file cannot be retried, which is N640. Each has an expected failure. `keep_going` or `retries` avoids both, by giving each load its own cone.
A whole fix would keep a failed cone's finished values for the retry, or take several loads only if their code is known or has `side_effects=False`. The second would leave a task for each small chunk of most graphs.

**Test.** `test_a_retry_does_not_silently_repeat_what_a_cones_finished_loads_appended`.
