# T122: calls submitted again read a sibling's half file

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** `gather` raised while another call was writing. The same `map`, submitted again, found that file and took it for whole. af1c33f2 has it too.

**Cause.** The other calls go on beside a future's error. They are still current, so `core/begun.py` does not count their files as troubled, and the new call does not wait.

**Fix.** After an error, a call that is made again waits in the client until its first making has ended (`client/futures/repeats.py`). The function or its other arguments may have been mended, so a repeat is known by the function's name and by the literals that set the first call apart from its siblings. If none do, it waits for them all. A call that equals the failed one does not wait, or restarting one of several servers would hang.

Counting the files that were open at a failure as troubled was weighed, and not built. It misses an earlier call that is still queued, and begins its file beside its repeat. And it fails, after 30 s, any task that lists the folder of a long call's log.

**What it leaves.** Another function that reads a pending call's file does not wait, just as when nothing has failed.

**Cost.** Calls that share such a literal only by chance wait needlessly. While calls from before an error are pending, the pickles of their function's new calls are read once more.

**Tests.** `test_calls_made_again_after_an_error_wait_for_their_first_making`, `test_a_failed_call_is_made_again_beside_its_equals`, and `tests/bugs/client/calls_submitted_again_read_a_half_file.py`.
