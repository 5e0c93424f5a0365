# N101: Slurm's workers get the scheduler's address

**Found by** an independent tester. With `listen` at the top of the settings file, no worker joined.

**Cause.** So that `hide` would not be left out, I32's first fix gave the workers the whole file.

**Fix.** They are given only `data`, `read-only` and `hide`, as flags.

**Cost.** None.

**Test.** `test_batch_jobs_get_the_workers_guards`.
