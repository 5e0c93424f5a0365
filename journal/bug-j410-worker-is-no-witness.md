# J410: a worker did not notice a restored state

**Found by:** An independent tester.

**How it showed.** After a backup was put back, a finished job ran again over a newer one's file, or every job hung, though the worker had seen the later state.

**Cause.** A worker was given a mark only with a grant, so one that ran ordinary tasks had none to show.

**Fix.** Any batch of orders begins with the latest mark, if that is new. Each start makes one, so a worker that has had a single order can show an epoch that the state lacks.

**Test.** `tests/faults/test_backups.py`, and both scripts by hand.

**Cost.** One small record in a batch, when the mark has changed.
