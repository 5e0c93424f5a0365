# J88: the Slurm launcher leaves a dataset one copy

**Found by:** An independent tester.

**How it showed.** An idle cluster shrank to one job, and one death then lost a dataset.

**Cause.** The launcher had its own idea of what needs two workers: only detached jobs' results.

**Fix.** The scheduler says which graphs hold what cannot be replaced (`keeping.holds_irreplaceable`), and the launcher keeps two jobs for any.

**Test.** `tests/bugs/operating/slurm_leaves_a_dataset_one_copy.py`.

**Cost.** Two idle batch jobs, not one, while anything is persisted.
