# N151: a job that is done with its GPU fails in that worker's restart

**Found by:** An independent tester.

**How it showed.** A job's one GPU task had finished, and its other tasks were running on the GPU worker, which had one more library. That worker was killed and restarted, and the job failed for "other libraries".

**Promise.** B6: a restart may cost only time.

**Cause.** `environments._must_wait_anyway` held only while a task still needed the resource.

**In af1c33f2.** Not known. The case passes on c04b055d.

**Fix.** It also waits for two leases after a death.

**Test.** `tests/bugs/operating/gpu_workers_restart_fails_a_job.py --done`.
