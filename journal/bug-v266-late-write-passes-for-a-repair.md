# V266: a killed run's late write passes for its user's repair

**Found by** an independent tester, in [the closing check](closing-check-of-0.4.md). It showed once, in a run whose disk for data hung again and again.

**How it showed.** A task's program was writing a file when the disk hung, and the job was cancelled by force. A later task found the file, skipped it, and raised nothing. It had one line of four.

**Cause.** The record shows the death, and that the next run met the file and cleared its mark. The rest is by reasoning. A process cannot be killed while it waits for a frozen file system, and its call then sets the file's times. A change after the death counts as the user's, who may "touch it if it is whole".
A timeout, or a loss with no rerun, should do the same. A run that is repeated raises instead.

**In 2cd11efb.** The same script, with a plain `cancel`, gave the half file too.

**Not tried.** Dating the death only once every process of the run has gone.

**Test.** `tests/bugs/test_hung_writes.py`, which needs root and a loop device.

## The fix in 0.5.0

A change in place no longer clears a mark. Only a removal, a new inode or birth time, a task's rewrite, or a newer `.NAME.whole` does. The cost is that `touch`, or a copy over the file, no longer mends it. `tests/bugs/test_hung_writes.py` now passes.
