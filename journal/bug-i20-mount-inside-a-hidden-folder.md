# I20: a state that was a mount inside the private folder was open by its other name

**Found by:** An independent tester.

**How it showed.** A quick disk was bound to `cluster.json.private/state`. A task read and opened for writing the state's files by that disk's own path, and `status` showed no gap.

**Cause.** Executors looked for other names of only the outermost protected paths.

**Fix.** They look for those of every path that the policy names, as the worker already did when it looked for gaps.

A mount that merely lies inside a protected folder is left alone, and counts among the open forms of [I15](bug-i15-second-mount.md). It may be a disk of results that is bound into a folder of code, which tasks must still be able to write by its own name.

**Test.** `tests/bugs/operating/second_mount_inside_a_hidden_folder.py`.

**Cost.** A few more paths are looked up as each executor starts.
