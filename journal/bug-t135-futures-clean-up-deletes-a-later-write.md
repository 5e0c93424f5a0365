# T135: a cancelled future's clean-up deletes a later write

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** `Future.cancel` returned, the script wrote a file, and the call's `except` block then deleted it.

**Cause.** T92's fix lets a cancelled run unwind, where af1c33f2 killed it. `Job.cancel` waits for that (T121), and `Future.cancel` does not.

**Still open.** The unwinding stays, since the old bug was worse: it left half files at every cancellation.

**Test.** `tests/bugs/client/futures_clean_up_deletes_a_later_write.py`.
