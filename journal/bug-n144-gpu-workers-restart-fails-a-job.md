# N144: the restart of the only GPU worker fails a job

**Found by:** An independent tester.

**How it showed.** The only GPU worker, which had one more library, was killed and started again as it was. Its job had failed by then, saying that the workers that were left had other libraries. So it did if the only plain worker was restarted instead.

**Promise.** B6: a restart may cost only time.

**Cause.** `environments.reconsider` binds the ordinary tasks to the other kind of worker at the first idle tick. Their libraries differ, so `begin_again` fails any graph whose own code has run. It does so even when the graph must wait for the GPU anyway.

**In af1c33f2.** Not known. The case passes on c04b055d.

**Fix.** A graph keeps its libraries while it waits for a resource that has gone.

**Test.** `tests/bugs/operating/gpu_workers_restart_fails_a_job.py`.
