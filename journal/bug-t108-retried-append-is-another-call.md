# T108: a retried append is not the call that failed

**Found by** an independent tester. The retry appended values that the script had converted since, or went to another folder's store.

**Cause.** An append is undone, and so made again. That used the live dataset and its relative path.

**Fix.** The dataset is copied as the call fails. The retry is refused from another working folder, since its inputs' paths may be relative too.

**Cost.** The error holds a copy of the variables that are in memory. Functions are sent as they are at the retry.

**Test.** `tests/bugs/writers/retried_append_is_not_the_call_that_failed.py`.
