# I14: a task had Slurm overwrite any file of the account

**Found by:** An independent tester.

**How it showed.** A task left links under the names of the next jobs' output files. Slurm opened them unconfined, and so destroyed another analyst's results, or put the task's text in a protected module. Every task's raw output could be read there too.

**Cause.** `cluster-jobs/` was neither hidden nor read-only.

**Fix.** The output goes to the private folder, which every worker hides.

**Test.** `test_jobs_output_goes_where_tasks_can_leave_no_link`, and with Slurm `tests/bugs/operating/slurm_output_follows_a_tasks_link.py`. That attacks the old folder, so `slurm_output_folder_is_out_of_tasks_reach.py` asks Slurm where the output goes, and has a task try to read it, leave links beside it, and replace each folder above it. It fails if the output is moved back.

**Cost.** The files have moved, and only the account's owner can read them.
