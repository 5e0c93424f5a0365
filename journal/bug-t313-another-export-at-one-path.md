# T313: another export at the same path counts as the same

**Found by:** An independent tester, with two workers whose `/scratch` showed different folders through FUSE.

**How it showed.** Both workers were active. Four tasks' `glob` found 4, 4, 0 and 0 files. A Zarr read was run again on the other worker, and was right.

**Cause.** A network's mount is compared by its place and kind. Its source is left out, and one server can have several names.

**Fix.** None. A mark from `tidegraph share` tells the two apart, if `--shared` names a folder below the mount.

**Test.** `test_nor_what_another_network_mount_of_that_place_has`, in `tests/faults/test_unreachable_files.py`, is expected to fail.
