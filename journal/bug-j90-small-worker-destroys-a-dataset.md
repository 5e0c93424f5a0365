# J90: a small worker destroys a saved dataset

**Found by:** An independent tester.

**How it showed.** After a full drain, a worker smaller than a chunk was alone for 40 s, and an unread dataset was lost.

**Cause.** A dataset's standing claim on its outputs was taken for a reader's.

**Fix.** Those claims are not counted, and a real reader only causes a trial, as in [J87](bug-j87-unread-pack-is-deleted.md).

**Test.** `tests/bugs/operating/small_worker_destroys_a_saved_dataset.py`.
