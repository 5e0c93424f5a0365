# I34: a worker runs though `--hide` cannot be applied

**Found by** an independent tester. A path that held a folder for data stayed open to tasks. So did one in the working or temporary folder, without user namespaces. Only a warning and `status` said so.

**Cause.** Whatever could not be hidden was treated as a gap in what the machine allows.

**Fix.** A worker stops before it runs a task if a path that its operator named would be open. Tidegraph's own files in those folders are still only reported: to refuse them would stop a plain `tidegraph up` under Docker and Ubuntu 24.04.

**Cost.** Such a worker no longer starts.

**Test.** `test_a_worker_does_not_run_if_it_cannot_hide_what_it_is_told_to`.
