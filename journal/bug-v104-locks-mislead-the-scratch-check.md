# V104: locks mislead the check of scratch files

**Found by:** An independent tester, in the fix for H96.

**How it showed.** A task that had locked a file of its own silently read another task's scratch file. And a task that updated a manifest under a lock made with `mkdir` was refused, since another had updated it too.

**Cause.** `name_locks.has_own_lock` takes any of the kernel's locks as a sign that tasks share a file, and sees no other kind of lock.

**Test.** `tests/bugs/analyst/locks_mislead_the_check_of_scratch_files.py`, also with `--folder-lock`.
