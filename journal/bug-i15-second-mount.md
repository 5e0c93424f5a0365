# I15: a second mount showed tasks what was hidden

**Found by:** An independent tester.

**How it showed.** With the cluster's folder a bind mount, a task read the administrator's file and another analyst's results by their other path. `status` showed no gap.

**Cause.** Links were resolved, but mounts were not.

**Fix.** Every hidden or read-only path is also protected wherever the mount table shows it, or a part of it, again. Each such name is checked to be the same file. One that holds the working folder is reported as a gap. A mount that comes later is noticed like a new path.

**NFS.** Its mounts all give their root as `/`, so two of different folders of one export were not related. The server's name for each is now tried as well. That was tested on a table written after the kernel's source, and not on real NFS.

**Still open.** A name is found only if the kernel takes it for the same file. An overlay's upper folder, the folder behind a FUSE mount, and an NFS mount that other options have given a device of its own all differ in that. A FUSE program need not say what it shows at all, so no rule can find every such name. An overlay does name its folders, but by paths that may be relative or another namespace's, so they cannot be checked, and hiding a wrong one would take files from tasks. That was not built.

**Test.** `tests/bugs/operating/second_mount_shows_hidden_files.py` and `tests/worker/test_other_names.py`. `test_a_hidden_file_cannot_be_read_beneath_an_overlay`, in `tests/bugs/test_admitted_gaps.py`, is expected to fail.

**Cost.** A worker reads the mount table twice a second, and as each executor starts.

**Closed since,** by [allowing folders](confine-by-what-is-allowed.md). Another name outside the allowed folders is refused like anything else. Inside them, overlays' and FUSE programs' absolute sources, NFS mounts with other options, and mounts inside a secret are now followed. A FUSE mirror in a data folder that does not name its source is like a copy, and stays a stated limit. The tests above must now pass.
