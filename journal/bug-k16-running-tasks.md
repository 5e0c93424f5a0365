# K16: running tasks saw new secrets, and their processes outlived revocation

**Found by:** The documents admitted it.

**How it showed.** A task that was running read a newly issued cluster file, and a moved state folder. A process in a session of its own ran on after `user revoke`. py-spy, which parses what a task controls, had all the worker's powers.

**Cause.** An executor was confined once, at its start, and only its process group was ever killed.

**Fix.** When there is more to hide, the worker has a helper enter each executor's mount namespace and hide it there (`later.py`). A process that forbids that is killed.

For a minute after a revocation, and as it stops, the worker kills its children that belong to no living executor. It does not know whose they were, so those of other analysts go too. They are told apart by their namespace. Without one, each executor has a pair of unused limits that its descendants inherit, and cannot turn into another's.

py-spy runs in a read-only copy of its executor's namespace, with no other process in `/proc` (`looking.py`). A filter lets it read that one process's memory, and refuses tracing, signals and sockets.

**Still open.**

- Without mount namespaces py-spy is unconfined. Only Landlock could keep it from files there, and Landlock forbids tracing any process outside the domain. For the same lack, new paths stay open to running tasks: a domain cannot be tightened from outside.
- A new file is open for about a second. Hiding an empty file first and filling it later does not help, since a task can open the empty one and keep it. Nor does renaming a finished file into place, which undoes the mount that hides the name. Only a folder that was hidden beforehand is safe, and the administrator chooses the folder.

**Tried since,** on real processes and mounts:

| Attempt | Outcome |
|---|---|
| Hide an empty file, and fill it only if a write lease shows that nobody has it open | The lease finds an ordinary descriptor, but not one opened with `O_PATH`. The task opened that again through `/proc/self/fd`, and read the secret |
| Hide an empty file, and rename the real one over it | The mount went with the old name, and the task read the secret |
| Read an executor's memory from a Landlock domain that encloses its own | That works, and the executor cannot read back. So py-spy could be confined without mounts, but only by a second process that is forked with every executor and lives as long. That was not built, for a gap that needs a flaw in py-spy |

**Test.** `tests/bugs/test_admitted_gaps.py`, where `test_a_running_task_has_no_moment_in_which_to_read_a_new_file` is expected to fail, and so are `test_without_namespaces_a_running_task_cannot_read_a_new_file`, and `test_the_profiler_is_confined` without mounts.

**Cost.** Each worker starts one short process when a file is issued or a protected path changes, and one more Python for each flame graph.

**Closed since,** by [allowing folders](confine-by-what-is-allowed.md). A file that is issued where tasks can read is a link into the private folder, which is hidden already. py-spy is refused where it cannot be confined. The tests above must now pass.
