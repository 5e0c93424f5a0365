# N312: one worker with a read-only mount fails everybody's writes

**Found by:** An independent tester, with one of two workers mounting `/scratch` read-only.

**How it showed.** Both were active, and reads were right. `to_zarr` and a task's own writes failed their jobs, with an error, though the other worker could have done them.

**Cause.** Comparing mounts leaves out their options, and `EROFS` is taken for the task's own error.

**Fix.** None. Pausing such a worker would also pause nodes that mount an archive read-only on purpose.

**Test.** `test_a_worker_with_a_read_only_mount_leaves_writes_to_others`, in `tests/faults/test_unreachable_files.py`, is expected to fail.
