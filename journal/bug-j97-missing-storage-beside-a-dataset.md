# J97: missing storage was taken for empty beside a dataset

**Found by:** An independent tester.

**How it showed.** After a full drain, a start without the checkpoint folder made an empty one, and the dataset's packs were later deleted.

**Cause.** Only detached jobs' results counted as a reason to miss the folder.

**Fix.** So do the packs of persisted graphs and of those with `at_most_once` tasks, if an earlier start had this folder (`stakes.has_precious_packs`). The scheduler then runs without storage, and says so.

**Test.** `tests/bugs/operating/missing_storage_is_taken_for_empty_beside_a_dataset.py`.

**Cost.** If that folder is gone for good, values that were only there wait for `tidegraph give-up` and a restart, even if they could be made again.
