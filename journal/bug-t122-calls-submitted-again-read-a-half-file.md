# T122: calls submitted again read a sibling's half file

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** `gather` raised while another call was writing. The same `map`, submitted again, found that file and took it for whole. af1c33f2 has it too.

**Cause.** The other calls go on beside a future's error. They are still current, so `core/begun.py` does not count their files as troubled, and the new call does not wait.

**Still open.** No fix has been tried. Waiting for every open file would hang tasks that share one on purpose. Files that were open at their user's failure could count as troubled.

**Test.** `tests/bugs/client/calls_submitted_again_read_a_half_file.py`.
