# T110: an append that fills the disk is not undone

**Found by** an independent tester. The store kept 130 days for 30, of which 66 were empty.

**Cause.** The undoing blanked the last old chunk, which needs room, before it removed the append's chunks.

**Fix.** It removes those first, from the largest array down.

**Cost.** One more write of metadata for each array, after a failure.

**Test.** `tests/bugs/writers/append_that_fills_the_disk_is_not_undone.py`.
