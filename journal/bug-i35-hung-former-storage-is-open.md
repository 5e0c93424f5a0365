# I35: former storage that hangs is left open

**Found by** an independent tester. It was found by reading: an executor that starts while a former state or checkpoint folder hangs does not hide it.

**Cause.** To hide a folder one must look it up.

**Fix.** One rule for all storage that does not answer, former or current: it is never left open. Its mount is put behind a [gate](bug-k15-turns-and-hung-checkpoint-storage.md#gates). Where the machine allows none, the folder above it is withheld, and if that hangs too, the executor waits.

**Cost.** Without user namespaces or `/dev/fuse`, former storage that hangs deep inside a folder for data now pauses the worker, as current storage does.

**Test.** `test_former_storage_that_hangs_is_not_left_open`, and on real processes `test_a_task_waits_for_its_own_data_on_a_hung_mount_and_gets_no_checkpoint`.
