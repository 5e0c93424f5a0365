# N142: status does not say who can retry a job

**Found by** reading the code, and then shown by an upgrade from af1c33f2.

**How it showed.** Three failed jobs were listed as retryable. The two detached ones were, one of them a write to Zarr. The third was an old client's own, and that client could not return, so `tidegraph retry` refused it.

**Cause.** The table did not tell the two kinds apart. The scheduler cannot know that an absent client will not return, so it rightly keeps the job meanwhile.

**Fix.** The table says who can retry each.

**Cost.** None.

**Test.** `test_a_job_and_a_future_go_on_after_a_death_and_a_restart`.
