# J56: a drain skipped what had been saved in a former checkpoint folder

**Found by:** An independent tester.

**How it showed.** `--checkpoint-dir` was changed at a restart, and then all workers drained. Nothing was written, and a confirmed job and a future failed.

**Cause.** A value that had ever been saved counted as saved.

**Fix.** A drain trusts only packs that were written since the last start (`policy/replication.py`).

**Test.** `tests/bugs/operating/drain_trusts_the_former_storage.py`.

**Cost.** After a restart, a drain may write again what storage already has.
