# I15: a second mount showed tasks what was hidden

**Found by:** An independent tester.

**How it showed.** With the cluster's folder a bind mount, a task read the administrator's file and another analyst's results by their other path. `status` showed no gap.

**Cause.** Links were resolved, but mounts were not.

**Fix.** Every hidden or read-only path is also protected wherever the mount table shows it, or a part of it, again. Each such name is checked to be the same file. One that holds the working folder is reported as a gap. A mount that comes later is noticed like a new path.

The table does not say how two NFS mounts of different folders are related, so those are not found. That was not tried, and `docs/security.md` says so.

**Test.** `tests/bugs/operating/second_mount_shows_hidden_files.py`.

**Cost.** A worker reads the mount table twice a second, and as each executor starts.
