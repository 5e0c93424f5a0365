# Whoever could write to checkpoint storage could run code in others' tasks

**Found by:** An independent tester, as a lead from reading the code.

**How it showed.** In a test, a pack that no worker had written was restored. Confinement hides the folder from this cluster's tasks, but not from another cluster's, or from anyone else who can write there.

**Cause.** A pack's checksums needed no secret, and its values are unpickled.

**Fix.** Each value has a SHA-256, and the index is signed with a key that only workers and the administrator have. A forged pack counts as damaged, and its values are made again.

**Test.** `test_a_pack_that_no_worker_wrote_is_refused`, in `tests/worker/test_packs.py`.

**Cost.** Packs are written and read no faster than SHA-256 runs, in threads of their own. Their format has changed. They are still not encrypted.
