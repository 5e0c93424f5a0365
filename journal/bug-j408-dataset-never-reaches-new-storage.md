# J408: datasets never reach a new `--checkpoint-dir`

**Found by:** An independent tester.

**How it showed.** After a restart with another folder, the dataset was not saved there, and was lost with its two holders.

**Cause.** Any pack counted as saved, also one in the old folder or on the state's disk.

**Fix.** A pack counts only if it has been written or read on storage since the scheduler started. Comparing the folder's name was rejected, since a disk can be replaced under the same one.

**Cost.** After each restart, the workers that hold a dataset read its checkpoint once.

**Test.** `test_a_dataset_reaches_new_storage`.
