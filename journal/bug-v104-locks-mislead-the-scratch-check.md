# V104: locks mislead the check of scratch files

**Found by:** An independent tester, in the fix for H96.

**How it showed.** A task that had locked a file of its own silently read another task's scratch file. And a task that updated a manifest under a lock made with `mkdir` was refused, since another had updated it too.

**Cause.** `name_locks.has_own_lock` takes any of the kernel's locks as a sign that tasks share a file, and sees no other kind of lock.

**Fix.** Locks no longer bear on the check. It passes over a path that the run read before writing it, and over no other. Under a lock a scratch file takes no turn, so only [V86](bug-v86-shared-scratch-file.md)'s first check guards it.

**Test.** `tests/bugs/analyst/locks_mislead_the_check_of_scratch_files.py`, also with `--folder-lock`.

**Cost.** None.
