# T121: a cancelled task's clean-up deletes a later write

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** A task removed its folder on any exception. The script cancelled it and wrote a Zarr store there, which the clean-up then deleted. The fix of T92 caused this.

**Cause.** `cancel` returned before the run had unwound, and only graphs of unknown code waited for it.

**Fix.** Every later graph with effects waits, and so do `Job.cancel` and Ctrl-C. For `Future.cancel`, see [T135](bug-t135-futures-clean-up-deletes-a-later-write.md).

**Test.** `tests/bugs/client/clean_up_deletes_a_later_write.py`.

**Cost.** A round trip for each cancellation of a running job, and at most 7 s.
