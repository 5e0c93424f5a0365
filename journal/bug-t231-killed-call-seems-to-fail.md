# T231: a call that succeeded as its run was killed is struck from the record

**Found by** killing `tar` at random moments, with and without [the veil](undoing-behind-a-veil.md).

**How it showed.** The rerun skipped an empty folder, with no error. With a file in place of the folder, it raised. Of 180 early kills without the veil, one was wrong and one raised.

**Cause.** A thread was killed between its stop and the reading of its registers. The recorder took an earlier call's registers for the result, and so the call for a failure.

**Fixed.** Such a call stays on record. All of 240 kills were then right.

**Tests.** `tests/worker/test_undoing_programs.py`.
