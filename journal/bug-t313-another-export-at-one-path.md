# T313: another export at the same path counts as the same

**Found by:** An independent tester, with two workers whose `/scratch` showed different folders through FUSE.

**How it showed.** Both workers were active. Four tasks' `glob` found 4, 4, 0 and 0 files. A Zarr read was run again on the other worker, and was right.

**Cause.** A network's mount is compared by its place and kind. Its source is left out, and one server can have several names.

**Fix.** A view now has each source. A worker whose source is not the most common takes no task until it has seen that the two top folders last changed at the same moment (`worker/rival_mounts.py`). If they stay apart and the client has the rarer one, the others' tasks raise.

| Option | Outcome |
|---|---|
| Compare the sources alone | It pauses workers that reach one server by another network |
| A random mark in each mount | It writes at the top of every mount, and an archive is read-only |
| The top's inode, names or date | Most roots have inode 2, and a copy has the same names and dates |
| Its time of last change, asked of both at once (chosen) | No copy has it, and a race only costs another try |

It was tried with `ramfs` in place of a network, and not with NFS.

**Still open** where the sources have one name. FUSE mounts of a bucket give their own start as that time, so to compare those too would pause right clusters. It is also open with `--shared`, and if only the client has the other storage, since a client touches no network's mount.

**Cost.** A worker with another name for its server waits for one answer as it joins. Mirrors of one archive now count as different.

**Tests.** `test_nor_what_another_network_mount_of_that_place_has` and the three after it, in `tests/faults/test_unreachable_files.py`. The last is expected to fail.
